#include "market_data/message_history.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "market_data/request_limiter.h"

namespace slotlog::market_data {
namespace {

constexpr SessionName kFirstDay{'d', 'a', 'y', '1'};
constexpr SessionName kSecondDay{'d', 'a', 'y', '2'};

// 0 without a packet.
std::uint16_t count_messages(const MessageHistory& history, const Header& request) {
  return history.find_packet(request).value_or(Packet{}).header.message_count;
}

TEST(MessageHistoryTest, APacketHasTheRequestedMessagesThatFit) {
  MessageHistory history(kMebibyte, sizeof(Header) + 10);
  history.start_session(kFirstDay, 5);
  for (const std::string_view text : {"abc", "def", "g", "longer than a packet", "h"}) {
    history.append_message(std::as_bytes(std::span(text)));
  }
  const Packet packet = history.find_packet({kFirstDay, 5, 100}).value();
  EXPECT_EQ(packet.header.sequence, 5U);
  EXPECT_TRUE(are_equal_bytes(packet.blocks,
                              std::as_bytes(std::span(std::string_view("\0\3abc\0\3def", 10)))));
  EXPECT_EQ(count_messages(history, {kFirstDay, 5, 1}), 1);
  EXPECT_EQ(count_messages(history, {kFirstDay, 7, 100}), 1);
  EXPECT_EQ(count_messages(history, {kFirstDay, 8, 100}), 1);
  EXPECT_EQ(count_messages(history, {kFirstDay, 9, kEndOfSession}), 1);
  for (const Header& request :
       {Header{kFirstDay, 4, 9}, Header{kFirstDay, 10, 9}, Header{kFirstDay, 0, 9},
        Header{kFirstDay, UINT64_MAX, 9}, Header{kFirstDay, 5, 0}, Header{kSecondDay, 5, 9}}) {
    EXPECT_FALSE(history.find_packet(request));
  }
}

TEST(MessageHistoryTest, TrimsTheOldestMessagesAcrossSessions) {
  MessageHistory history(kMebibyte, 1452);
  const auto append_messages = [&](int count) {
    for (; count > 0; --count) {
      history.append_message(ByteVector(1000));
      history.trim_messages();
    }
  };
  history.start_session(kFirstDay);
  append_messages(2000);
  history.start_session(kSecondDay);
  append_messages(10);
  EXPECT_FALSE(history.find_packet({kFirstDay, 900, 1}));
  for (std::uint64_t sequence = 1500; sequence <= 2000; ++sequence) {
    ASSERT_TRUE(history.find_packet({kFirstDay, sequence, 1}));
  }
  append_messages(2000);
  EXPECT_FALSE(history.find_packet({kFirstDay, 2000, 1}));
  EXPECT_EQ(history.get_end().sequence, 2011U);
}

TEST(MessageHistoryTest, KeepsTheUnsentMessagesBeyondItsSize) {
  MessageHistory history(kMebibyte, 1452);
  history.start_session(kFirstDay);
  for (int count = 0; count < 5000; ++count) history.append_message(ByteVector(1000));
  history.trim_messages(3000);
  EXPECT_FALSE(history.find_packet({kFirstDay, 1500, 1}));
  EXPECT_TRUE(history.find_packet({kFirstDay, 2001, 1}));
}

TEST(RequestLimiterTest, BoundsEachAddressAndAllTogether) {
  RequestLimiter limiter(1000);
  const MonotonicTime now = MonotonicTime::clock::now();
  const auto count_answers = [&](std::uint32_t address, MonotonicTime time) {
    int count = 0;
    while (limiter.try_charge(std::as_bytes(std::span(&address, 1)), time)) ++count;
    return count;
  };
  EXPECT_EQ(count_answers(0, now), 100);
  int total_count = 100;
  for (std::uint32_t address = 1; address < 100; ++address)
    total_count += count_answers(address, now);
  EXPECT_EQ(total_count, 1000);
  // Another address may share its bucket, which was empty at `now` in any case.
  EXPECT_EQ(count_answers(0, now + std::chrono::milliseconds(50)), 50);
}

}  // namespace
}  // namespace slotlog::market_data
