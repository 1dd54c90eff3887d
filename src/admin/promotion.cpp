#include "admin/promotion.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <regex>

#include "admin/bundles.h"
#include "base/errors.h"
#include "base/volumes.h"
#include "base/whole_file.h"
#include "config/layout.h"
#include "config/market.h"
#include "storage/archive/archive.h"

namespace slotlog::admin {
namespace {

namespace fs = std::filesystem;

// Has the generation of partition 0 that the latest promotion created, and on a second line, except
// in release 0.4.0, its placement. kUnfencedLine follows if a copy lacked the terminal halt.
constexpr std::string_view kGenerationFileName = "promoted-generation";
constexpr std::string_view kUnfencedLine = "unfenced\n";

struct PromotionRecord {
  std::uint64_t generation = 0;
  std::optional<std::string> placement;
  bool is_unfenced = false;
};

// Nothing only if the file does not exist.
std::optional<PromotionRecord> read_promotion_record(const fs::path& directory) {
  const fs::path path = directory / kGenerationFileName;
  const std::optional<ByteVector> bytes = read_whole_file(path);
  if (!bytes) return std::nullopt;
  std::string text(reinterpret_cast<const char*>(bytes->data()), bytes->size());
  const bool is_unfenced = text.ends_with(fmt::format("\n{}", kUnfencedLine));
  if (is_unfenced) text.resize(text.size() - kUnfencedLine.size());
  std::smatch match;
  if (!std::regex_match(text, match, std::regex("([1-9][0-9]{0,18})\n(?:([^]+)\n)?"))) {
    throw InputError(fmt::format(
        "{} is damaged, so it is unknown whether the directory is already promoted; remove the "
        "file to promote it again",
        path.string()));
  }
  return PromotionRecord{std::stoull(match[1]),
                         match[2].matched ? std::optional(match[2].str()) : std::nullopt,
                         is_unfenced};
}

fs::path get_predecessor_directory(const fs::path& directory, std::uint64_t generation) {
  return directory / fmt::format("before-generation-{}", generation);
}

// The generation that the latest promotion or `init` created. Each recovery since has added 1.
std::uint64_t get_initial_generation(const config::ClusterConfig& config) {
  return config.generation -
         (config.generation_first_indexes.size() - config.predecessor_generations.size());
}

// Describes a copy in `plans` whose end differs from the end of the log that its partition got.
std::optional<std::string> find_other_copy(std::span<const SuccessorPlan> plans) {
  for (const SuccessorPlan& plan : plans) {
    const config::ClusterConfig& config = plan.plan.predecessor.value();
    const storage::Archive copy(plan.archive_path.value());
    // The partition was added after the promotion.
    if (config.predecessor_generations.empty()) continue;
    const std::uint64_t promoted_index =
        config.generation_first_indexes.at(config.predecessor_generations.size() - 1) - 1;
    const std::uint64_t copy_index = get_value(get_last_index(copy.get_tip()));
    if (copy_index == promoted_index) continue;
    return fmt::format("with the log through index {}, and {} ends at index {}", promoted_index,
                       plan.archive_path.value().string(), copy_index);
  }
  return std::nullopt;
}

// cluster.toml is the first.
std::vector<fs::path> list_names(const fs::path& directory) {
  std::vector<fs::path> names;
  for (const fs::path& path : fs::directory_iterator(directory)) {
    names.insert(path == config::get_config_path(directory) ? names.begin() : names.end(),
                 path.filename());
  }
  return names;
}

void move_durably(const fs::path& source, const fs::path& target) {
  fs::rename(source, target);
  sync_path(target.parent_path());
  sync_path(source.parent_path());
}

}  // namespace

Promotion::Promotion(const fs::path& directory, std::string placement)
    : directory_(fs::weakly_canonical(fs::absolute(directory))),
      staging_directory_(directory_ / "promotion.tmp"),
      ready_directory_(directory_ / "promotion.ready"),
      placement_(std::move(placement)) {
  const bool has_config = fs::exists(config::get_config_path(directory_));
  if (!has_config && !fs::exists(staging_directory_) && !fs::exists(ready_directory_)) {
    throw InputError(directory.string() + " has no cluster.toml");
  }
  if (!lock_.emplace(directory_ / "promotion.lock", O_RDONLY | O_CREAT, 0644).try_lock()) {
    throw std::runtime_error("another `promote` is running on " + directory.string());
  }
  if (!has_config && read_promotion_record(staging_directory_)) move_predecessor_files();
  if (fs::exists(ready_directory_)) move_successor_files();
}

Promotion::~Promotion() {
  try {
    discard_successors();
  } catch (const std::exception& error) {
    spdlog::warn("{} remains until the next `promote`: {}", staging_directory_.string(),
                 error.what());
  }
}

// A copy that has followed the successor is of that generation or a later one. For a fail-back,
// cluster.toml is replaced by that of another site.
bool Promotion::has_successor(std::span<const SuccessorPlan> plans, bool is_planned) const {
  const fs::path& copy_path = plans.front().archive_path.value();
  const std::optional<PromotionRecord> record = read_promotion_record(directory_);
  if (!record ||
      record->generation != get_initial_generation(config::load_market(directory_).front()) ||
      storage::Archive(copy_path).get_cluster().generation >= record->generation) {
    return false;
  }
  std::optional<std::string> difference = find_other_copy(plans);
  if (is_planned && record->is_unfenced) {
    difference = "without --planned, so the old site is not fenced";
  }
  if (difference) {
    throw InputError(fmt::format(
        "nothing was changed: {} is already promoted {}. If no node has started since, promote {} "
        "instead, which has the previous cluster.toml and keys",
        directory_.string(), *difference,
        get_predecessor_directory(directory_, record->generation).string()));
  }
  if (record->placement.value_or(placement_) == placement_) return true;
  throw InputError(fmt::format(
      "{0} is already promoted from this copy with {1}, and this run has {2}. If no node has "
      "started since, `slotlog init NEW --from-cluster {0} --from-archive {3}` places them again",
      directory_.string(), *record->placement, placement_, copy_path.string()));
}

std::vector<File> Promotion::lock_nodes() const {
  std::vector<File> locks;
  for (const config::ClusterConfig& config : config::load_market(directory_)) {
    for (const protocol::ReplicaId id : protocol::kReplicaIds) {
      for (const fs::path& path :
           {config::get_lock_path(config, {link::Role::kReplica, get_value(id)}),
            config::get_lock_path(config, {link::Role::kMemnode, get_value(id)}),
            config::get_engine_directory(config, id) / "lock"}) {
        if (!fs::exists(path) || locks.emplace_back(path, O_RDONLY).try_lock()) continue;
        throw InputError(fmt::format(
            "a node or an engine is running in {}, and holds {}; promote the second site's own "
            "directory, which needs only cluster.toml and keys",
            directory_.string(), path.string()));
      }
    }
  }
  return locks;
}

std::vector<SuccessorStart> Promotion::stage_successors(std::span<const SuccessorPlan> plans) {
  discard_successors();
  std::vector<SuccessorStart> starts = create_successor_market(staging_directory_, plans);
  const std::vector<config::ClusterConfig> configs = config::load_market(staging_directory_);
  if (!plans.front().plan.replica_hosts.empty()) {
    const fs::path bundles = write_bundles(configs, {});
    for (const fs::path& path : fs::recursive_directory_iterator(bundles)) sync_path(path);
    sync_path(bundles);
  }
  // It has only lock files, and those of `directory_` must stay while they are held.
  fs::remove_all(staging_directory_ / config::Settings{}.socket_directory);
  const bool is_fenced = std::ranges::all_of(starts, &SuccessorStart::has_terminal_halt);
  const std::string text = fmt::format("{}\n{}\n{}", configs.front().generation, placement_,
                                       is_fenced ? "" : kUnfencedLine);
  replace_file_durably(staging_directory_ / kGenerationFileName, std::as_bytes(std::span(text)));
  check_replaced_names();
  check_nodes_are_stopped();
  return starts;
}

// Until cluster.toml has moved, the subdirectory has only links, copies and unused keys.
void Promotion::discard_successors() const {
  if (fs::exists(config::get_config_path(directory_))) fs::remove_all(staging_directory_);
}

void Promotion::install_successors() const {
  const std::vector<File> locks = lock_nodes();
  move_predecessor_files();
  move_successor_files();
}

std::vector<fs::path> Promotion::list_replaced_names() const {
  const std::regex state_name("(replica|memnode|spare)-[0-9]+|bundles|membership");
  std::vector<fs::path> names = list_names(directory_);
  std::erase_if(names, [&](const fs::path& name) {
    return !fs::exists(staging_directory_ / name) && !std::regex_match(name.string(), state_name);
  });
  return names;
}

void Promotion::check_replaced_names() const {
  for (const fs::path& name : list_replaced_names()) {
    const fs::path path = directory_ / name;
    if (const std::optional<fs::path> volume = find_separate_volume(path)) {
      throw InputError(fmt::format(
          "{} is a mount point or a symbolic link, and a promotion moves {} aside. Unmount or "
          "remove it, repeat the command, and move the new files to that volume before the nodes "
          "start",
          volume->string(), path.string()));
    }
    // rename(2) updates the ".." entry of a directory.
    if (fs::is_directory(path) && ::access(path.c_str(), W_OK) != 0) {
      throw InputError(fmt::format("{} is not writable, so it cannot move aside", path.string()));
    }
  }
}

// Until cluster.toml has moved, a repeated promotion starts from the beginning.
void Promotion::move_predecessor_files() const {
  const fs::path target = get_predecessor_directory(
      directory_, read_promotion_record(staging_directory_).value().generation);
  create_directories_durably(target);
  for (const fs::path& name : list_replaced_names()) move_durably(directory_ / name, target / name);
  move_durably(staging_directory_, ready_directory_);
}

void Promotion::move_successor_files() const {
  const std::vector<fs::path> names = list_names(ready_directory_);
  for (auto name = names.rbegin(); name != names.rend(); ++name) {
    move_durably(ready_directory_ / *name, directory_ / *name);
  }
  fs::remove(ready_directory_);
  sync_path(directory_);
}

}  // namespace slotlog::admin
