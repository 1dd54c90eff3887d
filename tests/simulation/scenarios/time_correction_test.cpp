// The operator corrects log time after all clocks have stepped.
#include "consensus/time/wall_clocks.h"
#include "simulation/scenarios/scenario.h"

namespace slotlog::simulation {
namespace {

class CorrectedTime : public Scenario {
 protected:
  [[nodiscard]] Duration get_wall_time() const {
    const Duration elapsed = cluster_->world.scheduler.get_time().time_since_epoch();
    return kWallTimeOrigin.time_since_epoch() + elapsed + step_;
  }
  void step_clocks(Duration step) {
    step_ = step;
    for (ReplicaProcess& replica : cluster_->replicas) replica.set_clock_offset(step);
    commit_orders(1);
  }
  void correct_time(std::chrono::seconds offset) {
    commit_command(make_correction_command(static_cast<std::uint32_t>(offset.count()),
                                           get_wall_time().count()));
  }
  // The timestamp of a new entry, minus the wall time.
  Duration measure_offset(ReplicaId replica = kFollower) {
    commit_orders(1);
    wait_for_replication();
    return Duration(get_status(replica).committed.timestamp_ns) - get_wall_time();
  }

 private:
  Duration step_{};
};
SLOTLOG_INSTANTIATE_SCENARIOS(CorrectedTime);

// One follower gets the leader's next proposal before it has committed the command.
TEST_P(CorrectedTime, ForwardStepAppliesAtOnceAndKeepsTheView) {
  parameters_.order_interval = 100us;
  parameters_.settings.min_timeout = 10ms;
  start_cluster();
  drop_messages<Prepared>([&](const Envelope& envelope, const Prepared& /*prepared*/) {
    const bool is_delayed = envelope.source == make_address(kOtherFollower) &&
                            envelope.destination == make_address(kFollower);
    if (is_delayed) deliver_later(envelope, 900us);
    return is_delayed;
  });
  step_clocks(24h);
  EXPECT_LT(measure_offset(), -23h);
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  cluster_->set_remaining_orders(1000);
  correct_time(0s);
  cluster_->run_for(100ms);
  EXPECT_LT(std::chrono::abs(measure_offset()), 100ms);
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

TEST_P(CorrectedTime, OffsetIsConstantAndOutlivesEveryReplica) {
  start_cluster();
  step_clocks(-1h);
  correct_time(1h);
  cluster_->run_for(20s);
  EXPECT_LT(std::chrono::abs(measure_offset() - 1h), 100ms);

  get_replica(kLeader).stop_and_get_image() = {.disk = {}};
  get_replica(kLeader).start_process();
  wait_for_full_view();
  for (ReplicaProcess& replica : cluster_->replicas) replica.shut_down();
  cluster_->run_for(5s);
  cluster_->start_processes();
  EXPECT_LT(std::chrono::abs(measure_offset() - 1h), 100ms);
  wait_for_full_view();
  for (const ReplicaId id : kReplicaIds) EXPECT_EQ(get_status(id).clock.log_time_lead, Duration{});
}

TEST_P(CorrectedTime, LogTimeSlowsDownOnceTheOffsetIsRemoved) {
  start_cluster();
  correct_time(2s);
  EXPECT_GT(measure_offset(), 1900ms);
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  correct_time(0s);
  cluster_->run_for(6400ms);
  EXPECT_LT(std::chrono::abs(measure_offset() - 1900ms), 50ms);
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

// The leader adds the offset to a clock without the step, as a liar could.
TEST_P(CorrectedTime, LeaderDoesNotMoveCorrectedTime) {
  parameters_.settings.idle_ping_interval = 100ms;
  start_cluster();
  step_clocks(-1h);
  correct_time(1h);
  get_replica(kLeader).set_clock_offset({});
  EXPECT_LT(std::chrono::abs(measure_offset() - 1h), 100ms);
  cluster_->run_for(consensus::WallClocks::kStepDelay - 1s);
  cluster_->set_remaining_orders(UINT64_MAX);
  wait_until("the leader is replaced",
             [&] { return !is_member(get_status(kFollower).view, kLeader); });
  EXPECT_LT(std::chrono::abs(measure_offset() - 1h), 100ms);
}

}  // namespace
}  // namespace slotlog::simulation
