#pragma once

#include "storage/offline/recovery_plan.h"

namespace slotlog::storage {

struct RecoveryOptions {
  // If it is null, no signature is checked.
  const protocol::Authenticator* authenticator = nullptr;
  // Of each memory node whose state is at hand.
  std::vector<protocol::PerReplica<protocol::Register>> registers;
  // The replicas ran in other directories, so the files of one that never started may be outdated.
  bool are_directories_copied = false;
  // Ends the kept log before a batch that is damaged on every replica.
  bool truncates_at_damage = false;
  // A standby has verified the segments, so only those after the newest checkpoint are read.
  bool is_log_verified = false;
};

// Gives three stopped replicas one common log in the next generation.
class LogRecovery {
 public:
  // Locks and reads the replicas, and changes nothing. Without `source`, it keeps the longest log.
  LogRecovery(const protocol::PerReplica<Options>& replicas,
              std::optional<protocol::ReplicaId> source, const RecoveryOptions& options = {});

  [[nodiscard]] const RecoveryPlan& get_plan() const { return plan_; }
  // Whether its files are as `init` or the previous recovery wrote them.
  [[nodiscard]] bool has_initial_state(protocol::ReplicaId id) const;

  // Requires that no kept batch is missing. If it is interrupted, a new LogRecovery completes the
  // work.
  void start_next_generation();

 private:
  // The log before the first batch that is damaged on every replica. A damaged batch that precedes
  // another replica's log is not such a batch, and moves the plan's start to that log's.
  [[nodiscard]] std::optional<protocol::LogTip> find_missing_batch();
  // The earliest start of a replica's log that is after `tip`, and within the source's segments.
  [[nodiscard]] std::optional<protocol::LogTip> find_later_start(const protocol::LogTip& tip) const;
  void set_plan_start(const protocol::LogTip& start);
  void truncate_plan(const protocol::LogTip& tip);
  // Reads the successor of `parent` in the kept log, from any replica that has it undamaged.
  std::optional<protocol::BatchRecord> read_kept_batch(const protocol::LogTip& parent);
  void convert_replica(protocol::ReplicaId id);
  void extend_segments(const Options& options, const StoppedReplica* prefix);
  void add_checkpoints(const Options& options) const;

  protocol::PerReplica<Options> options_;
  StoppedReplicas replicas_;
  RecoveryEvidence evidence_;
  RecoveryPlan plan_;
  std::vector<protocol::Digest> digests_;
};

}  // namespace slotlog::storage
