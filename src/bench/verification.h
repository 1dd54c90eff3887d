#pragma once

#include <atomic>
#include <filesystem>
#include <future>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "bench/session_history.h"
#include "slotlog/subscriber.h"

namespace slotlog::bench {

enum class Verdict {
  kVerified,
  kUnreachable,  // The replica is down, stopped or cut off. That alone does not fail a run.
  kTrimmed,      // It installed a checkpoint, or trimmed faster than it was read. Nor does that.
  kIncomplete,   // The replica answers, but did not deliver every acknowledged index.
  kMismatch,
};

struct ReplicaVerdict {
  Verdict verdict = Verdict::kUnreachable;
  std::string reason;
};

// A closed range of ids.
struct FirmRange {
  std::uint32_t first = 0;
  std::uint32_t last = UINT32_MAX;
};

// Replays each replica's log against the clients' histories, on one thread per replica. That starts
// after the run, or with it if retention could trim its orders first.
class LogVerifier {
 public:
  // Precedes the run. `timeout` is how long a replica that answers may deliver no entry after it.
  // The orders of firms outside `firms` belong to other runs, and are skipped.
  LogVerifier(std::filesystem::path cluster_directory, std::uint64_t seed, Duration timeout,
              FirmRange firms = {});
  ~LogVerifier();

  // Call once. Returns the verdicts by replica id.
  [[nodiscard]] std::vector<ReplicaVerdict> verify_histories(std::vector<SessionHistory> histories);

 private:
  void start_threads(std::uint64_t first_index);
  [[nodiscard]] ReplicaVerdict verify_replica(std::uint32_t replica,
                                              std::uint64_t first_index) const;
  [[nodiscard]] ReplicaVerdict replay_log(Subscriber& subscriber) const;

  std::filesystem::path cluster_directory_;
  std::uint64_t seed_;
  Duration timeout_;
  FirmRange firms_;
  // The threads read these two only once `has_histories_` is set.
  std::vector<SessionHistory> histories_;
  std::uint64_t last_index_ = 0;
  std::atomic<bool> has_histories_ = false;
  std::atomic<bool> is_cancelled_ = false;
  // Last, because its destructor joins the threads.
  std::vector<std::future<ReplicaVerdict>> results_;
};

// Whether at least one replica was verified, and every other one was unreachable or trimmed.
[[nodiscard]] bool is_verified(std::span<const ReplicaVerdict> verdicts);

}  // namespace slotlog::bench
