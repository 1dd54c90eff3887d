#include "audit/copy_seed.h"

#include <spdlog/spdlog.h>

#include "base/errors.h"
#include "base/shutdown_signal.h"
#include "base/whole_file.h"
#include "config/layout.h"
#include "engine_store/copied_files.h"
#include "storage/archive/archive.h"

namespace slotlog::audit {
namespace {

using namespace protocol;
namespace fs = std::filesystem;

// Not links: a repair writes the certified output over the void output in the last file.
void copy_output(const config::ClusterConfig& config, const fs::path& source,
                 const fs::path& target, LogIndex end_index) {
  // It writes the format marker, which must precede the output.
  const engine::EngineStore store(target, config, [](std::string_view) {});
  for (const std::uint64_t index : engine::list_files(source, engine::FileKind::kOutput)) {
    if (index >= get_value(end_index) || is_shutdown_requested()) return;
    const fs::path path = engine::get_file_path(target, engine::FileKind::kOutput, index);
    if (fs::exists(path) || index <= store.get_manifest().certified_index) continue;
    copy_file_durably(engine::get_file_path(source, engine::FileKind::kOutput, index), path,
                      ZeroedPages::kNone);
  }
}

// `config` has the promoted site's spares, so it does not say which host held the seat here. If
// several have files, the last holder has the longest log.
fs::path find_data_directory(const config::ClusterConfig& config, ReplicaId replica) {
  const fs::path suffix =
      fs::path(link::format_identity({link::Role::kReplica, get_value(replica)})) / "data";
  std::vector<fs::path> paths{config.directory / suffix};
  for (std::uint32_t id = 0; id < kMaxSpareCount; ++id) {
    paths.push_back(config.directory / config::format_spare_name(id) / suffix);
  }
  return std::ranges::max(paths, {}, [](const fs::path& path) {
    if (!storage::find_segment_directory(path)) return std::pair(std::uint64_t{0}, LogIndex{});
    const storage::Archive archive(path);
    return std::pair(archive.get_cluster().generation, archive.get_tip().next_index);
  });
}

}  // namespace

void seed_copy(const config::ClusterConfig& config, ReplicaId replica,
               const fs::path& copy_directory, storage::LogCopy& copy) {
  const fs::path path = find_data_directory(config, replica);
  storage::Archive archive(path);
  archive.check_cluster_name(config.cluster_id);
  const std::optional<std::uint64_t> void_index =
      config::find_first_reassigned_index(config, archive.get_cluster().generation);
  if (!void_index) {
    throw InputError(fmt::format(
        "{} is of generation {}, like cluster.toml; --from-replica needs the cluster.toml of the "
        "promoted site",
        path.string(), config.generation));
  }
  const LogIndex end_index = std::min(LogIndex{*void_index}, archive.get_tip().next_index);
  const LogTip tip = copy.get_tip().value_or(archive.get_start());
  if (tip.next_index >= end_index) return;
  copy_output(config, path.parent_path() / "engine",
              engine::get_copied_engine_directory(copy_directory), end_index);
  if (!copy.get_tip()) copy.start_after(tip);
  archive.visit_batches(tip.next_index, [&](const DigestedBatch& batch) {
    const LogIndex next_index = get_tip(batch.record.header).next_index;
    if (next_index <= end_index) copy.stage_batch(batch);
    return next_index < end_index && !is_shutdown_requested();
  });
  copy.flush_batches();
  copy.update_manifest();
  spdlog::info("copied the log through index {} from {}",
               get_value(get_last_index(copy.get_tip().value())), path.string());
}

}  // namespace slotlog::audit
