#include "protocol/codec.h"

#include <gtest/gtest.h>

#include "base/hex.h"
#include "protocol/peer_messages.h"
#include "unit/protocol/test_orders.h"

namespace slotlog::protocol {
namespace {

constexpr SessionId kSession = make_session_id(SessionSlot{3}, 2);

template <class Variant, class Message>
ByteVector encode_copy(const Message& message) {
  ByteVector buffer;
  encode_message<Variant>(message, buffer);
  return buffer;
}

TEST(CodecTest, OrderHasTheDocumentedWireBytes) {
  const Order order{kSession, 5, EntryType::kOrder, get_test_payload(2)};
  EXPECT_EQ(encode_hex(encode_copy<ClientRequest>(order)),
            "00"
            "0200000000030000"
            "0500000000000000"
            "00"
            "02000000"
            "0007");
  EXPECT_EQ(get_encoded_size(Order{}), kOrderHeaderSize);
  EXPECT_EQ(get_encoded_size(OrderDescriptor{}), kOrderDescriptorSize);
}

TEST(CodecTest, RefusesEveryTruncationAndTrailingBytes) {
  ByteVector bytes = encode_copy<PeerMessage>(ViewState{View{7}});
  ASSERT_TRUE(decode_message<PeerMessage>(bytes));
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode_message<PeerMessage>(ByteSpan(bytes).first(size))) << size;
  }
  bytes.push_back({});
  EXPECT_FALSE(decode_message<PeerMessage>(bytes));
}

TEST(CodecTest, RefusesOutOfRangeFields) {
  EXPECT_FALSE(decode_message<PeerMessage>(ByteVector{std::byte{0xFF}}));
  EXPECT_FALSE(
      decode_message<PeerMessage>(encode_copy<PeerMessage>(ViewRequest{View{1}, ReplicaId{3}})));
  EXPECT_FALSE(decode_message<PeerMessage>(
      encode_copy<PeerMessage>(Echo{View{1}, true, get_test_payload(kOrderDescriptorSize + 1)})));
  ByteVector liveness = encode_copy<ClientResponse>(Liveness{});
  liveness[1] = std::byte{2};
  EXPECT_FALSE(decode_message<ClientResponse>(liveness));
}

TEST(CodecTest, BoundsThePayloadSize) {
  for (const auto& [size, is_accepted] :
       {std::pair{0, false}, {1, true}, {4096, true}, {4097, false}}) {
    const Order order{kSession, 1, EntryType::kOrder, get_test_payload(size)};
    EXPECT_EQ(decode_message<ClientRequest>(encode_copy<ClientRequest>(order)).has_value(),
              is_accepted)
        << size;
  }
}

TEST(CodecTest, SignedOrdersMustBeConsecutiveInOneSession) {
  const auto is_accepted = [](const Order& second, std::uint32_t order_count) {
    ByteVector orders;
    append_value(orders, make_order(kSession, 4));
    append_value(orders, second);
    return is_valid(SignedOrders{kSession, 4, order_count, orders});
  };
  EXPECT_TRUE(is_accepted(make_order(kSession, 5), 2));
  EXPECT_FALSE(is_accepted(make_order(kSession, 5), 3));
  EXPECT_FALSE(is_accepted(make_order(kSession, 6), 2));
  EXPECT_FALSE(is_accepted(make_order(make_session_id(SessionSlot{4}, 2), 5), 2));
}

}  // namespace
}  // namespace slotlog::protocol
