#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "config/live_config.h"

namespace slotlog::config {

// Asks the replicas once for the changes that follow those of `config`, and stores and applies
// them. It takes about 1 s if a replica is silent, and returns early once `is_cancelled` is set.
// Returns whether there was a change.
bool fetch_changes(ClusterConfig& config, const link::PeerIdentity& identity,
                   const crypto::SecretKey& key, const std::atomic<bool>& is_cancelled = false);

// Follows the membership for all dialers of a process that is no node. They find the stored changes
// through their LiveConfig. Get it with link::get_process_service(). Thread-safe.
class MembershipFollower {
 public:
  // Implements link::Credentials::check_membership.
  MonotonicTime request_check(const std::shared_ptr<LiveConfig>& config,
                              const link::PeerIdentity& identity, const crypto::SecretKey& key,
                              bool has_failed);
  // At exit.
  void stop_thread();

 private:
  struct Request {
    std::shared_ptr<LiveConfig> config;
    link::PeerIdentity identity;
    crypto::SecretKey key;
  };

  struct RefusedCheck {
    MonotonicTime start_time;
    MonotonicTime end_time;
  };

  struct ClusterState {
    // Set while a check waits for the thread, or runs.
    std::optional<Request> request;
    // The end and the start of the latest check.
    MonotonicTime check_time;
    MonotonicTime check_start_time = MonotonicTime::min();
    // Of the present series of failures.
    MonotonicTime first_failure_time = MonotonicTime::min();
    MonotonicTime last_failure_time = MonotonicTime::min();
    // The latest one with each key that the replicas have refused. It counts only for that key.
    std::map<crypto::PublicKey, RefusedCheck> refused_checks;
  };

  // Requires the lock. Returns false if the process is at its limit of threads.
  bool try_start_thread();
  void run_thread();

  std::mutex mutex_;
  std::condition_variable has_request_;
  // By cluster directory.
  std::map<std::filesystem::path, ClusterState> clusters_;
  std::atomic<bool> is_stopping_ = false;
  // Starts with the first check.
  std::thread thread_;
};

}  // namespace slotlog::config
