#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "bench/session_history.h"

namespace slotlog::bench {

enum class Verdict {
  kVerified,
  kUnreachable,  // The replica is down, stopped or cut off. That alone does not fail a run.
  kIncomplete,   // The replica answers, but did not deliver every acknowledged index.
  kMismatch,
};

struct ReplicaVerdict {
  Verdict verdict = Verdict::kUnreachable;
  std::string reason;
};

// Replays each replica's log against `histories`, in parallel. Returns the verdicts by replica id.
// `timeout` is how long a replica that answers may deliver no entry.
[[nodiscard]] std::vector<ReplicaVerdict> verify_replicas(
    const std::filesystem::path& cluster_directory, std::span<const SessionHistory> histories,
    std::uint64_t seed, Duration timeout);

// Whether at least one replica was reachable, and every reachable one was verified.
[[nodiscard]] bool is_verified(std::span<const ReplicaVerdict> verdicts);

}  // namespace slotlog::bench
