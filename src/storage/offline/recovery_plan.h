#pragma once

#include <memory>

#include "storage/offline/recovery_evidence.h"

namespace slotlog::storage {

struct RecoveryPlan {
  struct Replica {
    // Empty if the replica is intact.
    std::string damage;
    protocol::LogTip committed;
    // Its committed log is not provably a prefix of the kept log, and is moved aside.
    bool is_divergent = false;
    // Its committed log ends before the source's starts, and is moved aside too.
    bool is_behind_source = false;
    // It is intact, and nothing refutes its votes for other entries than the kept ones.
    bool has_conflicting_votes = false;
  };

  protocol::PerReplica<Replica> replicas;
  protocol::ReplicaId source{};
  // The log that the next generation continues, and its trimmed prefix.
  protocol::LogTip kept;
  protocol::LogTip start;
  // A certificate or a second replica shows that `start` is committed.
  bool is_start_proved = false;
  // Prefixes of `kept`, from `start` on: what one replica committed, and what two did. With two
  // intact replicas, `kept` continues with the batches that the source voted for, which may have
  // been acknowledged. Otherwise other orders may have been acknowledged at their indexes, and they
  // are discarded.
  protocol::LogTip committed;
  protocol::LogTip committed_twice;
  // The prefix of `kept` in which no other order can have been acknowledged. It is shorter only if
  // a replica committed or voted for other entries, and nothing refutes them.
  protocol::LogTip undisputed;
  // Two replicas are intact, so one of them voted for every acknowledged order, and `kept` holds
  // each one's binding claim unless that is provably superseded.
  bool is_lossless = false;
  // Both peers of the source are intact, and neither voted for the end of `committed`.
  bool is_contradicted = false;
  // The first batch of the source's log that is damaged on every replica.
  std::optional<std::uint64_t> missing_batch_number;
  // The source can replay its log up to the missing batch.
  bool can_truncate = false;
  // `kept` ends before the missing batch. Otherwise that batch makes recovery impossible.
  bool is_truncated = false;

  [[nodiscard]] bool has_divergence() const;
  [[nodiscard]] bool has_conflicting_votes() const;
  [[nodiscard]] std::size_t count_intact_replicas() const;
};

using StoppedReplicas = protocol::PerReplica<std::unique_ptr<StoppedReplica>>;

// Compares the logs, without a search for a missing batch. `damage` is empty for an intact replica.
// Without `source`, it prefers a lossless plan, and then the longest log.
RecoveryPlan make_recovery_plan(const StoppedReplicas& replicas,
                                const protocol::PerReplica<std::string>& damage,
                                const RecoveryEvidence& evidence,
                                std::optional<protocol::ReplicaId> source);

}  // namespace slotlog::storage
