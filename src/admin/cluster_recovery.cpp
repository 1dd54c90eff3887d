#include "admin/cluster_recovery.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "admin/late_partitions.h"
#include "admin/recovery_steps.h"
#include "base/errors.h"
#include "base/whole_file.h"
#include "config/config_file.h"
#include "config/layout.h"
#include "config/market.h"
#include "config/storage_options.h"
#include "storage/offline/firm_capacity.h"
#include "storage/offline/log_excerpt.h"

namespace slotlog::admin {
namespace {

using protocol::ReplicaId;
using storage::RecoveryPlan;

bool has_several_hosts(const config::ClusterConfig& config) {
  std::set<std::string> hosts;
  for (const ReplicaId id : protocol::kReplicaIds) {
    if (const auto& address = config.get_address({link::Role::kReplica, get_value(id)}))
      hosts.insert(address->host);
  }
  return hosts.size() > 1;
}

// A replica whose directory was not copied from its host would count as empty, and a recovery on
// each host would start three different logs under one generation. `init` and `recover` also leave
// directories behind in which no replica runs.
std::string find_uncollected_directory(const config::ClusterConfig& config,
                                       const storage::LogRecovery& logs, bool is_source_chosen) {
  for (const ReplicaId id : protocol::kReplicaIds) {
    const std::filesystem::path directory =
        config::get_data_directory(config, {link::Role::kReplica, get_value(id)});
    const bool has_entries = logs.get_plan().replicas[id].committed != protocol::LogTip{};
    const bool is_unused = logs.has_initial_state(id) && !(has_entries && is_source_chosen);
    if (!is_unused && std::filesystem::exists(directory)) continue;
    return fmt::format(
        "{} {}; add it with --export on that replica's host, or create it empty if its disk is "
        "lost{}",
        directory.string(), is_unused ? "is of a replica that never started there" : "is missing",
        has_entries
            ? ". If --import refused on another host, use that host's cluster.toml here. "
              "Otherwise, if the replica never started anywhere, name the log to keep with --source"
            : "");
  }
  return {};
}

// An unread page looks like damage, but may hold entries that the plan would give up.
std::string find_unread_pages(const config::ClusterConfig& config) {
  for (const storage::Options& options : config::make_storage_options(config).values) {
    if (!exists(storage::get_unread_pages_path(options.data_directory))) continue;
    return fmt::format(
        "the export of replica-{} could not read some pages, so it is unknown whether that replica "
        "has more entries; export again, to a new directory. If the read error persists, add "
        "--truncate-at-damage to count those pages as damaged",
        get_value(options.owner.replica));
  }
  return {};
}

// The state that `init` writes shows nothing about the replicas.
auto read_registers(const config::ClusterConfig& config) {
  std::vector<protocol::PerReplica<protocol::Register>> registers;
  for (const protocol::MemnodeId id : protocol::kMemnodeIds) {
    const auto record = read_memnode_record(config, id);
    if (record && record->state != memnode::NodeState{})
      registers.push_back(record->state.registers);
  }
  return registers;
}

std::string format_replica(ReplicaId id, const RecoveryPlan::Replica& replica) {
  std::string_view note;
  if (replica.is_divergent) note = "; NOT a prefix of the kept log, and will be moved aside";
  if (replica.is_behind_source && replica.committed != protocol::LogTip{}) {
    note = "; it ends before the kept log starts";
  }
  return fmt::format("replica-{}: committed through index {}; {}{}\n", get_value(id),
                     get_value(get_last_index(replica.committed)),
                     replica.damage.empty() ? "intact" : "not intact: " + replica.damage, note);
}

std::string format_range(const protocol::LogTip& begin, const protocol::LogTip& end,
                         std::string_view description) {
  if (begin == end) return {};
  return fmt::format("  indexes {} to {}: {}\n", get_value(begin.next_index),
                     get_value(get_last_index(end)), description);
}

std::filesystem::path get_report_path(const config::ClusterConfig& config,
                                      std::string_view extension) {
  return config.directory / fmt::format("generation-{}.{}", config.generation + 1, extension);
}

// An interrupted recovery has left the index in a file, because it moves the divergent log aside.
std::optional<std::uint64_t> find_disputed_index(const config::ClusterConfig& config,
                                                 const RecoveryPlan& plan) {
  std::uint64_t index = get_value(plan.undisputed.next_index);
  const std::filesystem::path path = get_report_path(config, "disputed");
  if (std::ifstream file(path); std::filesystem::exists(path)) {
    std::uint64_t stored_index = 0;
    if (!(file >> stored_index) || stored_index == 0) {
      throw InputError(path.string() + " is unreadable, expected a log index");
    }
    index = std::min(index, stored_index);
  }
  return index < get_value(plan.kept.next_index) ? std::optional(index) : std::nullopt;
}

// A TOML integer has 63 value bits.
std::uint64_t make_log_id(const protocol::LogTip& tip) {
  const ByteSpan prefix = ByteSpan(tip.position.digest).first(sizeof(std::uint64_t));
  return protocol::decode_value<std::uint64_t>(prefix).value() >> 1U;
}

std::string format_loss(const RecoveryPlan& plan, std::optional<std::uint64_t> disputed_index,
                        std::size_t memnode_count) {
  if (disputed_index) {
    return fmt::format(
        "May be lost: any order acknowledged with an index above {0}, where the replicas' logs "
        "differ. Firms must compare those orders with the kept log, and an engine that applied an "
        "index above {0} must be rebuilt.\n",
        *disputed_index - 1);
  }
  // Each start of a replica raises its epoch on two memory nodes, so any two reveal an old copy.
  // No file shows that a memory node's record is an old copy itself.
  if (plan.is_lossless && memnode_count >= 2) {
    return "Lost: no acknowledged order, because two replicas are intact, and the memory nodes "
           "show that neither is an old copy. This assumes that no memory node was restored from a "
           "backup.\n";
  }
  if (plan.is_lossless && plan.count_intact_replicas() == protocol::kReplicaCount) {
    return "Lost: no acknowledged order, because three replicas are intact. This assumes that at "
           "most one was restored from a backup.\n";
  }
  if (plan.is_lossless) {
    return fmt::format(
        "May be lost: any order acknowledged with an index above {}, but only if an intact replica "
        "was "
        "restored from a backup. The state of two memory nodes would show that, and this directory "
        "has {}.\n",
        get_value(get_last_index(plan.kept)), memnode_count);
  }
  return fmt::format(
      "May be lost: any order acknowledged with an index above {0}. Every such order and "
      "operator's "
      "command is void. The next generation assigns those indexes again, so an engine that applied "
      "an index above {0} must be rebuilt.\n",
      get_value(get_last_index(plan.kept)));
}

// A wiped replica has lost its engine's retention limit. If two of them trimmed above the newest
// snapshot, their engines could not read the entries after it from two replicas, and would stall.
void restore_retention_limits(const config::ClusterConfig& config, const RecoveryPlan& plan) {
  if (std::ranges::none_of(protocol::kReplicaIds,
                           [&](ReplicaId id) { return has_engine(config, id); })) {
    return;
  }
  for (const ReplicaId id : protocol::kReplicaIds) {
    if (plan.replicas[id].committed == protocol::LogTip{}) retain_log_for_engine(config, id);
  }
}

}  // namespace

ClusterRecovery::ClusterRecovery(config::ClusterConfig config, std::optional<ReplicaId> source,
                                 bool truncates_at_damage, bool is_log_verified)
    : config_(std::move(config)),
      is_source_chosen_(source.has_value()),
      memnode_locks_(lock_memnodes(config_)),
      // It signs nothing, so any key serves as its own.
      keyring_(crypto::SecretKey::generate_key(), std::make_shared<config::LiveConfig>(config_)),
      authenticator_(config_.get_cluster_id(), keyring_),
      options_{&authenticator_, read_registers(config_), has_several_hosts(config_),
               truncates_at_damage, is_log_verified},
      logs_(storage::call_with_firm_capacity(
          make_reporting_storage_options(config_),
          [&](const auto& replicas) { return storage::LogRecovery(replicas, source, options_); })),
      disputed_index_(find_disputed_index(config_, logs_.get_plan())) {}

std::string ClusterRecovery::format_report() const {
  const RecoveryPlan& plan = logs_.get_plan();
  std::string report;
  for (const ReplicaId id : protocol::kReplicaIds) report += format_replica(id, plan.replicas[id]);
  report += fmt::format("Kept: {} entries, from replica-{}.\n",
                        get_value(get_last_index(plan.kept)), get_value(plan.source));
  report += format_range(
      {}, plan.start,
      plan.is_start_proved
          ? "committed, proved by a checkpoint or by two replicas, and not in these files"
          : "committed according to one replica, and not in these files");
  report += format_range(plan.start, plan.committed_twice, "committed, proved by two replicas");
  report +=
      format_range(plan.committed_twice, plan.committed, "committed according to one replica");
  report += format_range(plan.committed, plan.kept, "voted for, and possibly acknowledged");
  if (plan.is_truncated) {
    report +=
        fmt::format("Discarded: batch {}, which is damaged on every replica, and all later ones.\n",
                    plan.kept.position.batch_number + 1);
  }
  return report + format_loss(plan, disputed_index_, options_.registers.size()) +
         fmt::format("Generation {} starts at index {}. Links refuse generation {}.\n",
                     config_.generation + 1, get_value(plan.kept.next_index), config_.generation);
}

std::string ClusterRecovery::find_problem() const {
  const RecoveryPlan& plan = logs_.get_plan();
  if (options_.are_directories_copied) {
    std::string problem = find_uncollected_directory(config_, logs_, is_source_chosen_);
    if (!problem.empty()) return problem;
  }
  if (plan.has_divergence() && !is_source_chosen_) {
    if (std::ranges::any_of(plan.replicas.values, [](const RecoveryPlan::Replica& replica) {
          return replica.is_divergent && !replica.is_behind_source;
        })) {
      return "the committed logs diverge, so a replica lied; name the log to keep with --source";
    }
    return fmt::format(
        "the log of replica-{} starts after another ends, and no signed checkpoint proves it; copy "
        "the replicas' directories in full, or name the log to keep with --source",
        get_value(plan.source));
  }
  if ((plan.missing_batch_number || !plan.is_lossless) && !options_.truncates_at_damage) {
    if (std::string problem = find_unread_pages(config_); !problem.empty()) return problem;
  }
  if (plan.missing_batch_number && !plan.is_truncated) {
    return fmt::format("batch {} is damaged on every replica; restore its segment from a backup{}",
                       *plan.missing_batch_number,
                       plan.can_truncate
                           ? ", or add --truncate-at-damage to keep only the log before it"
                           : ". --truncate-at-damage would need a session table before it: restore "
                             "one, or copy the replicas' directories in full");
  }
  if (plan.is_contradicted && !is_source_chosen_) {
    return fmt::format(
        "the log of replica-{} ends with entries that neither intact peer voted for, so it lied or "
        "a peer is an old copy; name the log to keep with --source",
        get_value(plan.source));
  }
  if (plan.has_conflicting_votes() && !is_source_chosen_) {
    return "the replicas voted for different entries, and no certificate shows which may have been "
           "acknowledged; name the log to keep with --source";
  }
  return {};
}

bool ClusterRecovery::is_market_partition() const {
  return config_.settings.partition > 0 || config_.settings.hash_partition_count > 1 ||
         config_.halted_generation != 0 || config::count_partitions(config_.directory) > 1;
}

void ClusterRecovery::start_next_generation(bool is_routing_compared) {
  convert_nodes(is_routing_compared);
  config::save_recovered_config(config_);
}

void ClusterRecovery::recover_nodes(bool queries_partitions) {
  convert_nodes(/*is_routing_compared=*/false);
  const protocol::Registry registry = read_logged_registry(config_, logs_.get_plan().source);
  apply_logged_public_keys(registry, config_);
  if (registry.count_partitions() > 1) config_.halted_generation = config_.generation;
  if (starts_halted() && queries_partitions && agrees_with_running_partitions(config_, registry))
    config_.halted_generation = 0;
  config::save_recovered_config(config_);
  // Otherwise each host's import does it.
  if (!options_.are_directories_copied) list_recovery_in_archives(config_);
}

void ClusterRecovery::convert_nodes(bool is_routing_compared) {
  const std::string report = format_report();
  restore_retention_limits(config_, logs_.get_plan());
  if (disputed_index_) {
    const std::string text = fmt::format("{}\n", *disputed_index_);
    replace_file_durably(get_report_path(config_, "disputed"), std::as_bytes(std::span(text)));
  }
  logs_.start_next_generation();
  replace_file_durably(get_report_path(config_, "txt"), std::as_bytes(std::span(report)));
  ++config_.generation;
  config_.halted_generation =
      is_market_partition() && !is_routing_compared ? config_.generation : 0;
  config_.generation_first_indexes.push_back(
      disputed_index_.value_or(get_value(logs_.get_plan().kept.next_index)));
  if (disputed_index_) config_.disputed_generations.push_back(config_.generation);
  config_.disputed_log_id = disputed_index_ ? make_log_id(logs_.get_plan().kept) : 0;
  // The new generation numbers its views from 0 again, and accepts no earlier signature.
  config_.former_replica_keys.clear();
  config_.membership_changes.clear();
  for (const ReplicaId id : protocol::kReplicaIds) reset_void_retention_limit(config_, id);
  for (const protocol::MemnodeId id : protocol::kMemnodeIds) reset_memnode(config_, id);
}

}  // namespace slotlog::admin
