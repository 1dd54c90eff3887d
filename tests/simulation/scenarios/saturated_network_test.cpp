// Queues in the network, with correct replicas and clients. These use the production timeouts.
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/scenario.h"

namespace slotlog::simulation {
namespace {

class SaturatedNetwork : public Scenario {
 protected:
  SaturatedNetwork() {
    parameters_.settings = {.pair_path = GetParam()};
    parameters_.correct_client_count = 8;
    parameters_.max_outstanding_orders = 64;
    parameters_.burst_percent = 100;
    parameters_.buffer_bytes = 64 << 20;
    parameters_.checkpoint_interval_bytes = 8 << 20;
    parameters_.inbox_capacity = 8192;
    parameters_.resend_timeout = 10ms;
    parameters_.grace_period = 80ms;
    parameters_.has_flow_control = true;
  }

  // Each client keeps 64 KiB outstanding, which its link to a replica transmits in `window_times`.
  void start_saturated_clients(const std::array<Duration, kReplicaCount>& window_times) {
    parameters_.correct_client_count = 4;
    parameters_.max_payload_size = kMaxPayloadSize;
    parameters_.order_interval = 10ms;
    start_cluster();
    for (const CorrectClient& client : cluster_->clients) {
      for (const ReplicaId id : kReplicaIds) {
        get_network().limit_link_bandwidth(client.get_address(), make_address(id),
                                           window_times[get_value(id)] / kSessionWindowBytes);
      }
    }
    cluster_->set_remaining_orders(UINT64_MAX);
  }

