#include "protocol/order_history.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/session_table.h"
#include "unit/protocol/test_orders.h"

namespace slotlog::protocol {
namespace {

constexpr SessionSlot kSlot = make_session_slot(FirmId{1}, 3);
constexpr SessionId kSession = make_session_id(kSlot, 1);

ByteVector draw_payload(std::minstd_rand& random, std::size_t max_size) {
  ByteVector payload(1 + random() % max_size);
  for (std::byte& value : payload) value = static_cast<std::byte>(random());
  return payload;
}

// The sizes rise, so the ring wraps at both of its capacities and grows while it holds payloads.
TEST(OrderHistoryTest, HasTheDigestOfEachOrderThatMayBeOutstanding) {
  std::minstd_rand random;
  OrderHistory history;
  std::vector<std::pair<Digest, std::size_t>> orders;
  for (const std::size_t max_size : {100, 400, 4096, 30}) {
    for (int count = 0; count < 900; ++count) {
      const ByteVector payload = draw_payload(random, max_size);
      const Order order{kSession, orders.size() + 1, EntryType::kOrder, payload};
      history.append_order(order, LogIndex{order.sequence + 7});
      orders.emplace_back(compute_order_digest(order), payload.size());
      if (count % 150 != 149) continue;
      const OrderHistory copy = history;
      std::size_t byte_count = 0;
      for (std::uint64_t sequence = orders.size(); sequence > 0; --sequence) {
        const auto& [digest, size] = orders[sequence - 1];
        byte_count += size;
        std::optional<Acknowledgment> expected;
        if (byte_count <= kSessionWindowBytes && orders.size() - sequence < kSessionWindow) {
          expected = Acknowledgment{kSession, sequence, digest, LogIndex{sequence + 7}};
        }
        ASSERT_EQ(copy.find_acknowledgment(kSession, sequence), expected) << sequence;
      }
    }
  }
}

TEST(OrderHistoryTest, TableBytesDependOnlyOnTheOrders) {
  std::minstd_rand random;
  SessionTable plain(2);
  plain.apply_entry(make_open(kSession), LogIndex{1});
  SessionTable restarted = plain;
  for (std::uint64_t sequence = 1; sequence < 2000; ++sequence) {
    const ByteVector payload = draw_payload(random, sequence % 700 < 600 ? 200 : 4096);
    const Order order{kSession, sequence, EntryType::kOrder, payload};
    const LogIndex index{sequence + 1};
    plain.apply_entry(order, index);
    if (random() % 3 == 0) {
      restarted.apply_digested_entry({kSession, sequence, compute_order_digest(order), index},
                                     order.type, payload.size());
    } else {
      restarted.apply_entry(order, index);
    }
    if (sequence % 97 != 0) continue;
    ASSERT_EQ(restarted.encode_table(), SessionTable(plain).encode_table()) << sequence;
    if (sequence % 2 == 0)
      restarted = SessionTable::decode_table(restarted.encode_table(), 2).value();
  }
  plain.apply_entry(make_close(kSession, 2000), LogIndex{2001});
  restarted.apply_entry(make_close(kSession, 2000), LogIndex{2001});
  EXPECT_EQ(restarted.encode_table(), plain.encode_table());
}

}  // namespace
}  // namespace slotlog::protocol
