#include "consensus/time/log_clock.h"

#include <gtest/gtest.h>

namespace slotlog::consensus {
namespace {

using namespace std::chrono_literals;
using protocol::ReplicaId;

constexpr ReplicaId kLeader{1};
constexpr ReplicaId kThird{2};
constexpr Duration kEpochOffset = 500'000h;

// Replica 0 in a started view. The third replica's clock is right.
class LogClockTest : public testing::Test {
 protected:
  LogClockTest() {
    run_for(1s);
    enter_view(0);
  }

  void run_pass() {
    timer_.set_time(now_, 1ms);
    timer_.request_pass_at(timer_.get_time() + 10ms);
    wall_clocks_.set_system_time(WallTime(Duration(get_true_time()) + own_error_));
    log_clock_.advance_time();
  }
  void run_for(Duration duration) {
    for (const MonotonicTime end = now_ + duration; now_ < end;) {
      now_ += 10ms;
      run_pass();
      if (is_third_running_) report_clock(kThird, {});
    }
  }
  void report_clock(ReplicaId peer, Duration error) {
    wall_clocks_.handle_heartbeat(peer, {.wall_time_ns = get_true_time(error)});
  }
  void enter_view(std::uint64_t start_timestamp_ns) {
    log_clock_.seal_view();
    log_clock_.start_view(start_timestamp_ns);
  }
  [[nodiscard]] std::uint64_t get_true_time(Duration offset = {}) const {
    return (kEpochOffset + now_.time_since_epoch() + offset).count();
  }
  bool accepts_timestamp(std::uint64_t timestamp_ns) {
    return !log_clock_.is_lagging(kLeader, timestamp_ns) &&
           log_clock_.accept_timestamp(timestamp_ns);
  }

