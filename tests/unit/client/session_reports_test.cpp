#include "client/session_reports.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace slotlog::client {
namespace {

using namespace protocol;

constexpr SessionId kSession = make_session_id(SessionSlot{3}, 2);
constexpr MonotonicTime kRequestTime{Duration(1000)};

void add_times(SessionReports& reports, std::uint8_t replica, const SessionTimes& times,
               SessionId session = kSession) {
  reports.add_report(ReplicaId{replica}, {.session = session, .query_result = {{.times = times}}},
                     kSession);
}

TEST(SessionReportsTest, OneLiarDoesNotChooseThePastDay) {
  for (const SessionTimes false_times : {SessionTimes{5, 0}, SessionTimes{9, UINT64_MAX}}) {
    SessionReports reports;
    add_times(reports, 0, false_times);
    add_times(reports, 1, {5, 1100});
    EXPECT_EQ(reports.find_day_number(kRequestTime), std::nullopt);
    add_times(reports, 2, {5, 1200});
    EXPECT_EQ(reports.find_day_number(kRequestTime), 4);
    EXPECT_EQ(reports.find_day_number(kRequestTime + Duration(200)), 5);
  }
}

TEST(SessionReportsTest, TimesCountOnlyFromReplicasThatHaveCommittedTheOpen) {
  SessionReports reports;
  add_times(reports, 0, {1});
  add_times(reports, 1, {1}, make_session_id(SessionSlot{3}, 1));
  EXPECT_EQ(reports.find_day_number(kRequestTime), std::nullopt);
  add_times(reports, 1, {1});
  // The answer to a heartbeat has no times.
  add_times(reports, 1, {});
  EXPECT_EQ(reports.find_day_number(kRequestTime), 1);
}

// Replica 0 has committed the close before the request, and replica 1 after it.
std::optional<std::uint32_t> find_day_with_lagging_replica(const SessionTimes& false_times) {
  SessionReports reports;
  add_times(reports, 0, {5, 900});
  add_times(reports, 1, {5, 1100});
  add_times(reports, 2, false_times);
  return reports.find_day_number(kRequestTime);
}

TEST(SessionReportsTest, LiarCannotChooseADayThatNoCorrectReplicaReports) {
  EXPECT_EQ(find_day_with_lagging_replica({3, 0}), std::nullopt);
  EXPECT_EQ(find_day_with_lagging_replica({6, 0}), std::nullopt);
}

// Expected to fail: the reports equal those of an earlier request with replica 0 as the liar.
TEST(SessionReportsTest, LiarAndLaggingReplicaDoNotChooseTheClosedDay) {
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(find_day_with_lagging_replica({5, 1100}), 4), "");
}

}  // namespace
}  // namespace slotlog::client
