#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <memory>

#include "config/cluster_config.h"
#include "link/handshake/listener.h"
#include "link/poller.h"
#include "protocol/codec.h"
#include "unit/client/fake_replicas.h"

namespace slotlog::client {

// A cluster directory and three FakeReplicas behind real listeners, polled by the test's thread.
class MockCluster {
 public:
  static constexpr std::uint32_t kFirmCount = 16;

  explicit MockCluster(config::Transport transport);
  MockCluster(const MockCluster&) = delete;
  MockCluster& operator=(const MockCluster&) = delete;
  ~MockCluster();

  [[nodiscard]] const config::ClusterConfig& get_config() const { return config_; }
  [[nodiscard]] FakeReplicas& get_replicas() { return replicas_; }
  [[nodiscard]] std::vector<link::Link*> list_links(protocol::ReplicaId replica) const;

  // Accepts links, handles requests and sends heartbeats.
  void poll_cluster();
  void close_links(protocol::ReplicaId replica);
  // Closes its links and its listener.
  void stop_replica(protocol::ReplicaId replica);
  // Restarts the listeners with another cluster generation.
  void set_generation(std::uint64_t generation, std::vector<std::uint64_t> first_indexes = {});

  template <class Channel, class Message>
  void send_message(link::Link& link, const Message& message) {
    link.send(protocol::encode_message<Channel>(message, buffer_));
    link.flush();
  }

  // A silent replica sends nothing to firms.
  protocol::PerReplica<bool> is_silent;
  // Of each heartbeat.
  protocol::Liveness liveness{.is_live = true};
  std::function<void(link::Link&, ByteSpan)> on_subscriber_request;

 private:
  void start_listener(protocol::ReplicaId replica, const config::ClusterConfig& config);
  void poll_link(protocol::ReplicaId replica, FakeReplicas::LinkId link_id, bool sends_heartbeat);
  void send_response(protocol::ReplicaId replica, FakeReplicas::LinkId link_id,
                     const protocol::ClientResponse& response);

  config::ClusterConfig config_;
  FakeReplicas replicas_{kFirmCount, std::bind_front(&MockCluster::send_response, this)};
  link::Poller poller_;
  protocol::PerReplica<std::unique_ptr<link::Listener>> listeners_;
  // Indexed by link id. Null once closed.
  protocol::PerReplica<std::vector<std::unique_ptr<link::Link>>> links_;
  MonotonicTime next_heartbeat_time_{};
  ring::ReadBuffer read_buffer_{link::kMaxRecordBytes};
  ByteVector buffer_;
};

// Calls `step` until `condition` holds. The timeout only detects a hang.
template <class Condition, class Step>
[[nodiscard]] bool run_until(const Condition& condition, const Step& step) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    step();
  }
  return true;
}

}  // namespace slotlog::client
