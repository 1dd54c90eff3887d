#pragma once

#include <functional>

#include "client/log_follower.h"
#include "link/polling_loop.h"

namespace slotlog::client {

[[nodiscard]] inline bool reads_quorum(const SubscriberOptions& options) {
  return !options.replica || options.requires_two_replicas || options.is_durable;
}

// A Subscriber that may use any key with which the log can be read.
class Subscription {
 public:
  // Runs after each poll that finds nothing, and returns a work count.
  using IdleTask = std::function<std::size_t()>;

  // `identity` replaces `options.subscriber_id`. Throws what Subscriber's constructor throws.
  Subscription(const SubscriberOptions& options, const link::PeerIdentity& identity);

  std::span<const Entry> poll_entries(MonotonicTime now);
  // For an engine, it also returns when the replica reports another durable index.
  std::span<const Entry> wait_for_entries(Duration timeout, const IdleTask& idle_task = {});

  [[nodiscard]] const LogFollower& get_follower() const { return *follower_; }
  [[nodiscard]] std::uint64_t get_cluster_generation() const { return cluster_generation_; }

 private:
  Subscription(const config::ClusterConfig& config, const SubscriberOptions& options,
               const link::PeerIdentity& identity);

  std::uint64_t cluster_generation_;
  bool is_engine_;
  link::Poller poller_;
  link::PollingLoop polling_loop_;
  std::unique_ptr<LogFollower> follower_;
};

}  // namespace slotlog::client
