#include "client/session_reports.h"

#include <gtest/gtest.h>

namespace slotlog::client {
namespace {

using namespace protocol;

constexpr SessionId kSession = make_session_id(SessionSlot{3}, 2);

void add_day(SessionReports& reports, std::uint8_t replica, std::uint32_t day_number) {
  reports.add_report(ReplicaId{replica}, {.session = kSession, .day_number = day_number}, kSession);
}

TEST(SessionReportsTest, OneLiarEndsNoDay) {
  SessionReports reports;
  add_day(reports, 0, 9);
  EXPECT_EQ(reports.get_day_number(), 0U);
  add_day(reports, 1, 4);
  EXPECT_EQ(reports.get_day_number(), 4U);
  add_day(reports, 2, 5);
  EXPECT_EQ(reports.get_day_number(), 5U);
}

TEST(SessionReportsTest, ReplacedLiarEndsNoDayWithTheNextLiar) {
  SessionReports reports;
  add_day(reports, 0, 9);
  reports.forget_replica(ReplicaId{0});
  add_day(reports, 1, 9);
  add_day(reports, 2, 4);
  EXPECT_EQ(reports.get_day_number(), 4U);
}

}  // namespace
}  // namespace slotlog::client