  MonotonicTime now_{1h};
  Duration own_error_{};
  bool is_third_running_ = true;
  Settings settings_;
  TimerClock timer_;
  WallClocks wall_clocks_{settings_, timer_};
  LogClock log_clock_{settings_, timer_, wall_clocks_};
};

TEST_F(LogClockTest, AcceptsOnlyTimestampsWithinTheSkew) {
  EXPECT_FALSE(accepts_timestamp(UINT64_MAX));
  EXPECT_FALSE(accepts_timestamp(get_true_time(1001ms)));
  EXPECT_FALSE(accepts_timestamp(get_true_time(-1200ms)));
  EXPECT_TRUE(accepts_timestamp(get_true_time(-1s)));
  EXPECT_TRUE(accepts_timestamp(get_true_time(1s)));
}

TEST_F(LogClockTest, AcceptsALaggingTimestampUnlessTheThirdClockAgrees) {
  report_clock(kThird, -1h);
  EXPECT_TRUE(accepts_timestamp(get_true_time(-1h)));
  report_clock(kThird, {});
  is_third_running_ = false;
  run_for(2s);
  EXPECT_TRUE(accepts_timestamp(get_true_time(-1h)));
}

TEST_F(LogClockTest, AcceptsAProposalThatWaitedThroughItsOwnPause) {
  const std::uint64_t timestamp_ns = get_true_time();
  now_ += 10s;
  run_pass();
  EXPECT_TRUE(accepts_timestamp(timestamp_ns));
  run_for(200ms);
  EXPECT_FALSE(accepts_timestamp(timestamp_ns));
}

TEST_F(LogClockTest, BriefForwardStepReachesNoTimestamp) {
  own_error_ = 24h;
  run_for(WallClocks::kStepDelay - 1s);
  EXPECT_EQ(log_clock_.choose_timestamp(), get_true_time());
  EXPECT_EQ(wall_clocks_.get_status().deferred_step, 24h);
  run_for(2s);
  EXPECT_EQ(log_clock_.choose_timestamp(), get_true_time(24h));
}

TEST_F(LogClockTest, SuspendAppliesAtOnceAndAConcurrentStepDoesNot) {
  wall_clocks_.set_suspended_time(5h);
  own_error_ = 1h + 24h;
  // A pause between the clock reads gives a value that is too low.
  for (const Duration suspended_time : {6h, 4h, 6h}) {
    wall_clocks_.set_suspended_time(suspended_time);
    run_for(10ms);
    EXPECT_EQ(log_clock_.choose_timestamp(), get_true_time(1h));
  }
  EXPECT_EQ(wall_clocks_.get_status().deferred_step, 24h);
}

TEST_F(LogClockTest, ForwardStepAppliesAtOnceIfAPeerAgrees) {
  own_error_ = 24h;
  report_clock(kLeader, 24h);
  run_for(10ms);
  EXPECT_EQ(log_clock_.choose_timestamp(), get_true_time(24h));
}

TEST_F(LogClockTest, CorrectionAppliesOnlyTheStepThatItNames) {
  own_error_ = 24h;
  run_for(10ms);
  log_clock_.follow_correction({protocol::LogIndex{1}, 0, get_true_time()});
  run_for(10ms);
  EXPECT_EQ(log_clock_.choose_timestamp(), get_true_time());
  log_clock_.follow_correction({protocol::LogIndex{2}, 0, get_true_time(24h - 20s)});
  EXPECT_EQ(log_clock_.choose_timestamp(), get_true_time(24h));
  run_for(10ms);
  EXPECT_EQ(log_clock_.choose_timestamp(), get_true_time(24h));
}

TEST_F(LogClockTest, OffsetIsNotAddedToTheBackwardStepThatItCorrects) {
  own_error_ = -1h;
  run_for(10ms);
  log_clock_.follow_correction({protocol::LogIndex{1}, 3600, get_true_time(-1h)});
  run_for(10s);
  EXPECT_EQ(log_clock_.choose_timestamp(), get_true_time());
  EXPECT_EQ(log_clock_.get_status({}).log_time_lead, Duration{});
  EXPECT_EQ(log_clock_.get_status({}).log_time_offset, 1h);
  EXPECT_TRUE(accepts_timestamp(get_true_time(1s)));
  EXPECT_FALSE(accepts_timestamp(get_true_time(1001ms)));
}

TEST_F(LogClockTest, RemovedOffsetStaysAcceptableUntilTheNextSeal) {
  log_clock_.follow_correction({protocol::LogIndex{1}, 3600});
  const std::uint64_t timestamp_ns = log_clock_.choose_timestamp();
  log_clock_.follow_correction({protocol::LogIndex{2}});
  run_for(640ms);
  EXPECT_EQ(Duration(log_clock_.choose_timestamp() - timestamp_ns), 630ms);
  EXPECT_TRUE(accepts_timestamp(get_true_time(1h)));
  run_for(10s);
  enter_view(timestamp_ns);
  EXPECT_FALSE(accepts_timestamp(get_true_time(1h)));
}

TEST_F(LogClockTest, TimeAdvancesDuringABackwardStep) {
  const std::uint64_t first_ns = log_clock_.choose_timestamp();
  own_error_ = -1h;
  run_for(640ms);
  EXPECT_EQ(Duration(log_clock_.choose_timestamp() - first_ns), 630ms);
  EXPECT_TRUE(accepts_timestamp(get_true_time()));
  own_error_ = {};
  run_for(10ms);
  EXPECT_EQ(log_clock_.choose_timestamp(), get_true_time());
}

TEST_F(LogClockTest, LogThatIsAheadAdvancesAndConverges) {
  const std::uint64_t start_ns = get_true_time(2s);
  enter_view(start_ns);
  EXPECT_EQ(log_clock_.get_status({}).log_time_lead, 2s);
  run_for(640ms);
  EXPECT_EQ(Duration(log_clock_.choose_timestamp() - start_ns), 630ms);
  run_for(2s * LogClock::kSlewDivisor);
  EXPECT_EQ(log_clock_.choose_timestamp(), get_true_time());
}

TEST_F(LogClockTest, LeaderCanNeitherFreezeNorSpeedUpALogThatIsAhead) {
  const std::uint64_t start_ns = get_true_time(24h);
  enter_view(start_ns);
  for (int count = 0; count < 10; ++count) {
    run_for(200ms);
    EXPECT_FALSE(accepts_timestamp(get_true_time(24h + 1ns)));
    EXPECT_EQ(accepts_timestamp(start_ns), count < 5) << count;
  }
  EXPECT_TRUE(accepts_timestamp(get_true_time(24h)));
}

TEST_F(LogClockTest, OnlyALastingDifferenceIsSkew) {
  report_clock(kLeader, {});
  report_clock(kLeader, -5s);
  run_for(WallClocks::kSkewDelay);
  for (const auto peer : protocol::kReplicaIds) EXPECT_FALSE(wall_clocks_.is_skewed(peer));
  report_clock(kLeader, -5s);
  EXPECT_TRUE(wall_clocks_.is_skewed(kLeader));
  EXPECT_EQ(wall_clocks_.get_status().peer_offsets[kLeader], -5s);
  report_clock(kLeader, {});
  for (const auto peer : protocol::kReplicaIds) EXPECT_FALSE(wall_clocks_.is_skewed(peer));
}

}  // namespace
}  // namespace slotlog::consensus
