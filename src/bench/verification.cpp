#include "bench/verification.h"

#include <fmt/format.h>

#include <future>

#include "base/shutdown_signal.h"
#include "bench/log_checker.h"
#include "config/cluster_config.h"

namespace slotlog::bench {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kConnectTimeout = std::chrono::seconds(3);
constexpr Duration kPollTimeout = std::chrono::milliseconds(100);

ReplicaVerdict describe_timeout(const Subscriber& subscriber, const LogChecker& checker) {
  if (!subscriber.is_connected()) {
    const std::string error = subscriber.get_connect_error();
    return {Verdict::kUnreachable, error.empty() ? "it does not answer" : error};
  }
  return {Verdict::kIncomplete, fmt::format("it did not deliver index {}, but {} was acknowledged",
                                            subscriber.get_next_index(), checker.get_last_index())};
}

ReplicaVerdict replay_log(Subscriber& subscriber, LogChecker& checker, Duration timeout) {
  MonotonicTime progress_time = Clock::now();
  while (!subscriber.get_committed_index() ||
         subscriber.get_next_index() <= checker.get_last_index()) {
    if (is_shutdown_requested()) return {Verdict::kIncomplete, "the run was interrupted"};
    const std::span<const Entry> entries = subscriber.wait(kPollTimeout);
    for (const Entry& entry : entries) {
      if (auto mismatch = checker.check_entry(entry)) return {Verdict::kMismatch, *mismatch};
    }
    const MonotonicTime now = Clock::now();
    if (!entries.empty()) progress_time = now;
    if (now - progress_time > (subscriber.is_connected() ? timeout : kConnectTimeout)) {
      return describe_timeout(subscriber, checker);
    }
  }
  if (auto mismatch = checker.check_digests()) return {Verdict::kMismatch, *mismatch};
  return {Verdict::kVerified};
}

ReplicaVerdict verify_replica(const std::filesystem::path& cluster_directory, std::uint32_t replica,
                              LogChecker checker, Duration timeout) {
  try {
    Subscriber subscriber({cluster_directory, replica, checker.get_first_index()});
    return replay_log(subscriber, checker, timeout);
  } catch (const std::runtime_error& error) {
    // The measurement is complete by now, so a missing key or a trimmed log must not discard it.
    return {Verdict::kIncomplete, error.what()};
  }
}

}  // namespace

std::vector<ReplicaVerdict> verify_replicas(const std::filesystem::path& cluster_directory,
                                            std::span<const SessionHistory> histories,
                                            std::uint64_t seed, Duration timeout) {
  const LogChecker checker(histories, seed);
  std::array<std::future<ReplicaVerdict>, config::kNodeCount> results;
  for (std::uint32_t replica = 0; replica < results.size(); ++replica) {
    results[replica] = std::async(std::launch::async, verify_replica, cluster_directory, replica,
                                  checker, timeout);
  }
  std::vector<ReplicaVerdict> verdicts(results.size());
  std::ranges::transform(results, verdicts.begin(), &std::future<ReplicaVerdict>::get);
  return verdicts;
}

bool is_verified(std::span<const ReplicaVerdict> verdicts) {
  const auto count_verdicts = [&](Verdict verdict) {
    return std::ranges::count(verdicts, verdict, &ReplicaVerdict::verdict);
  };
  const auto verified_count = count_verdicts(Verdict::kVerified);
  return verified_count > 0 &&
         verified_count + count_verdicts(Verdict::kUnreachable) == std::ssize(verdicts);
}

}  // namespace slotlog::bench
