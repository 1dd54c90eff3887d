#pragma once

#include "protocol/authenticator.h"
#include "protocol/position.h"
#include "storage/format/options.h"

namespace slotlog::storage {

struct Damage {
  std::filesystem::path path;
  std::uint64_t offset = 0;
  std::string reason;
};

struct ReplicaVerification {
  // The log before the first retained batch.
  protocol::LogTip start;
  // The end of the last segment's valid blocks.
  protocol::LogTip tip;
  // The last entry that a checkpoint with two valid signatures proves; 0 if none does.
  protocol::LogIndex signed_index{};
  std::uint64_t segment_count = 0;
  std::uint64_t byte_count = 0;
  // Without block headers and padding.
  std::uint64_t records_size = 0;
  // At most one per file.
  std::vector<Damage> damage;
  // Why the replica was not examined; empty if it was.
  std::string skip_reason;
};

struct Divergence {
  std::array<protocol::ReplicaId, 2> replicas{};
  // A batch at which the two chains differ: the first, unless damage hides it.
  std::uint64_t batch_number = 0;
};

struct Verification {
  protocol::PerReplica<ReplicaVerification> replicas;
  std::vector<Divergence> divergences;
  // Replicas that could not be compared, because one has trimmed the whole log of the other.
  std::vector<std::array<protocol::ReplicaId, 2>> disjoint_pairs;

  // See check_log_end().
  bool has_unknown_end = false;

  // At least one replica was examined, and nothing is damaged or divergent.
  [[nodiscard]] bool has_passed() const;
};

// Recomputes every checksum and the chain of each replica's files, on `thread_count` threads, and
// compares the chains. One may be a prefix of another. The replicas may be running. With an
// `authenticator`, it also checks the chains against the signed checkpoints.
Verification verify_replicas(const protocol::PerReplica<Options>& replicas,
                             std::size_t thread_count,
                             const protocol::Authenticator* authenticator = nullptr);

// Reports damage if a verified log has passed a checkpoint, but none of the replicas has a table.
// Nothing else would then show that the logs were cut.
void check_checkpoints_exist(const protocol::PerReplica<Options>& replicas,
                             std::uint64_t checkpoint_interval_bytes, Verification& verification);

// Sets `has_unknown_end` if the examined replicas have passed, but neither two nor all of them show
// where their logs end. One that is recovering does not, nor one that is stopped with neither a
// shutdown record nor a buffer that continues its log.
void check_log_end(const protocol::PerReplica<Options>& replicas, Verification& verification);

}  // namespace slotlog::storage
