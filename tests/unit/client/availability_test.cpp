#include "client/availability.h"

#include <gtest/gtest.h>

#include <array>
#include <optional>

namespace slotlog::client {
namespace {

using namespace std::chrono_literals;
using protocol::Liveness;
using protocol::ReplicaId;

constexpr MonotonicTime kStart{1h};
constexpr Duration kGracePeriod = 80ms;
constexpr Duration kNever = Duration::max();
constexpr Liveness kLive{.is_live = true};
constexpr Liveness kChangingView{.is_changing_view = true};
constexpr Liveness kRecovering{.is_recovering = true};
constexpr Liveness kOutage{};
constexpr std::nullopt_t kSilent = std::nullopt;

Availability make_available(Duration grace_period = kGracePeriod) {
  Availability availability(grace_period);
  availability.omit_own_pause(kStart);
  for (const ReplicaId replica : protocol::kReplicaIds) {
    availability.record_live_report(replica, kStart);
  }
  return availability;
}

// After kStart, each replica repeats its report every 20 ms.
Duration measure_time_to_refusal(const std::array<std::optional<Liveness>, 3>& reports,
                                 Availability availability = make_available()) {
  for (Duration elapsed = 1ms; elapsed < 10s; elapsed += 1ms) {
    for (const ReplicaId replica : protocol::kReplicaIds) {
      const std::optional<Liveness>& report = reports[get_value(replica)];
      if (report && elapsed % 20ms == 0ms) {
        availability.record_report(replica, *report, kStart + elapsed);
      }
    }
    if (!availability.is_available(kStart + elapsed)) return elapsed;
  }
  return kNever;
}

TEST(AvailabilityTest, NeedsLiveReportsOfTwoReplicas) {
  Availability availability(kGracePeriod);
  availability.record_live_report(ReplicaId{0}, kStart);
  availability.record_report(ReplicaId{1}, kChangingView, kStart);
  EXPECT_FALSE(availability.is_available(kStart));
  availability.record_live_report(ReplicaId{2}, kStart + 70ms);
  EXPECT_TRUE(availability.is_available(kStart + 70ms));
  EXPECT_EQ(measure_time_to_refusal({kLive, kLive, kOutage}), kNever);
}

TEST(AvailabilityTest, ReportWithAnEarlierTimeShortensNothing) {
  Availability availability(kGracePeriod);
  availability.record_live_report(ReplicaId{0}, kStart + 2s);
  availability.record_live_report(ReplicaId{0}, kStart);
  availability.record_closed_link(ReplicaId{0});
  EXPECT_TRUE(availability.is_live(ReplicaId{0}, kStart + 2s));
}

TEST(AvailabilityTest, SilenceAndViewChangesAreRefusedOnlyAfterTheTimeout) {
  EXPECT_EQ(measure_time_to_refusal({kSilent, kSilent, kSilent}), 1s);
  EXPECT_EQ(measure_time_to_refusal({kLive, kSilent, kSilent}), 1s);
  EXPECT_EQ(measure_time_to_refusal({kChangingView, kChangingView, kSilent}), 1s);
  EXPECT_EQ(measure_time_to_refusal({kChangingView, kChangingView, kSilent}, make_available(5s)),
            5s);
}

TEST(AvailabilityTest, OneFailedReplicaDoesNotShortenTheTimeoutOfSlowOnes) {
  EXPECT_EQ(measure_time_to_refusal({kOutage, kLive, kSilent}), 1s);
  EXPECT_EQ(measure_time_to_refusal({kOutage, kChangingView, kSilent}), 1s);
  EXPECT_EQ(measure_time_to_refusal({kRecovering, kSilent, kSilent}), 1s);
}

TEST(AvailabilityTest, EvidenceAgainstTwoReplicasRefusesAfterTheGracePeriod) {
  EXPECT_EQ(measure_time_to_refusal({kOutage, kSilent, kSilent}), kGracePeriod);
  EXPECT_EQ(measure_time_to_refusal({kOutage, kRecovering, kLive}), kGracePeriod);

  Availability availability = make_available();
  availability.record_closed_link(ReplicaId{0});
  EXPECT_EQ(measure_time_to_refusal({kSilent, kOutage, kLive}, availability), kGracePeriod);
  availability.record_closed_link(ReplicaId{1});
  EXPECT_EQ(measure_time_to_refusal({kSilent, kSilent, kLive}, availability), kGracePeriod);
}

constexpr Liveness kLiveWithLongInterval{.is_live = true, .extra_interval_ms = 180};

Availability make_available_with_long_interval() {
  Availability availability = make_available();
  for (const ReplicaId replica : protocol::kReplicaIds) {
    availability.record_report(replica, kLiveWithLongInterval, kStart);
  }
  return availability;
}

TEST(AvailabilityTest, OutageReportsOfOneReplicaCauseNoRefusalWithinAnAnnouncedInterval) {
  Availability availability = make_available_with_long_interval();
  for (Duration elapsed = 20ms; elapsed < 2s; elapsed += 20ms) {
    availability.record_report(ReplicaId{0}, kOutage, kStart + elapsed);
    ASSERT_TRUE(availability.is_available(kStart + elapsed)) << elapsed.count();
    if (elapsed % 200ms != 0ms) continue;
    availability.record_report(ReplicaId{1}, kLiveWithLongInterval, kStart + elapsed);
    availability.record_report(ReplicaId{2}, kLiveWithLongInterval, kStart + elapsed);
  }
}

TEST(AvailabilityTest, AnnouncedIntervalExcusesOnlySilence) {
  Availability availability = make_available_with_long_interval();
  EXPECT_EQ(measure_time_to_refusal({kOutage, kSilent, kSilent}, availability), 260ms);
  EXPECT_EQ(measure_time_to_refusal({kOutage, kRecovering, kLive}, availability), 100ms);
  availability.record_closed_link(ReplicaId{0});
  availability.record_closed_link(ReplicaId{1});
  EXPECT_EQ(measure_time_to_refusal({kSilent, kSilent, kLive}, availability), kGracePeriod);
}

TEST(AvailabilityTest, SingleOutageReportsAreNoEvidence) {
  Availability availability = make_available();
  availability.record_report(ReplicaId{0}, kOutage, kStart + 200ms);
  availability.record_report(ReplicaId{1}, kOutage, kStart + 300ms);
  EXPECT_TRUE(availability.is_available(kStart + 400ms));
  availability.record_report(ReplicaId{0}, kOutage, kStart + 400ms);
  EXPECT_FALSE(availability.is_available(kStart + 400ms));
}

TEST(AvailabilityTest, OmitsOwnPausesUnlessTheLinkHasClosed) {
  Availability availability = make_available();
  availability.record_closed_link(ReplicaId{0});
  availability.omit_own_pause(kStart + 5s);
  EXPECT_FALSE(availability.is_live(ReplicaId{0}, kStart + 5s));
  EXPECT_TRUE(availability.is_available(kStart + 5s + 991ms));
  EXPECT_FALSE(availability.is_available(kStart + 5s + 992ms));
}

TEST(AvailabilityTest, ClientThatPollsRarelyStillRefuses) {
  Availability availability = make_available();
  for (int count = 1; count < 20; ++count) {
    const MonotonicTime now = kStart + count * 1s;
    availability.omit_own_pause(now);
    availability.record_report(ReplicaId{0}, kOutage, now);
    EXPECT_EQ(availability.is_available(now), count < 10);
  }
}

}  // namespace
}  // namespace slotlog::client