  // Whether a burst changes the view if the replicas' links take `byte_time` per byte.
  bool does_burst_change_view(Duration byte_time) {
    start_cluster();
    const std::uint64_t initial_count = cluster_->count_view_changes();
    get_network().limit_replica_bandwidth(byte_time);
    cluster_->set_remaining_orders(1000);
    return cluster_->run_until([&] { return cluster_->count_view_changes() != initial_count; }, 2s);
  }
};

SLOTLOG_INSTANTIATE_SCENARIOS(SaturatedNetwork);

TEST_P(SaturatedNetwork, RepeatsDoNotStopCommits) {
  start_cluster();
  get_network().limit_replica_bandwidth(200ns);
  const MonotonicTime start_time = cluster_->world.scheduler.get_time();
  commit_orders(200);
  EXPECT_LT((cluster_->world.scheduler.get_time() - start_time) / 1ms, 1000);
}

TEST_P(SaturatedNetwork, ResendsDoNotAccumulateOnAClientsLinks) {
  start_saturated_clients({2s, 2s, 2s});
  cluster_->run_for(10s);
  const std::int64_t max_latency_ms = cluster_->clients[0].take_latencies().back() / 1ms;
  EXPECT_LT(max_latency_ms, 1000);
}

TEST_P(SaturatedNetwork, UnequalSharesOfAClientsLinkKeepTheView) {
  start_saturated_clients({200ms, 200ms, 300ms});
  EXPECT_FALSE(cluster_->run_until([&] { return !cluster_->is_in_full_view(); }, 2s));
}

// Its signed resends would only lengthen the queue.
TEST_P(SaturatedNetwork, NoReplicaTellsAClientWithAQueuedLinkToSign) {
  start_saturated_clients({200ms, 200ms, 300ms});
  int notice_count = 0;
  get_network().set_filter([&](const Envelope& envelope) {
    if (envelope.destination.role != Role::kClient) return true;
    const auto response = decode_message<ClientResponse>(envelope.bytes).value();
    const auto* state = std::get_if<SessionState>(&response);
    notice_count += state != nullptr && state->is_delayed;
    return true;
  });
  cluster_->run_for(2s);
  EXPECT_EQ(notice_count, 0);
}

// A queue defers the samples, but does not cancel them.
TEST_P(SaturatedNetwork, MemberThatIgnoresSaturatedClientsIsReplaced) {
  start_saturated_clients({200ms, 200ms, 200ms});
  cluster_->run_for(500ms);
  ASSERT_TRUE(cluster_->is_in_full_view());
  for (const CorrectClient& client : cluster_->clients) {
    get_network().block_link(client.get_address(), make_address(kOtherFollower));
  }
  EXPECT_TRUE(cluster_->run_until(
      [&] { return !is_member(get_status(kLeader).view, kOtherFollower); }, 500ms));
}

// The pings of the fast network alone exceed these 2 Mbit/s.
TEST_P(SaturatedNetwork, LightLoadCommitsOnVerySlowLinks) {
  parameters_.burst_percent = 0;
  parameters_.order_interval = 50ms;
  for (parameters_.seed = 1; parameters_.seed <= 10; ++parameters_.seed) {
    start_cluster();
    get_network().limit_replica_bandwidth(4us);
    cluster_->set_remaining_orders(UINT64_MAX);
    cluster_->run_for(5s);
    const auto max_latency_ms = cluster_->clients[0].take_latencies().back() / 1ms;
    EXPECT_LT(max_latency_ms, 1000) << "seed " << parameters_.seed;
  }
}

TEST_P(SaturatedNetwork, SaturationKeepsTheView) {
  for (const Duration byte_time : {200ns, 400ns, 700ns, 2200ns}) {
    for (parameters_.seed = 1; parameters_.seed <= 3; ++parameters_.seed) {
      EXPECT_FALSE(does_burst_change_view(byte_time))
          << byte_time.count() << " ns per byte, seed " << parameters_.seed;
    }
  }
}

TEST_P(SaturatedNetwork, SaturationOfVerySlowLinksKeepsTheView) {
  EXPECT_FALSE(does_burst_change_view(4us));
}

TEST_P(SaturatedNetwork, VerySlowLinksKeepCommitting) {
  start_cluster();
  get_network().limit_replica_bandwidth(4us);
  const std::size_t expected_count = count_entries() + 1600;
  cluster_->set_remaining_orders(200);
  cluster_->run_for(2s);
  EXPECT_GE(count_entries(), expected_count);
}

// These pongs are older than the greatest difference between two correct clocks.
TEST_P(SaturatedNetwork, QueuedPongsShowNoClockSkew) {
  start_cluster();
  drop_messages<Pong>([this](const Envelope& envelope, const Pong& /*pong*/) {
    if (envelope.source != make_address(kOtherFollower)) return false;
    deliver_later(envelope, 1200ms);
    return true;
  });
  cluster_->run_for(2s);
  EXPECT_FALSE(get_status(kLeader).clock.is_peer_skewed[kOtherFollower]);
}

// Expected to fail: a client takes 1 s without a report for an outage.
TEST_P(SaturatedNetwork, LongQueueCausesNoRefusal) {
  start_cluster();
  const CorrectClient& client = cluster_->clients[0];
  for (const ReplicaId id : kReplicaIds) {
    get_network().set_extra_delay(make_address(id), client.get_address(), 1200ms);
  }
  const bool has_refused = cluster_->run_until([&] { return !client.is_available(); }, 2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_refused), "has_refused");
}

TEST_P(SaturatedNetwork, QuietFirmStopsSigningAfterItsRoundTripHasRisen) {
  parameters_.correct_client_count = 1;
  parameters_.max_outstanding_orders = 1;
  for (const Duration delay : {16ms, 30ms, 60ms}) {
    start_cluster();
    const Address client = cluster_->clients[0].get_address();
    for (const ReplicaId id : kReplicaIds) {
      get_network().set_extra_delay(make_address(id), client, delay);
    }
    commit_orders(40);
    std::size_t signed_count = 0;
    get_network().set_filter([&](const Envelope& envelope) {
      signed_count += envelope.source == client &&
                      envelope.bytes[0] == kMessageType<ClientRequest, SignedOrders>;
      return true;
    });
    commit_orders(40);
    EXPECT_EQ(signed_count, 0U) << "with a delay of " << delay / 1ms << " ms";
    get_network().heal_links();
  }
}

TEST_P(SaturatedNetwork, TimeoutsFollowASuddenRiseOfTheRoundTrip) {
  // New orders keep arriving, so the pings stay frequent.
  parameters_.burst_percent = 0;
  parameters_.order_interval = 50ms;
  parameters_.grace_period = 10s;
  start_cluster();
  for (const ReplicaId source : kReplicaIds) {
    for (const ReplicaId destination : list_peers(source)) {
      get_network().set_extra_delay(make_address(source), make_address(destination), 100ms);
    }
  }
  cluster_->set_remaining_orders(UINT64_MAX);
  cluster_->run_for(1500ms);
  std::size_t ping_count = 0;
  drop_messages<Ping>([&](const Envelope&, const Ping&) {
    ++ping_count;
    return false;
  });
  cluster_->run_for(100ms);
  // The ping interval is a quarter of the retry timeout, which on the fast network gives 1,700.
  EXPECT_LT(ping_count, 800U);
}

}  // namespace
}  // namespace slotlog::simulation
