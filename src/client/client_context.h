#pragma once

#include <vector>

#include "client/availability.h"
#include "client/order_pool.h"
#include "client/replica_set.h"
#include "client/resend_policy.h"
#include "client/write_order.h"
#include "config/live_config.h"
#include "link/poller.h"
#include "protocol/limits.h"
#include "ring/ring_reader.h"
#include "slotlog/client.h"

namespace slotlog::client {

// A SessionState with a full history is the longest response.
inline constexpr std::size_t kMaxResponseSize = 64 * protocol::kSessionWindow;

// What the link groups and sessions of one Client share.
struct ClientContext {
  ClientContext(config::ClusterConfig cluster_config, std::uint32_t seed,
                std::shared_ptr<link::Poller> shared_poller = nullptr)
      : config(std::move(cluster_config)),
        shares_poller(shared_poller != nullptr),
        poller_owner(shares_poller ? std::move(shared_poller) : std::make_shared<link::Poller>()),
        resend_policy(config.settings.client_resend_timeout, seed),
        availability(config.settings.client_grace_period) {}

  // As at construction. `live_config` has the current keys and addresses.
  config::ClusterConfig config;
  std::shared_ptr<config::LiveConfig> live_config = std::make_shared<config::LiveConfig>(config);
  bool uses_shared_memory =
      config.get_transport(link::Role::kFirm) == config::Transport::kSharedMemory;
  // The Clients of a MarketClient share one poller, whose poll_network() that object calls.
  bool shares_poller;
  std::shared_ptr<link::Poller> poller_owner;
  link::Poller& poller = *poller_owner;
  WriteOrder write_order;
  ResendPolicy resend_policy;
  std::shared_ptr<OrderPool> order_pool = std::make_shared<OrderPool>();
  Availability availability;
  ring::ReadBuffer receive_buffer{kMaxResponseSize};
  protocol::PerReplica<std::uint64_t> false_acknowledgment_counts;
  // The highest index that two replicas have reported on disk.
  protocol::LogIndex durable_index{};
  // Two replicas have refused a link because they run another cluster generation, and no group has
  // connected to two since.
  bool is_generation_refused = false;

  // Whether the current pass is a poll() or a short wait(). A long one gets no further orders.
  bool may_defer_batches = false;
  // The results of the current pass.
  std::vector<Outcome> outcomes;
  std::size_t status_change_count = 0;
  // The replicas that have closed a link.
  ReplicaSet closing_replicas;
  // The sessions whose automatic number another client has.
  std::vector<SessionHandle> colliding_sessions;
};

}  // namespace slotlog::client
