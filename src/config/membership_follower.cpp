#include "config/membership_follower.h"

#include "config/link_setup.h"
#include "config/membership.h"
#include "config/membership_sources.h"
#include "config/membership_store.h"
#include "link/os/background_thread.h"
#include "link/polling_loop.h"

namespace slotlog::config {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFetchTimeout = 3s;
constexpr Duration kCancellationInterval = 20ms;
// The handshakes of all clients must not coincide with the view change that follows a failure.
constexpr Duration kFirstCheckDelay = 200ms;
constexpr Duration kRepeatInterval = 2s;
// A replaced host may keep its links open, so that no dialer fails.
constexpr Duration kPeriodicInterval = 20s;
// Longer than a handshake's timeout, after which a dialer of a lost host fails again.
constexpr Duration kMaxFailureGap = 15s;

// Returns false if the replicas have refused `key`.
bool try_fetch_changes(ClusterConfig& config, const link::PeerIdentity& identity,
                       const crypto::SecretKey& key, const std::atomic<bool>& is_cancelled) {
  link::Poller poller;
  MembershipSources sources(make_credentials(config, identity, key), poller);
  sources.update_sources(config);
  const auto run_pass = [&]() -> link::PassResult {
    poller.poll_network();
    const auto certified = sources.poll_sources(config, MonotonicTime::min());
    if (certified) {
      store_change(config, *certified);
      apply_change(config, *certified);
      sources.update_sources(config);
    }
    const MonotonicTime now = MonotonicTime::clock::now();
    return {now, certified ? 1U : 0U, now + kCancellationInterval,
            is_cancelled.load() || sources.is_complete(config)};
  };
  link::PollingLoop(poller, {.mode = link::IdleMode::kSleep}).run_passes(run_pass, kFetchTimeout);
  return !sources.is_key_refused();
}

}  // namespace

bool fetch_changes(ClusterConfig& config, const link::PeerIdentity& identity,
                   const crypto::SecretKey& key, const std::atomic<bool>& is_cancelled) {
  const std::size_t previous_count = config.membership_changes.size();
  try_fetch_changes(config, identity, key, is_cancelled);
  return config.membership_changes.size() != previous_count;
}

MonotonicTime MembershipFollower::request_check(const std::shared_ptr<LiveConfig>& config,
                                                const link::PeerIdentity& identity,
                                                const crypto::SecretKey& key, bool has_failed) {
  const MonotonicTime now = MonotonicTime::clock::now();
  const std::lock_guard lock(mutex_);
  if (is_stopping_) return MonotonicTime::max();
  ClusterState& cluster =
      clusters_.try_emplace(config->get_initial_config().directory, ClusterState{.check_time = now})
          .first->second;
  bool is_due = now >= cluster.check_time + kPeriodicInterval;
  if (has_failed) {
    if (std::exchange(cluster.last_failure_time, now) < now - kMaxFailureGap) {
      cluster.first_failure_time = now;
    }
    is_due = cluster.check_start_time >= cluster.first_failure_time
                 ? now >= cluster.check_time + kRepeatInterval
                 : now >= cluster.first_failure_time + kFirstCheckDelay;
  }
  MonotonicTime start_time = cluster.check_start_time;
  if (const auto refused = cluster.refused_checks.find(key.get_public_key());
      refused != cluster.refused_checks.end()) {
    is_due &= now >= refused->second.end_time + (has_failed ? kRepeatInterval : kPeriodicInterval);
    start_time = std::max(start_time, refused->second.start_time);
  }
  if (is_due && !cluster.request && try_start_thread()) {
    cluster.request.emplace(Request{config, identity, key});
    has_request_.notify_one();
  }
  return start_time;
}

bool MembershipFollower::try_start_thread() try {
  if (!thread_.joinable()) {
    thread_ = link::start_background_thread("membership", [this] { run_thread(); });
  }
  return true;
} catch (const std::system_error&) {
  // The dialers repeat the request.
  return false;
}

void MembershipFollower::stop_thread() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  has_request_.notify_one();
  lock.unlock();
  if (thread_.joinable()) link::join_at_exit(thread_);
}

void MembershipFollower::run_thread() {
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    const auto found = std::ranges::find_if(
        clusters_, [](const auto& entry) { return entry.second.request.has_value(); });
    if (found == clusters_.end()) {
      has_request_.wait(lock);
      continue;
    }
    ClusterState& cluster = found->second;
    const Request request = cluster.request.value();
    const MonotonicTime start_time = MonotonicTime::clock::now();
    lock.unlock();
    bool is_refused = false;
    try {
      ClusterConfig config = *request.config->reload_config();
      is_refused = !try_fetch_changes(config, request.identity, request.key, is_stopping_);
    } catch (const std::exception&) {
      // Such as EMFILE. The dialers fail again, and so repeat the request.
    }
    lock.lock();
    cluster.request.reset();
    if (is_refused) {
      cluster.refused_checks[request.key.get_public_key()] = {start_time,
                                                              MonotonicTime::clock::now()};
      continue;
    }
    cluster.check_time = MonotonicTime::clock::now();
    cluster.check_start_time = start_time;
  }
}

}  // namespace slotlog::config
