// Round trips of milliseconds, as between virtual machines. These use the production timeouts.
#include "simulation/scenarios/scenario.h"

namespace slotlog::simulation {
namespace {

class LongPath : public Scenario {
 protected:
  LongPath() {
    parameters_.settings = {.pair_path = GetParam()};
    parameters_.correct_client_count = 16;
    parameters_.order_interval = 4ms;
    parameters_.burst_percent = 0;
    parameters_.max_outstanding_orders = kSessionWindow;
    parameters_.inbox_capacity = 8192;
    parameters_.buffer_bytes = 64 << 20;
    parameters_.checkpoint_interval_bytes = 1 << 20;
    parameters_.resend_timeout = 10ms;
    parameters_.grace_period = 80ms;
  }

  // The delay rises in steps, so that the timeouts follow it.
  void start_loaded_cluster(Duration one_way_delay) {
    start_cluster();
    for (const Duration delay : {one_way_delay / 9, one_way_delay / 3, one_way_delay}) {
      get_network().set_conditions({delay * 3 / 4, delay * 5 / 4});
      cluster_->run_for(500ms);
    }
    cluster_->set_remaining_orders(UINT64_MAX);
    cluster_->run_for(200ms);
    ASSERT_TRUE(cluster_->is_in_full_view());
  }

  // Calls `pause` with random lengths of 1 to 20 ms, which add up to `percent` of the time.
  void repeat_pauses(int percent, const std::function<void(Duration)>& pause) {
    World& world = cluster_->world;
    const Duration start = world.random.draw_duration({}, 21ms) * (100 - percent) / percent;
    const Duration length = world.random.draw_duration(1ms, 20ms);
    world.scheduler.schedule_event(start, [=] { pause(length); });
    world.scheduler.schedule_event(start + length, [=, this] { repeat_pauses(percent, pause); });
  }

  void pause_process_repeatedly(ReplicaId id, int percent) {
    repeat_pauses(percent, [=, this](Duration length) {
      get_replica(id).pause_process();
      cluster_->world.scheduler.schedule_event(length,
                                               [=, this] { get_replica(id).resume_process(); });
    });
  }

  // A virtual machine's cores pause independently. So besides the pauses of its process, which a
  // replica measures, others hold its packets: all of them, the core's, or the lanes'.
  void steal_cycles(const std::array<int, kReplicaCount>& percents, Duration one_way_delay) {
    Scheduler& scheduler = cluster_->world.scheduler;
    hosts_ = {};
    arrival_times_.clear();
    for (const ReplicaId id : kReplicaIds) {
      const int percent = percents[get_value(id)];
      pause_process_repeatedly(id, percent);
      Host& host = hosts_[id];
      for (MonotonicTime* time : {&host.network_time, &host.core_time, &host.lane_time}) {
        repeat_pauses(percent,
                      [&, time](Duration length) { *time = scheduler.get_time() + length; });
      }
    }
    get_network().set_filter([=, this, &scheduler](const Envelope& envelope) {
      const bool is_for_lane = envelope.lane || envelope.source.role == Role::kClient ||
                               envelope.destination.role == Role::kClient;
      const auto get_resume_time = [&](Address address) {
        if (!address.is_replica()) return scheduler.get_time();
        const Host& host = hosts_[address.get_replica_id()];
        return std::max({scheduler.get_time(), host.network_time,
                         is_for_lane ? host.lane_time : host.core_time});
      };
      const Duration delay =
          cluster_->world.random.draw_duration(one_way_delay * 3 / 4, one_way_delay * 5 / 4);
      MonotonicTime& time = arrival_times_[{envelope.source, envelope.destination, is_for_lane}];
      time = std::max({time + 1ns, get_resume_time(envelope.source) + delay,
                       get_resume_time(envelope.destination)});
      deliver_later(envelope, time - scheduler.get_time());
      return false;
    });
  }

  // No ping shows this delay.
  void delay_orders(ReplicaId id, Duration delay, std::size_t first_firm = 0) {
    for (const CorrectClient& client : cluster_->clients) {
      if (client.get_address().index < first_firm) continue;
      get_network().set_extra_delay(client.get_address(), make_address(id), delay);
    }
  }

