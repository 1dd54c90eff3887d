#include "admin/promotion.h"

#include <fmt/format.h>

#include <fstream>
#include <regex>

#include "admin/bundles.h"
#include "base/errors.h"
#include "base/whole_file.h"
#include "config/layout.h"
#include "config/market.h"
#include "storage/archive/archive.h"

namespace slotlog::admin {
namespace {

namespace fs = std::filesystem;

// Has the generation of partition 0 that the latest promotion created.
constexpr std::string_view kGenerationFileName = "promoted-generation";

// 0 if the file is missing.
std::uint64_t read_promoted_generation(const fs::path& directory) {
  std::uint64_t generation = 0;
  std::ifstream(directory / kGenerationFileName) >> generation;
  return generation;
}

// The generation that the latest promotion or `init` created. Each recovery since has added 1.
std::uint64_t get_initial_generation(const config::ClusterConfig& config) {
  return config.generation -
         (config.generation_first_indexes.size() - config.predecessor_generations.size());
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

Promotion::Promotion(const fs::path& directory)
    : directory_(fs::weakly_canonical(fs::absolute(directory))),
      staging_directory_(directory_ / "promotion.tmp"),
      ready_directory_(directory_ / "promotion.ready") {
  const bool has_config = fs::exists(config::get_config_path(directory_));
  if (!has_config && !fs::exists(staging_directory_) && !fs::exists(ready_directory_)) {
    throw InputError(directory.string() + " has no cluster.toml");
  }
  if (!lock_.emplace(directory_ / "promotion.lock", O_RDONLY | O_CREAT, 0644).try_lock()) {
    throw std::runtime_error("another `promote` is running on " + directory.string());
  }
  if (!has_config && read_promoted_generation(staging_directory_) != 0) move_predecessor_files();
  if (fs::exists(ready_directory_)) move_successor_files();
}

// A copy that has followed the successor is of that generation or a later one. For a fail-back,
// cluster.toml is replaced by that of another site.
bool Promotion::has_successor(const fs::path& copy_path) const {
  const std::uint64_t generation = read_promoted_generation(directory_);
  return generation != 0 &&
         generation == get_initial_generation(config::load_market(directory_).front()) &&
         storage::Archive(copy_path).get_cluster().generation < generation;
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

std::vector<SuccessorStart> Promotion::install_successors(std::span<const SuccessorPlan> plans) {
  // An earlier attempt has left only links, copies and unused keys.
  fs::remove_all(staging_directory_);
  std::vector<SuccessorStart> starts = create_successor_market(staging_directory_, plans);
  const std::vector<config::ClusterConfig> configs = config::load_market(staging_directory_);
  if (!plans.front().plan.replica_hosts.empty()) {
    const fs::path bundles = write_bundles(configs, {});
    for (const fs::path& path : fs::recursive_directory_iterator(bundles)) sync_path(path);
    sync_path(bundles);
  }
  // It has only lock files, and those of `directory_` must stay while they are held.
  fs::remove_all(staging_directory_ / config::Settings{}.socket_directory);
  const std::string text = fmt::format("{}\n", configs.front().generation);
  replace_file_durably(staging_directory_ / kGenerationFileName, std::as_bytes(std::span(text)));
  const std::vector<File> locks = lock_nodes();
  move_predecessor_files();
  move_successor_files();
  return starts;
}

// Until cluster.toml has moved, a repeated promotion starts from the beginning.
void Promotion::move_predecessor_files() const {
  const std::regex state_name("(replica|memnode|spare)-[0-9]+|bundles|membership");
  const fs::path target = directory_ / fmt::format("before-generation-{}",
                                                   read_promoted_generation(staging_directory_));
  create_directories_durably(target);
  for (const fs::path& name : list_names(directory_)) {
    if (fs::exists(staging_directory_ / name) || std::regex_match(name.string(), state_name)) {
      move_durably(directory_ / name, target / name);
    }
  }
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
