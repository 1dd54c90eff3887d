#include "storage/offline/log_recovery.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/assertion.h"
#include "base/directory_contents.h"
#include "storage/checkpoints/checkpoint_files.h"
#include "storage/offline/generation.h"
#include "storage/offline/recovery_input.h"
#include "storage/offline/verification.h"
#include "storage/segments/log_start.h"

namespace slotlog::storage {

using namespace protocol;

LogRecovery::LogRecovery(const PerReplica<Options>& replicas, std::optional<ReplicaId> source,
                         const RecoveryOptions& options)
    : options_(replicas), evidence_(options.authenticator) {
  for (const ReplicaId id : kReplicaIds) {
    refuse_incomplete_import(options_[id]);
    replicas_[id] = std::make_unique<StoppedReplica>(options_[id]);
    evidence_.add_replica(options_[id], *replicas_[id]);
  }
  evidence_.add_checkpoints(options_);
  for (const PerReplica<Register>& registers : options.registers)
    evidence_.add_registers(registers);
  PerReplica<std::string> damage;
  for (const ReplicaId id : kReplicaIds) {
    damage[id] = options.are_directories_copied && has_initial_state(id)
                     ? "it never started from this directory"
                     : replicas_[id]->get_damage();
    if (damage[id].empty()) damage[id] = evidence_.find_staleness(id, *replicas_[id]);
  }
  // The source is converted last, and then loses its buffer. The others hold its whole log by then.
  if (std::ranges::all_of(replicas_.values, &StoppedReplica::is_converted)) source.reset();
  plan_ = make_recovery_plan(replicas_, damage, evidence_, source);

  const auto readable_tip = options.is_log_verified ? std::nullopt : find_missing_batch();
  if (!readable_tip) return;
  const std::uint64_t last_batch_number = readable_tip->position.batch_number;
  plan_.missing_batch_number = last_batch_number + 1;
  plan_.is_lossless = false;
  plan_.can_truncate =
      load_newest_table(options_[plan_.source], last_batch_number).get_tip().next_index >=
      plan_.start.next_index;
  if (options.truncates_at_damage && plan_.can_truncate) truncate_plan(*readable_tip);
}

bool LogRecovery::has_initial_state(ReplicaId id) const {
  return replicas_[id]->get_damage().empty() && replicas_[id]->get_epoch() == Epoch{};
}

// Inspection read only what follows the newest checkpoint.
std::optional<LogTip> LogRecovery::find_missing_batch() {
  const ReplicaVerification verification =
      verify_replicas(options_, std::max(1U, std::thread::hardware_concurrency()))
          .replicas[plan_.source];
  if (verification.damage.empty() && !replicas_[plan_.source]->has_gap() &&
      verification.tip == replicas_[plan_.source]->get_durable_tip()) {
    return std::nullopt;
  }
  for (LogTip tip = plan_.start; tip != plan_.kept;) {
    if (const auto record = read_kept_batch(tip)) {
      tip = get_tip(record->header);
    } else if (const auto start = find_later_start(tip)) {
      set_plan_start(*start);
      tip = *start;
    } else {
      return tip;
    }
  }
  return std::nullopt;
}

std::optional<LogTip> LogRecovery::find_later_start(const LogTip& tip) const {
  std::optional<LogTip> earliest;
  for (const ReplicaId id : kReplicaIds) {
    const LogTip start = replicas_[id]->get_log_start();
    if (plan_.replicas[id].is_divergent || start.next_index <= tip.next_index ||
        start.next_index > replicas_[plan_.source]->get_durable_tip().next_index) {
      continue;
    }
    if (!earliest || start.next_index < earliest->next_index) earliest = start;
  }
  return earliest;
}

void LogRecovery::set_plan_start(const LogTip& start) {
  plan_.start = start;
  plan_.committed_twice = std::ranges::max(start, plan_.committed_twice, {}, &LogTip::next_index);
  for (const ReplicaId id : kReplicaIds) {
    plan_.replicas[id].is_behind_source =
        replicas_[id]->get_durable_tip().next_index < start.next_index;
  }
}

void LogRecovery::truncate_plan(const LogTip& tip) {
  plan_.is_truncated = true;
  for (LogTip* prefix :
       {&plan_.kept, &plan_.committed, &plan_.committed_twice, &plan_.undisputed}) {
    *prefix = std::ranges::min(tip, *prefix, {}, &LogTip::next_index);
  }
  for (const ReplicaId id : kReplicaIds) {
    replicas_[id]->ignore_tables_after(tip.position.batch_number);
    plan_.replicas[id].is_divergent |= replicas_[id]->get_durable_tip().next_index > tip.next_index;
  }
}

std::optional<BatchRecord> LogRecovery::read_kept_batch(const LogTip& parent) {
  const std::uint64_t batch_number = parent.position.batch_number + 1;
  for (std::size_t step = 0; step < kReplicaCount; ++step) {
    const ReplicaId id = kReplicaIds[(get_value(plan_.source) + step) % kReplicaCount];
    const RecoveryPlan::Replica& replica = plan_.replicas[id];
    if (id != plan_.source &&
        (replica.is_divergent || batch_number > replica.committed.position.batch_number)) {
      continue;
    }
    const auto record = replicas_[id]->read_batch(batch_number);
    if (record && verify_batch_record(*record, parent, digests_)) return record;
  }
  return std::nullopt;
}

void LogRecovery::start_next_generation() {
  SLOTLOG_ASSERT(!plan_.missing_batch_number || plan_.is_truncated);
  // A repeated recovery must keep the same log. The source is therefore last, a divergent replica
  // is first, and two replicas stay intact until a converted one has committed their votes.
  auto order = kReplicaIds;
  std::ranges::sort(order, {}, [this](ReplicaId id) {
    const RecoveryPlan::Replica& replica = plan_.replicas[id];
    return std::tuple(id == plan_.source, !replica.is_divergent, replica.damage.empty(), id);
  });
  for (const ReplicaId id : order) convert_replica(id);
}

void LogRecovery::convert_replica(ReplicaId id) {
  Options options = options_[id];
  ++options.owner.cluster.generation;
  StoppedReplica* prefix = replicas_[id].get();
  // An interrupted recovery has stored the input. The excerpt of an imported replica has none.
  // Only an empty directory declares a replica lost.
  if (has_files(options.data_directory) &&
      !(prefix->is_converted() &&
        read_recovery_input(options.data_directory, options_[id].owner))) {
    write_recovery_input(options.data_directory, make_recovery_input(options_[id].owner, *prefix));
  }
  const RecoveryPlan::Replica& plan = plan_.replicas[id];
  // After an interruption, a trimmed copy may lack its tables, and then has no log.
  if (!prefix->has_log() || plan.is_divergent || plan.is_behind_source) {
    move_log_aside(options, "the kept log does not continue");
    prefix = nullptr;
  } else {
    detach_checkpoints(options_[id], plan_.kept.position.batch_number);
    prefix->detach_suffix();
  }
  // Fences the old generation before the segments get batches that it may not have committed.
  write_disk_state(options.data_directory, {.owner = options.owner, .is_recovering = true});
  if (prefix == nullptr) write_log_start(options.data_directory, plan_.start);
  extend_segments(options, prefix);
  add_checkpoints(options);
  write_shutdown_record(
      options.data_directory,
      {.owner = options.owner, .committed_batch_number = plan_.kept.position.batch_number});
  remove_file_durably(options.buffer_path);
  write_disk_state(options.data_directory, {.owner = options.owner});
}

// A replica signs the checkpoints that it has. It therefore gets uncertified ones only if it cannot
// replay its log without them, or if the whole log rests on the source's word anyway.
void LogRecovery::add_checkpoints(const Options& options) const {
  if (options.owner.replica == plan_.source) return;
  evidence_.copy_certified_checkpoints(options, read_log_start(options.data_directory), plan_.kept);
  const bool is_only_log = std::ranges::all_of(kReplicaIds, [&](ReplicaId id) {
    return id == plan_.source || plan_.replicas[id].committed == LogTip{};
  });
  if (can_replay_log(options) && !(is_only_log && list_table_files(options.data_directory).empty()))
    return;
  copy_checkpoints(options_[plan_.source].data_directory, options.data_directory);
  detach_checkpoints(options_[options.owner.replica], plan_.kept.position.batch_number);
}

// `prefix` is the log that the data directory holds, or null if it holds none.
void LogRecovery::extend_segments(const Options& options, const StoppedReplica* prefix) {
  SegmentCatalog catalog(options.data_directory);
  SegmentSequence segments(options, catalog, prefix ? prefix->get_durable_tip() : plan_.start,
                           prefix ? prefix->get_segment_end() : std::nullopt);
  while (segments.get_tip() != plan_.kept) {
    const auto record = read_kept_batch(segments.get_tip());
    if (!record) {
      throw std::runtime_error(fmt::format("batch {} is damaged on every replica",
                                           segments.get_tip().position.batch_number + 1));
    }
    if (segments.is_segment_full() || !segments.has_staging_space()) segments.flush_records();
    if (segments.is_segment_full()) segments.roll_segment();
    segments.stage_record(*record);
  }
  segments.flush_records();
}

}  // namespace slotlog::storage
