#include "bench/verification.h"

#include <fmt/format.h>

#include <thread>

#include "base/shutdown_signal.h"
#include "bench/log_checker.h"
#include "config/config_file.h"

namespace slotlog::bench {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kConnectTimeout = std::chrono::seconds(3);
constexpr Duration kPollTimeout = std::chrono::milliseconds(100);
// During the load a verifier sleeps this long when it is up to date, to leave its core to the run.
constexpr Duration kLoadSleepDuration = std::chrono::microseconds(500);

// An index at or before that of every order that is submitted from now on.
std::uint64_t find_next_index(const std::filesystem::path& cluster_directory) {
  Subscriber subscriber({.cluster_directory = cluster_directory,
                         .from_index = INT64_MAX,
                         .requires_two_replicas = true});
  const MonotonicTime deadline = Clock::now() + kConnectTimeout;
  while (!subscriber.get_committed_index() && Clock::now() < deadline) {
    static_cast<void>(subscriber.wait(kPollTimeout));
  }
  return subscriber.get_committed_index().value_or(0) + 1;
}

ReplicaVerdict describe_timeout(const Subscriber& subscriber, std::uint64_t last_index) {
  if (!subscriber.is_connected()) {
    const std::string error = subscriber.get_connect_error();
    return {Verdict::kUnreachable, error.empty() ? "it does not answer" : error};
  }
  return {Verdict::kIncomplete, fmt::format("it did not deliver index {}, but {} was acknowledged",
                                            subscriber.get_next_index(), last_index)};
}

}  // namespace

LogVerifier::LogVerifier(std::filesystem::path cluster_directory, std::uint64_t seed,
                         Duration timeout, FirmRange firms)
    : cluster_directory_(std::move(cluster_directory)),
      seed_(seed),
      timeout_(timeout),
      firms_(firms) {
  const config::Settings settings = config::load_cluster_config(cluster_directory_).settings;
  if (settings.has_retention()) start_threads(find_next_index(cluster_directory_));
}

LogVerifier::~LogVerifier() { is_cancelled_ = true; }

void LogVerifier::start_threads(std::uint64_t first_index) {
  for (std::uint32_t replica = 0; replica < config::kNodeCount; ++replica) {
    results_.push_back(
        std::async(std::launch::async, &LogVerifier::verify_replica, this, replica, first_index));
  }
}

std::vector<ReplicaVerdict> LogVerifier::verify_histories(std::vector<SessionHistory> histories) {
  std::optional<std::uint64_t> first_index;
  for (const SessionHistory& history : histories) {
    const CommitDigest& acknowledged = history.acknowledged;
    if (acknowledged.order_count == 0) continue;
    first_index = std::min(first_index.value_or(UINT64_MAX), acknowledged.first_index);
    last_index_ = std::max(last_index_, acknowledged.last_index);
  }
  histories_ = std::move(histories);
  has_histories_ = true;
  if (results_.empty()) start_threads(first_index.value_or(1));
  std::vector<ReplicaVerdict> verdicts(results_.size());
  std::ranges::transform(results_, verdicts.begin(), &std::future<ReplicaVerdict>::get);
  return verdicts;
}

// The measurement may be complete, so a missing key or a trimmed log must not discard it.
ReplicaVerdict LogVerifier::verify_replica(std::uint32_t replica, std::uint64_t first_index) const {
  try {
    Subscriber subscriber(
        {.cluster_directory = cluster_directory_,
         .replica = replica,
         .from_index = first_index,
         .from_generation = config::load_cluster_config(cluster_directory_).generation});
    return replay_log(subscriber);
  } catch (const IndexNotRetainedError& error) {
    return {Verdict::kTrimmed, error.what()};
  } catch (const std::runtime_error& error) {
    return {Verdict::kIncomplete, error.what()};
  }
}

ReplicaVerdict LogVerifier::replay_log(Subscriber& subscriber) const {
  LogChecker checker(seed_);
  MonotonicTime progress_time = Clock::now();
  while (!has_histories_ || !subscriber.get_committed_index() ||
         subscriber.get_next_index() <= last_index_) {
    if (is_cancelled_ || is_shutdown_requested()) {
      return {Verdict::kIncomplete, "the run was interrupted"};
    }
    const bool is_load_running = !has_histories_;
    const std::span<const Entry> entries =
        is_load_running ? subscriber.poll() : subscriber.wait(kPollTimeout);
    if (is_load_running && entries.empty()) std::this_thread::sleep_for(kLoadSleepDuration);
    for (const Entry& entry : entries) {
      if (entry.session.firm >= firms_.first && entry.session.firm <= firms_.last)
        checker.add_entry(entry);
    }
    const MonotonicTime now = Clock::now();
    if (!entries.empty() || !has_histories_) {
      progress_time = now;
    } else if (now - progress_time > (subscriber.is_connected() ? timeout_ : kConnectTimeout)) {
      return describe_timeout(subscriber, last_index_);
    }
  }
  if (auto mismatch = checker.find_mismatch(histories_)) return {Verdict::kMismatch, *mismatch};
  return {Verdict::kVerified};
}

bool is_verified(std::span<const ReplicaVerdict> verdicts) {
  const auto count_verdicts = [&](Verdict verdict) {
    return std::ranges::count(verdicts, verdict, &ReplicaVerdict::verdict);
  };
  return count_verdicts(Verdict::kVerified) > 0 && count_verdicts(Verdict::kIncomplete) == 0 &&
         count_verdicts(Verdict::kMismatch) == 0;
}

}  // namespace slotlog::bench
