#include "client/session_reports.h"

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

TEST(SessionReportsTest, OneLiarDoesNotRaiseThePreviousOpenTime) {
  SessionReports reports;
  add_times(reports, 0, {1, 0, 5000});
  add_times(reports, 1, {1, 0, 900});
  EXPECT_EQ(reports.get_previous_open_time(), MonotonicTime(Duration(900)));
}

}  // namespace
}  // namespace slotlog::client
