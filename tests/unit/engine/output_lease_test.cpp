#include <gtest/gtest.h>

#include "engine/output_lease_policy.h"
#include "engine/polling_thread.h"

namespace slotlog::engine {
namespace {

using namespace std::chrono_literals;

class PollingThreadTest : public testing::Test {
 protected:
  static bool wait_until(const std::function<bool()>& condition) {
    const MonotonicTime deadline = MonotonicTime::clock::now() + 30s;
    while (!condition()) {
      if (MonotonicTime::clock::now() > deadline) return false;
      std::this_thread::sleep_for(50us);
    }
    return true;
  }

  // Only a leased pass has a work count.
  bool run_one_leased_pass() {
    return wait_until([this] {
      thread_.request_lease();
      return thread_.run_leased_pass() != 0 || thread_.has_failed();
    });
  }

  bool wait_for_own_pass() {
    const std::uint64_t initial_count = own_pass_count_;
    return wait_until([&] { return own_pass_count_ > initial_count; });
  }

  std::size_t run_pass(MonotonicTime /*now*/) {
    EXPECT_FALSE(std::exchange(is_in_pass_, true));
    const bool is_leased = std::this_thread::get_id() == borrower_id_;
    if (is_leased) std::this_thread::sleep_for(leased_pass_duration_);
    is_in_pass_ = false;
    if (is_leased && fails_leased_pass_) throw std::runtime_error("the pass failed");
    own_pass_count_ += is_leased ? 0 : 1;
    return is_leased ? 1 : 0;
  }

  std::thread::id borrower_id_ = std::this_thread::get_id();
  Duration leased_pass_duration_{};
  bool fails_leased_pass_ = false;
  // Not atomic, so that ThreadSanitizer checks the hand-overs.
  bool is_in_pass_ = false;
  std::atomic<std::uint64_t> own_pass_count_ = 0;
  link::Poller poller_;
  PollingThread thread_{"test", poller_, link::IdleMode::kSleep, 1ms,
                        [this](MonotonicTime now) { return run_pass(now); }};
};

TEST_F(PollingThreadTest, BorrowerRunsPassesOnlyDuringItsLease) {
  for (int round = 0; round < 20; ++round) {
    EXPECT_EQ(thread_.run_leased_pass(), 0U);
    ASSERT_TRUE(run_one_leased_pass());
    thread_.end_lease();
    EXPECT_EQ(thread_.run_leased_pass(), 0U);
    ASSERT_TRUE(wait_for_own_pass());
  }
}

TEST_F(PollingThreadTest, UnusedLeaseExpires) {
  ASSERT_TRUE(run_one_leased_pass());
  ASSERT_TRUE(wait_for_own_pass());
  EXPECT_EQ(thread_.run_leased_pass(), 0U);
}

TEST_F(PollingThreadTest, LeaseDoesNotExpireDuringAPass) {
  leased_pass_duration_ = 20 * PollingThread::kLeaseDuration;
  ASSERT_TRUE(run_one_leased_pass());
  ASSERT_TRUE(wait_for_own_pass());
}

TEST_F(PollingThreadTest, ExceptionOfALeasedPassIsKept) {
  fails_leased_pass_ = true;
  ASSERT_TRUE(run_one_leased_pass());
  EXPECT_THROW(thread_.rethrow_failure(), std::runtime_error);
}

class OutputLeasePolicyTest : public testing::TestWithParam<std::pair<Duration, Duration>> {
 protected:
  using Policy = OutputLeasePolicy;

  bool record_step(Duration interval, Duration duration) {
    now_ += interval + duration;
    return policy_.record_step(now_ - duration, now_);
  }
  bool record_light_step() {
    return record_step(Policy::kMaxStepInterval, Policy::kMaxStepDuration);
  }
  bool record_other_step() { return record_step(GetParam().first, GetParam().second); }
  void start_lease() {
    ASSERT_FALSE(record_other_step());
    for (unsigned count = 1; count <= Policy::kRequiredStepCount; ++count) {
      ASSERT_EQ(record_light_step(), count == Policy::kRequiredStepCount);
    }
  }

  Policy policy_;
  MonotonicTime now_ = MonotonicTime{} + 1h;
};

TEST_P(OutputLeasePolicyTest, RequiresShortAndFrequentStepsInARow) {
  ASSERT_FALSE(record_other_step());
  for (unsigned count = 1; count < Policy::kRequiredStepCount; ++count) {
    ASSERT_FALSE(record_light_step());
  }
  start_lease();
}

TEST_P(OutputLeasePolicyTest, LeaseOutlastsAStallAndEndsAtTheTimeout) {
  start_lease();
  EXPECT_TRUE(record_step(20ms, 1ms));
  EXPECT_TRUE(record_light_step());
  for (const MonotonicTime deadline = now_ + Policy::kLightStepTimeout; now_ <= deadline;) {
    const bool has_lease = record_other_step();
    ASSERT_EQ(has_lease, now_ <= deadline);
  }
  start_lease();
}

// The interval and the duration of a step that is not light.
INSTANTIATE_TEST_SUITE_P(
    Steps, OutputLeasePolicyTest,
    testing::Values(std::pair(OutputLeasePolicy::kMaxStepInterval + 1ns, Duration{}),
                    std::pair(Duration{}, OutputLeasePolicy::kMaxStepDuration + 1ns)));

}  // namespace
}  // namespace slotlog::engine
