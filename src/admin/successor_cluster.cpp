#include "admin/successor_cluster.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <utility>

#include "admin/cluster_recovery.h"
#include "admin/key_change.h"
#include "admin/late_partitions.h"
#include "admin/recovery_steps.h"
#include "admin/successor_keys.h"
#include "base/directory_contents.h"
#include "base/errors.h"
#include "base/file_link.h"
#include "base/whole_file.h"
#include "config/config_file.h"
#include "config/key_owner.h"
#include "config/layout.h"
#include "config/market.h"
#include "config/storage_options.h"
#include "engine_store/archive_source.h"
#include "engine_store/copied_files.h"
#include "storage/archive/archive.h"
#include "storage/archive/log_copy.h"
#include "storage/checkpoints/checkpoint_files.h"
#include "storage/format/state_files.h"
#include "storage/segments/log_start.h"

namespace slotlog::admin {
namespace {

namespace fs = std::filesystem;
using config::ClusterConfig;

// The nodes' files exist already, with their new keys.
void copy_client_keys(const ClusterConfig& predecessor, const ClusterConfig& config) {
  const fs::path source = config::get_key_path(predecessor.directory, {}).parent_path();
  if (!fs::exists(source)) return;
  const fs::path target = config::get_key_path(config.directory, {}).parent_path();
  copy_missing_files(source, target);
  for (const fs::path& path : fs::recursive_directory_iterator(target)) sync_path(path);
  sync_path(target);
}

// By the index of their snapshots.
using Certificates = std::map<protocol::LogIndex, protocol::EngineCertificate>;

void add_certificates(std::span<const protocol::EngineCertificate> added,
                      Certificates& certificates) {
  for (const protocol::EngineCertificate& certificate : added) {
    if (certificate.log_index == protocol::LogIndex{}) continue;
    certificates.try_emplace(certificate.digest.index, certificate);
  }
}

void check_listed_range(const storage::Archive& archive, const fs::path& path) {
  const storage::ArchivedRange listed = archive.find_listed_range();
  const protocol::LogIndex first_index = archive.get_start().next_index;
  const protocol::LogIndex last_index = get_last_index(archive.get_tip());
  if (listed.is_empty() || (first_index <= listed.first && listed.last <= last_index)) return;
  throw InputError(fmt::format(
      "{} has the indexes {} to {}, but its manifest lists {} to {}. Add the missing segments, or "
      "remove the *.manifest files to continue without those entries",
      path.string(), get_value(first_index), get_value(last_index), get_value(listed.first),
      get_value(listed.last)));
}

// Whether the segments are one log under the names that a replica gives them. Archived files that
// an operator has added are not.
bool can_link_segments(const storage::Archive& archive) {
  const std::vector<storage::SegmentFile>& files = archive.get_segments();
  return std::ranges::all_of(files, [&](const storage::SegmentFile& file) {
    return file.is_selected && !file.has_unique_name() && !file.has_other_history() &&
           (&file == &files.back() || (file.is_linked && !file.damage_offset));
  });
}

// Whoever continues a linked segment copies it first.
void link_segments(const fs::path& source_directory, const fs::path& data_directory) {
  const fs::path directory = storage::get_segment_directory(data_directory);
  create_directories_durably(directory);
  for (const storage::ArchivedSegment& segment :
       storage::list_archived_segments(source_directory)) {
    const fs::path target = directory / segment.path.filename();
    if (!try_link_file(segment.path, target)) copy_file_durably(segment.path, target);
  }
  sync_path(directory);
}

// Gives all replicas the archive's segments, and the tables that replica 0 has with `options`.
protocol::Registry link_replicas(const ClusterConfig& config, const storage::Options& options,
                                 storage::Archive& archive) {
  // Visits no batch, but throws if the archive lacks its end.
  archive.visit_batches(archive.get_tip().next_index, {});
  link_segments(archive.get_directory(), options.data_directory);
  // Verifies the last segment, and applies the batches after the newest table.
  const storage::LogCopy copy(options, config.settings.checkpoint_interval_bytes);
  if (!copy.is_restorable() || copy.get_tip() != archive.get_tip()) {
    throw InputError(fmt::format(
        "the last segment in {} is damaged, or a recovery made void the copy's session tables; see "
        "`slotlog verify --archive`",
        archive.get_directory().string()));
  }
  for (const storage::Options& replica : config::make_storage_options(config).values) {
    if (replica.data_directory != options.data_directory) {
      link_segments(storage::get_segment_directory(options.data_directory), replica.data_directory);
      storage::copy_checkpoints(options.data_directory, replica.data_directory);
    }
    storage::write_log_start(replica.data_directory, archive.get_start());
  }
  return copy.get_registry();
}

// Gives replica 0, or with `links_segments` all replicas, the archive's log. Returns the registry
// at the end of that log, whose ledger has only the newest of `certificates`.
protocol::Registry restore_replica(const ClusterConfig& config, storage::Archive& archive,
                                   bool links_segments, Certificates& certificates) {
  storage::Options options = config::make_storage_options(config, protocol::ReplicaId{0});
  options.firm_count = protocol::kMaxFirmCount;
  const fs::path archive_root = archive.get_directory().parent_path();
  if (archive.may_grow() && fs::exists(storage::get_checkpoint_directory(archive_root))) {
    storage::copy_checkpoints(archive_root, options.data_directory);
    storage::exclude_void_tables(options, options.first_void_indexes);
  }
  const protocol::LogTip start = archive.get_start();
  const protocol::LogIndex table_end = storage::load_newest_table(options).get_tip().next_index;
  if (table_end < start.next_index || table_end > archive.get_tip().next_index) {
    throw InputError(fmt::format(
        "{} has the indexes {} to {}, and its newest session table ends at index {}; add the "
        "segments in between",
        archive.get_directory().string(), get_value(start.next_index),
        get_value(get_last_index(archive.get_tip())), get_value(table_end) - 1));
  }
  if (links_segments) {
    protocol::Registry registry = link_replicas(config, options, archive);
    add_certificates(registry.get_engine_ledger().certificates, certificates);
    return registry;
  }
  storage::LogCopy copy(options, config.settings.checkpoint_interval_bytes);
  copy.start_after(start);
  archive.visit_batches(start.next_index, [&](const protocol::DigestedBatch& batch) {
    copy.stage_batch(batch);
    if (copy.is_restorable()) {
      add_certificates(copy.get_registry().get_engine_ledger().certificates, certificates);
    }
    return true;
  });
  copy.flush_batches();
  if (!copy.is_restorable()) {
    throw InputError(fmt::format("a recovery made void the session tables in {}",
                                 storage::get_checkpoint_directory(archive_root).string()));
  }
  storage::write_log_start(options.data_directory, start);
  return copy.get_registry();
}

// `config` is of the new generation.
void restore_engines(const ClusterConfig& config, const storage::Archive& archive,
                     const engine::CopiedFiles& files, const Certificates& certificates,
                     const protocol::EngineLedger& ledger, SuccessorStart& start) {
  if (engine::find_build_index(ledger) != protocol::LogIndex{}) {
    for (const protocol::ReplicaId id : protocol::kReplicaIds) retain_log_for_engine(config, id);
  }
  std::vector<protocol::EngineCertificate> usable;
  for (const auto& [index, certificate] : certificates) {
    if (index >= get_last_index(archive.get_start()) &&
        certificate.log_index < archive.get_tip().next_index) {
      usable.push_back(certificate);
    }
  }
  const std::optional<engine::CopiedState> state = files.find_state(usable, ledger);
  if (!state) return;
  for (const protocol::ReplicaId id : protocol::kReplicaIds) {
    engine::EngineStore store(config::get_engine_directory(config, id), config,
                              [](std::string_view) {});
    files.install_state(*state, store);
  }
  start.snapshot_index = get_value(state->certificate.digest.index);
  start.last_missing_index = state->last_missing_index;
  start.is_snapshot_of_former_build =
      start.snapshot_index < engine::find_min_snapshot_index(ledger, protocol::LogIndex{1});
}

// An interrupted key command may have committed its key, or saved it in cluster.toml. A node's
// pending key belongs to the predecessor, so a later command must not install it.
void adopt_pending_keys(const ClusterConfig& predecessor, const ClusterConfig& config) {
  for (const link::PeerIdentity& identity : config::list_identities(config)) {
    if (config.settings.partition > 0 && config::find_key_owner(identity)) continue;
    adopt_pending_key(config, identity, !predecessor.find_public_key(identity));
    if (!config::find_key_owner(identity)) remove_unused_pending_key(config, identity);
  }
}

// Leaves each replica that has the log as after a power loss: with a committed log and no votes.
void skip_generations(ClusterConfig& config, std::uint64_t min_generation) {
  config.predecessor_generations = config::list_predecessor_generations(config);
  config.predecessor_generations.push_back(config.generation);
  // The recovery that follows adds 1.
  config.generation = choose_unique_generation(std::max(config.generation, min_generation)) - 1;
  for (const storage::Options& options : config::make_storage_options(config).values) {
    if (!has_files(options.data_directory)) continue;
    storage::write_disk_state(options.data_directory,
                              {.owner = options.owner, .is_recovering = true});
  }
}

// `create_other_partitions` runs once its start has the end of the log, and before cluster.toml is
// written. It sets the `halt_reason`.
void create_successor_cluster(const fs::path& directory, std::span<const SuccessorPlan> plans,
                              std::span<SuccessorStart> starts, std::size_t partition,
                              const std::function<void()>& create_other_partitions) {
  const SuccessorPlan& successor = plans[partition];
  SuccessorStart& start = starts[partition];
  const ClusterPlan& plan = successor.plan;
  const fs::path& archive_path = successor.archive_path.value();
  const ClusterConfig& predecessor = plan.predecessor.value();
  storage::Archive archive(archive_path);
  config::check_archive(predecessor, archive.get_cluster(), archive.get_tip(), archive_path);
  check_listed_range(archive, archive_path);
  const engine::CopiedFiles files(
      archive.may_grow() ? archive.get_directory().parent_path() : archive_path,
      successor.links_files);
  const bool links_segments = successor.links_files && can_link_segments(archive);
  Certificates certificates;
  add_certificates(files.list_certificates(predecessor), certificates);
  create_cluster(directory, plan, [&](ClusterConfig config) {
    copy_client_keys(predecessor, config);
    for (const storage::Options& options : config::make_storage_options(config).values) {
      create_directories_durably(options.data_directory);
    }
    const protocol::Registry registry =
        restore_replica(config, archive, links_segments, certificates);
    const std::uint64_t min_generation =
        protocol::get_successor_generation(registry.get_last_command().command);
    start.has_terminal_halt = predecessor.generation < min_generation;
    start.logged_partition_count = registry.count_partitions();
    start.day = registry.get_day();
    start.routes = registry.get_routes();
    start.logged_keys = list_logged_keys(registry);
    create_other_partitions();
    apply_logged_keys(plans, starts, config);
    adopt_pending_keys(predecessor, config);
    skip_generations(config, min_generation);
    ClusterRecovery recovery(config, protocol::ReplicaId{0}, /*truncates_at_damage=*/false,
                             /*is_log_verified=*/links_segments);
    if (const std::string problem = recovery.find_problem(); !problem.empty()) {
      throw std::runtime_error(problem);
    }
    recovery.start_next_generation(/*is_routing_compared=*/start.halt_reason.empty());
    restore_engines(config::load_cluster_config(config.directory), archive, files, certificates,
                    registry.get_engine_ledger(), start);
  });
}

// For a partition that keeps its nodes.
void copy_partition(const fs::path& directory, const ClusterConfig& predecessor,
                    const std::function<void()>& create_other_partitions) {
  check_directory_is_empty(directory);
  create_directories_durably(directory);
  ClusterConfig config = predecessor;
  config.directory = fs::canonical(directory);
  try {
    copy_client_keys(predecessor, config);
    create_other_partitions();
    config::save_cluster_config(config);
  } catch (const std::exception&) {
    remove_directory_contents(directory);
    throw;
  }
}

}  // namespace

// Files, signatures and resumption points identify a generation by its number. Recoveries and other
// successors of `predecessor` may exist, so this number must differ from theirs without a message.
// The time in microseconds also orders them. The random part covers a clock that is behind.
std::uint64_t choose_unique_generation(std::uint64_t predecessor) {
  const std::int64_t time_us =
      std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
  std::uint32_t random_value = 0;
  crypto::fill_random(std::as_writable_bytes(std::span(&random_value, 1)));
  const std::uint64_t base =
      std::cmp_greater(time_us, predecessor) ? static_cast<std::uint64_t>(time_us) : predecessor;
  return base + 1 + (base == predecessor ? random_value : 0);
}

std::vector<SuccessorStart> create_successor_market(const fs::path& directory,
                                                    std::span<const SuccessorPlan> plans) {
  std::vector<SuccessorStart> starts(plans.size());
  // Each partition creates the next before it writes its cluster.toml. So all are compared before
  // any can start, and that of partition 0 comes last: an interrupted creation is no market.
  const std::function<void(std::size_t)> create_partition = [&](std::size_t index) {
    if (index == plans.size()) return find_late_partitions(plans, starts);
    const fs::path path = config::get_partition_directory(directory, index);
    const SuccessorPlan& successor = plans[index];
    const auto create_others = [&] { create_partition(index + 1); };
    if (!successor.archive_path) {
      return copy_partition(path, successor.plan.predecessor.value(), create_others);
    }
    create_successor_cluster(path, plans, starts, index, create_others);
  };
  create_partition(0);
  return starts;
}

}  // namespace slotlog::admin
