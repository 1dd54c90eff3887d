#include "link/handshake/peer_quota.h"

#include <gtest/gtest.h>

#include "base/units.h"

namespace slotlog::link {
namespace {

constexpr std::size_t kRingBytes = kMebibyte - PeerQuota::kBytesPerLink;

class PeerQuotaTest : public testing::Test {
 protected:
  bool reserve_link(const PeerIdentity& peer, std::size_t ring_bytes = kRingBytes) {
    return reservations_.emplace_back(quota_->reserve_link(peer, {}, ring_bytes)) != nullptr;
  }

  std::shared_ptr<PeerQuota> quota_ =
      std::make_shared<PeerQuota>(PeerQuota::Usage{SIZE_MAX, SIZE_MAX}, 8 * kMebibyte);
  std::vector<std::shared_ptr<void>> reservations_;
};

TEST_F(PeerQuotaTest, TotalBindsOnlyFirmsUntilALinkIsDestroyed) {
  for (std::uint32_t firm = 0; firm < 8; ++firm) EXPECT_TRUE(reserve_link({Role::kFirm, firm}));
  EXPECT_FALSE(reserve_link({Role::kFirm, 8}));
  EXPECT_TRUE(reserve_link({Role::kReplica, 0}));
  EXPECT_TRUE(reserve_link({Role::kOperator, 0}));
  reservations_.front().reset();
  EXPECT_TRUE(reserve_link({Role::kFirm, 8}));
}

TEST_F(PeerQuotaTest, LargeAndFurtherLinksLeaveHalfForOtherFirms) {
  EXPECT_TRUE(reserve_link({Role::kFirm, 0}, kRingBytes + 2 * kMebibyte));
  EXPECT_FALSE(reserve_link({Role::kFirm, 1}, kRingBytes + 2 * kMebibyte));
  EXPECT_TRUE(reserve_link({Role::kFirm, 0}));
  EXPECT_FALSE(reserve_link({Role::kFirm, 0}));
  for (std::uint32_t firm = 1; firm <= 4; ++firm) EXPECT_TRUE(reserve_link({Role::kFirm, firm}));
  reservations_.clear();
  EXPECT_TRUE(reserve_link({Role::kFirm, 1}, kRingBytes + 2 * kMebibyte));
}

TEST(PeerQuota, RetiredKeyDoesNotUseTheQuotaOfItsSuccessor) {
  const auto quota = std::make_shared<PeerQuota>(PeerQuota::Usage{1, SIZE_MAX}, SIZE_MAX);
  const PeerIdentity firm{Role::kFirm, 0};
  const auto reservation = quota->reserve_link(firm, {}, kRingBytes);
  EXPECT_EQ(quota->reserve_link(firm, {}, kRingBytes), nullptr);
  EXPECT_NE(quota->reserve_link(firm, {std::byte{1}}, kRingBytes), nullptr);
}

}  // namespace
}  // namespace slotlog::link