  bool does_view_change_within(Duration duration) {
    const std::uint64_t initial_count = cluster_->count_view_changes();
    return cluster_->run_until([&] { return cluster_->count_view_changes() != initial_count; },
                               duration);
  }

 private:
  // When the latest pause of each ends.
  struct Host {
    MonotonicTime network_time;
    MonotonicTime core_time;
    MonotonicTime lane_time;
  };

  PerReplica<Host> hosts_;
  std::map<std::tuple<Address, Address, bool>, MonotonicTime> arrival_times_;
};

SLOTLOG_INSTANTIATE_SCENARIOS(LongPath);

TEST_P(LongPath, HostThatLosesAQuarterOfItsCyclesStaysInTheView) {
  for (const std::array<int, kReplicaCount>& percents : {std::array{25, 1, 1}, {1, 1, 25}}) {
    start_loaded_cluster(600us);
    steal_cycles(percents, 600us);
    EXPECT_FALSE(does_view_change_within(8s)) << "the leader loses " << percents[0] << "%";
  }
}

// With a round trip of 2 ms, the failure timeout is 75 ms and the delay threshold 16 to 32 ms.
TEST_P(LongPath, DelaysThatLastFourTimeoutsCauseNoViewChange) {
  parameters_.resend_timeout = 1s;
  start_loaded_cluster(1ms);
  delay_orders(kOtherFollower, 45ms);
  EXPECT_FALSE(does_view_change_within(300ms));
  get_network().heal_links();
  EXPECT_FALSE(does_view_change_within(300ms));
}

TEST_P(LongPath, MemberThatKeepsDelayingOrdersIsReplaced) {
  parameters_.resend_timeout = 1s;
  start_loaded_cluster(1ms);
  delay_orders(kOtherFollower, 45ms);
  EXPECT_TRUE(does_view_change_within(800ms));
}

// The signed resends commit within the delay threshold.
TEST_P(LongPath, MemberThatIgnoresUnsignedOrdersIsReplaced) {
  for (const ReplicaId id : {kLeader, kOtherFollower}) {
    start_loaded_cluster(1ms);
    for (const ReplicaId paused_id : kReplicaIds) pause_replica(paused_id, 12ms);
    get_network().set_filter([id](const Envelope& envelope) {
      return envelope.source.role != Role::kClient || !has_unsigned_orders(envelope) ||
             envelope.destination != make_address(id);
    });
    EXPECT_TRUE(does_view_change_within(1500ms)) << "replica " << +get_value(id);
  }
}

// One firm's orders keep the lane committing.
TEST_P(LongPath, MemberThatWithholdsMostOrdersIsReplacedWithinTwoTimeouts) {
  parameters_.settings.lane_count = 1;
  parameters_.settings.direct_order_count = UINT32_MAX;
  parameters_.resend_timeout = 1s;
  start_loaded_cluster(1ms);
  delay_orders(kOtherFollower, 1s, /*first_firm=*/1);
  EXPECT_TRUE(does_view_change_within(2 * get_status(kLeader).timeout));
}

TEST_P(LongPath, DelayOfTwelveRoundTripsIsToleratedOnlyBesideOwnPauses) {
  parameters_.settings.direct_order_count = UINT32_MAX;
  parameters_.resend_timeout = 1s;
  for (const bool has_pauses : {false, true}) {
    start_loaded_cluster(1ms);
    if (has_pauses) {
      for (const ReplicaId id : kReplicaIds) pause_replica(id, 12ms);
    }
    delay_orders(kOtherFollower, 21ms);
    EXPECT_NE(does_view_change_within(1500ms), has_pauses);
  }
}

TEST_P(LongPath, PauseOfFortyFiveRoundTripsIsToleratedOnlyBesideOwnPauses) {
  for (const bool has_pauses : {false, true}) {
    start_loaded_cluster(1ms);
    if (has_pauses) {
      for (const ReplicaId id : kReplicaIds) pause_replica(id, 12ms);
    }
    cluster_->run_for(200ms);
    get_replica(kLeader).pause_process();
    EXPECT_NE(does_view_change_within(90ms), has_pauses);
    EXPECT_TRUE(
        cluster_->run_until([&] { return !is_member(get_status(kFollower).view, kLeader); }, 40ms));
  }
}

}  // namespace
}  // namespace slotlog::simulation
