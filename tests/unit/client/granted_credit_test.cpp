#include "client/granted_credit.h"

#include <gtest/gtest.h>

namespace slotlog::client {
namespace {

using protocol::kMaxCredit;
using protocol::ReplicaId;

GrantedCredit make_granted_credit(const std::array<std::uint32_t, 3>& credits) {
  GrantedCredit granted;
  for (const ReplicaId replica : protocol::kReplicaIds) {
    granted.record_grant(replica, credits[get_value(replica)]);
  }
  return granted;
}

TEST(GrantedCreditTest, OneReplicaCannotThrottleASession) {
  EXPECT_TRUE(make_granted_credit({0, kMaxCredit, kMaxCredit}).permits_order(kMaxCredit - 1, {}));
}

TEST(GrantedCreditTest, OneReplicaCannotLiftTheLimit) {
  const GrantedCredit granted = make_granted_credit({1000, UINT32_MAX, 2000});
  EXPECT_TRUE(granted.permits_order(1999, {}));
  EXPECT_FALSE(granted.permits_order(2000, {}));
}

TEST(GrantedCreditTest, SessionWithNoOutstandingOrderIsNeverLimited) {
  EXPECT_TRUE(make_granted_credit({0, 0, 0}).permits_order(0, {}));
}

TEST(GrantedCreditTest, CreditGrowsWithTheRoundTrip) {
  const GrantedCredit granted = make_granted_credit({1000, 1000, 1000});
  EXPECT_TRUE(granted.permits_order(9999, 9 * protocol::kCreditLatency));
  EXPECT_FALSE(granted.permits_order(10001, 9 * protocol::kCreditLatency));
}

TEST(GrantedCreditTest, GrantEndsWithItsLink) {
  GrantedCredit granted = make_granted_credit({1000, 1000, kMaxCredit});
  granted.forget_grant(ReplicaId{0});
  EXPECT_TRUE(granted.permits_order(kMaxCredit - 1, {}));
}

}  // namespace
}  // namespace slotlog::client
