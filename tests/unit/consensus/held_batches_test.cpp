#include "consensus/orders/held_batches.h"

#include <gtest/gtest.h>

namespace slotlog::consensus {
namespace {

using namespace protocol;

constexpr SessionId kFirst = make_session_id(make_session_slot(FirmId{0}, 0), 1);
constexpr SessionId kSecond = make_session_id(make_session_slot(FirmId{1}, 0), 1);

class HeldBatchesTest : public testing::Test {
 protected:
  using Key = std::pair<SessionId, std::uint64_t>;

  HeldBatchesTest() {
    for (const SessionId session : {kFirst, kSecond}) {
      table_.apply_digested_entry({.session = session}, EntryType::kSessionOpen, 0);
    }
  }

  bool hold_batch(const std::vector<Key>& keys, std::size_t payload_size = 1,
                  std::uint32_t link_index = 0) {
    const ByteVector payload(payload_size);
    ByteVector orders;
    for (const auto& [session, sequence] : keys)
      append_value(orders, Order{session, sequence, EntryType::kOrder, payload});
    return batches_.hold_batch(
               {{1, link_index, static_cast<std::uint32_t>(keys.size())}, {1, orders}}, table_) !=
           nullptr;
  }

  SessionTable table_{2};
  PendingOrders pending_{2};
  HeldBatches batches_{pending_, 2, 1};
};

TEST_F(HeldBatchesTest, RefusedBatchLeavesNoOrderCounted) {
  for (const Key& bad : {Key{kSecond, 0}, Key{kSecond, 1 + PendingOrders::kWindow}, Key{kFirst, 1},
                         Key{make_session_id(get_slot(kSecond), 2), 1}}) {
    EXPECT_FALSE(hold_batch({{kFirst, 1}, bad})) << bad.second;
    EXPECT_TRUE(batches_.is_empty());
    EXPECT_FALSE(batches_.find_occupied_slot(0));
  }
  EXPECT_TRUE(hold_batch({{kFirst, 1}, {kSecond, PendingOrders::kWindow}}));
}

TEST_F(HeldBatchesTest, EntryIsHeldOnlyOnce) {
  const std::array<std::byte, 1> payload{};
  const Order single{kSecond, 1, EntryType::kOrder, payload};
  pending_.hold_order(single, compute_order_digest(single), /*is_signed=*/true);
  EXPECT_FALSE(hold_batch({{kSecond, 1}}));
  EXPECT_TRUE(hold_batch({{kFirst, 1}, {kFirst, 2}}));
  EXPECT_FALSE(hold_batch({{kFirst, 2}}));
  EXPECT_FALSE(hold_batch({{kFirst, 3}}, 1, /*link_index=*/1));
  EXPECT_TRUE(hold_batch({{kFirst, 3}}));
}

TEST_F(HeldBatchesTest, SessionHoldsNoMoreBytesThanItsQuota) {
  std::uint64_t count = 0;
  while (count < PendingOrders::kWindow && hold_batch({{kFirst, count + 1}}, kMaxPayloadSize))
    ++count;
  EXPECT_EQ(count * kMaxPayloadSize, PendingOrders::kMaxUnsignedBytes);
  EXPECT_TRUE(hold_batch({{kSecond, 1}}, kMaxPayloadSize));
}

}  // namespace
}  // namespace slotlog::consensus
