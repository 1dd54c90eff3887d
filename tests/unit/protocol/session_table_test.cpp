#include "protocol/session_table.h"

#include <gtest/gtest.h>

#include "unit/protocol/test_orders.h"

namespace slotlog::protocol {
namespace {

constexpr std::uint32_t kFirmCount = 2;
constexpr SessionSlot kSlot = make_session_slot(FirmId{1}, 3);
constexpr SessionId kFirst = make_session_id(kSlot, 1);
constexpr SessionId kSecond = make_session_id(kSlot, 2);

void commit_order(SessionTable& table, const Order& order) {
  const ByteVector bytes = make_batch_record(table.get_tip(), 0, {&order, 1});
  ByteSpan input = bytes;
  table.apply_batch(*read_batch_record(input));
}

SessionTable make_table(std::uint64_t order_count) {
  SessionTable table(kFirmCount);
  commit_order(table, make_open(kFirst));
  for (std::uint64_t sequence = 1; sequence <= order_count; ++sequence) {
    commit_order(table, make_order(kFirst, sequence));
  }
  return table;
}

TEST(SessionTableTest, KeepsExactlyTheLastWindowOfAcknowledgments) {
  const std::uint64_t order_count = kSessionWindow + 10;
  const SessionTable table = make_table(order_count);
  for (std::uint64_t sequence = 1; sequence <= order_count + 1; ++sequence) {
    const auto found = table.find_acknowledgment(kFirst, sequence);
    ASSERT_EQ(found.has_value(), sequence > 10 && sequence <= order_count) << sequence;
    if (found.has_value()) {
      EXPECT_EQ(found->index, LogIndex{sequence + 1});
    }
  }
}

TEST(SessionTableTest, ClosedGenerationNeverReopens) {
  SessionTable table = make_table(2);
  commit_order(table, make_close(kFirst, 3));
  const SessionCursor& cursor = table.get_cursor(kSlot);
  EXPECT_FALSE(cursor.is_next(kFirst, 0));
  EXPECT_FALSE(cursor.is_next(kFirst, 4));
  EXPECT_TRUE(cursor.is_resolved(kFirst, 4));
  EXPECT_TRUE(cursor.is_next(kSecond, 0));
  EXPECT_FALSE(cursor.is_next(kSecond, 1));
}

TEST(SessionTableTest, HistoryOutlivesItsGeneration) {
  SessionTable table = make_table(2);
  commit_order(table, make_open(kSecond));
  commit_order(table, make_order(kSecond, 1));
  ASSERT_TRUE(table.find_acknowledgment(kFirst, 2));
  EXPECT_EQ(table.find_acknowledgment(kFirst, 2)->index, LogIndex{3});
  EXPECT_EQ(table.encode_history(kSlot).size(), 3 * get_encoded_size(Acknowledgment{}));
}

TEST(SessionTableTest, CommitCountContinuesInTheNextGeneration) {
  SessionTable table = make_table(2);
  EXPECT_EQ(table.get_commit_count(kSlot), 3U);
  commit_order(table, make_open(kSecond));
  commit_order(table, make_order(kSecond, 1));
  EXPECT_EQ(table.get_commit_count(kSlot), 5U);
}

TEST(SessionTableTest, DecodedTableContinuesLikeTheOriginal) {
  SessionTable original = make_table(kSessionWindow + 3);
  std::optional<SessionTable> decoded =
      SessionTable::decode_table(original.encode_table(), kFirmCount);
  ASSERT_TRUE(decoded);
  commit_order(original, make_order(kFirst, kSessionWindow + 4));
  commit_order(*decoded, make_order(kFirst, kSessionWindow + 4));
  EXPECT_EQ(decoded->encode_table(), original.encode_table());
  EXPECT_FALSE(SessionTable::decode_table(original.encode_table(), 1));
}

// Commits orders until the log has `interval_count` intervals. Returns the number of complete
// intervals at each checkpoint.
std::vector<std::uint64_t> list_checkpoints(SessionTable& table, std::uint64_t interval_count) {
  constexpr std::uint64_t kIntervalBytes = 1000;
  std::vector<std::uint64_t> checkpoints;
  while (table.get_log_size() / kIntervalBytes < interval_count) {
    const std::uint64_t log_size = table.get_log_size();
    commit_order(table, make_order(kFirst, table.get_cursor(kSlot).next_sequence));
    if (table.is_checkpoint_due(log_size, kIntervalBytes)) {
      checkpoints.push_back(table.get_log_size() / kIntervalBytes);
    }
  }
  return checkpoints;
}

TEST(SessionTableTest, CheckpointIntervalGrowsWithTheHistories) {
  SessionTable small_table = make_table(0);
  EXPECT_EQ(list_checkpoints(small_table, 5), (std::vector<std::uint64_t>{1, 2, 3, 4, 5}));

  // Their histories have 137 MiB.
  constexpr std::uint32_t kSlotCount = 10'000;
  SessionTable table(kSlotCount / kSessionsPerFirm);
  commit_order(table, make_open(kFirst));
  for (std::uint32_t index = get_value(kSlot) + 1; index < kSlotCount; ++index) {
    const SessionId session = make_session_id(SessionSlot{index}, 1);
    for (std::uint64_t sequence = 1; sequence <= kSessionWindow; ++sequence) {
      table.apply_digested_entry({session, sequence, {}, LogIndex{1}}, EntryType::kOrder, 0);
    }
  }
  EXPECT_EQ(list_checkpoints(table, 17), (std::vector<std::uint64_t>{1, 2, 4, 8, 12, 16}));
}

void commit_command(SessionTable& table, const AdminCommand& command) {
  const std::uint64_t number = table.get_registry().get_command_count() + 1;
  ByteVector payload;
  append_value(payload, SignedCommand{.number = number, .command = command});
  commit_order(table,
               {kCommandSession, make_event_sequence(number), EntryType::kAdministration, payload});
}

TEST(SessionTableTest, OnlyASessionThatNamedItsDayExpiresAlsoInADecodedTable) {
  SessionTable table = make_table(1);
  commit_command(table, {AdminAction::kCloseDay});
  EXPECT_FALSE(table.is_expired(kSlot));
  commit_order(table,
               {kSecond, 0, EntryType::kDaySessionOpen, get_test_payload(sizeof(DayOpenPayload))});
  EXPECT_FALSE(table.is_expired(kSlot));
  SessionTable decoded = SessionTable::decode_table(table.encode_table(), kFirmCount).value();
  commit_command(decoded, {AdminAction::kCloseDay});
  EXPECT_TRUE(decoded.is_expired(kSlot));
}

TEST(SessionTableTest, DisconnectTakesNoSequenceAndOccursOncePerEntry) {
  SessionTable table = make_table(2);
  commit_order(table, {kFirst, make_event_sequence(3), EntryType::kSessionDisconnect});
  const SessionCursor& cursor = table.get_cursor(kSlot);
  EXPECT_EQ(table.get_disconnect_index(kSlot), LogIndex{4});
  EXPECT_FALSE(cursor.is_next(kFirst, make_event_sequence(3)));
  EXPECT_TRUE(cursor.is_next(kFirst, 3));
  commit_order(table, make_order(kFirst, 3));
  EXPECT_TRUE(cursor.is_next(kFirst, make_event_sequence(4)));
  commit_order(table, make_open(kSecond));
  EXPECT_EQ(table.get_disconnect_index(kSlot), LogIndex{});
}

TEST(SessionTableTest, DecodedTableKeepsItsEvents) {
  using enum AdminAction;
  const crypto::PublicKey key{std::byte{7}};
  SessionTable original = make_table(2);
  commit_order(original, {kFirst, make_event_sequence(3), EntryType::kSessionDisconnect});
  for (const AdminCommand& command :
       std::initializer_list<AdminCommand>{{kAddFirm, 9, 50, key},
                                           {kSuspendFirm, 1},
                                           {kRotateOperatorKey, 0, 0, key},
                                           {kRetireReplicaKey, 2, 0, key}}) {
    commit_command(original, command);
  }
  const auto decoded = SessionTable::decode_table(original.encode_table(), kFirmCount + 5);
  ASSERT_TRUE(decoded);
  EXPECT_EQ(decoded->encode_table(), original.encode_table());
  EXPECT_EQ(decoded->get_registry(), original.get_registry());
  EXPECT_EQ(decoded->get_registry().get_firm(FirmId{1}),
            (FirmRecord{FirmStatus::kSuspended, 0, LogIndex{6}}));
  EXPECT_TRUE(decoded->get_cursor(kSlot).is_disconnected);
  EXPECT_TRUE(decoded->get_cursor({}).is_next(kCommandSession, make_event_sequence(5)));
  EXPECT_FALSE(decoded->get_cursor({}).is_next(kCommandSession, make_event_sequence(4)));
}

TEST(SessionTableTest, DecodedTableKeepsTheDayAndCountsTicks) {
  SessionTable original = make_table(2);
  commit_command(original, {AdminAction::kHalt});
  commit_command(original, {AdminAction::kCloseDay});
  commit_command(original, {AdminAction::kBeginHalt});
  commit_order(original, {kCommandSession, make_event_sequence(4), EntryType::kTick});
  const auto decoded = SessionTable::decode_table(original.encode_table(), kFirmCount);
  ASSERT_TRUE(decoded);
  EXPECT_EQ(decoded->get_registry().get_day(),
            (TradingDay{2, LogIndex{5}, TradingState::kHalted, LogIndex{4}}));
  EXPECT_EQ(decoded->get_registry().get_command_count(), 3U);
  EXPECT_TRUE(decoded->get_cursor({}).is_next(kCommandSession, make_event_sequence(5)));
}

}  // namespace
}  // namespace slotlog::protocol
