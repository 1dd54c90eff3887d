#include <gmock/gmock.h>

#include "unit/exchange/test_exchange.h"

namespace exchange {
namespace {

using namespace std::string_view_literals;
using slotlog::EntryKind;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint64_t kSecond = 1'000'000'000;

slotlog::ByteVector to_bytes(std::string_view text) {
  const slotlog::ByteSpan bytes = std::as_bytes(std::span(text));
  return {bytes.begin(), bytes.end()};
}

TEST(ExchangeTest, UsesTheByteLayoutsOfOuch42) {
  TestExchange test;
  test.index = 6;
  test.timestamp_ns = 3 * 86'400 * kSecond + 0x0102;
  const auto apply_bytes = [&](std::string_view text) {
    test.apply_entry({.payload = std::as_bytes(std::span(text))});
    return test.messages;
  };
  // clang-format off
  const auto time = "\0\0\0\0\0\0\x01\x02"sv;
  const auto buy_terms = "FIRST         " "B" "\0\0\x01\0" "ACME    " "\0\x0f\x42\x40" "\0\x01\x86\x9f" "FIRM" "Y"sv;
  const auto conditions = "P" "N" "\0\0\0\0" "N"sv;
  EXPECT_THAT(apply_bytes(fmt::format("O{}{}R", buy_terms, conditions)),
              ElementsAre(to_bytes(fmt::format("A{}{}{}{}L ", time, buy_terms, "\0\0\0\0\0\0\0\x07"sv, conditions))));

  // Without the optional customer type.
  const auto sell_terms = "SECOND        " "T" "\0\0\0\x10" "ACME    " "\0\0\0\x01" "\0\0\0\0" "FIRM" "A"sv;
  EXPECT_EQ(apply_bytes(fmt::format("O{}{}", sell_terms, conditions)).at(1),
            to_bytes(fmt::format("E{}{}", time, "FIRST         " "\0\0\0\x10" "\0\x0f\x42\x40" "A" "\0\0\0\0\0\0\0\x01"sv)));
  EXPECT_THAT(apply_bytes("X" "FIRST         " "\0\0\0\0"sv),
              ElementsAre(to_bytes(fmt::format("C{}{}", time, "FIRST         " "\0\0\0\xf0" "U"sv))));
  // clang-format on
  test.apply_order({}, make_enter("THIRD", 'B', 1, 0));
  EXPECT_THAT(test.messages, ElementsAre(to_bytes(fmt::format("J{}THIRD         X", time))));
}

TEST(ExchangeTest, MatchesByPriceThenTimeAtTheRestingPrice) {
  TestExchange test;
  test.apply_order({1}, make_enter("A", 'S', 10, 102));
  test.apply_order({2}, make_enter("B", 'S', 10, 101));
  test.apply_order({3}, make_enter("C", 'S', 10, 101));
  test.apply_order({4}, make_enter("D", 'S', 10, 103));
  EXPECT_THAT(test.apply_order({5}, make_enter("E", 'B', 35, 102, ouch::kImmediateOrCancel)),
              ElementsAre("5 accepted E", "2 executed B 10@101 A", "5 executed E 10@101 R",
                          "3 executed C 10@101 A", "5 executed E 10@101 R", "1 executed A 10@102 A",
                          "5 executed E 10@102 R", "5 canceled E 5 I"));
}

TEST(ExchangeTest, CancelSetsTheNewSizeAndKeepsThePriority) {
  TestExchange test;
  test.apply_order({1}, make_enter("A", 'B', 100, 50));
  test.apply_order({1}, make_enter("B", 'B', 100, 50));
  test.apply_order({2}, make_enter("C", 'S', 30, 50));
  EXPECT_THAT(test.apply_order({2}, make_cancel("A")), IsEmpty());
  EXPECT_THAT(test.apply_order({1}, make_cancel("A", 100)), IsEmpty());
  EXPECT_THAT(test.apply_order({1}, make_cancel("A", 40)), ElementsAre("1 canceled A 60 U"));
  EXPECT_EQ(test.apply_order({2}, make_enter("D", 'S', 30, 50)).at(1), "1 executed A 10@50 A");
  EXPECT_THAT(test.apply_order({1}, make_cancel("B", 5)), ElementsAre("1 canceled B 80 U"));
  EXPECT_EQ(test.exchange.get_open_order_count(), 0U);
}

TEST(ExchangeTest, ARepeatedTokenIsDroppedInEverySessionOfItsAccount) {
  TestExchange test;
  test.apply_order({1, 0, 1}, make_enter("T1", 'B', 1, 50, ouch::kImmediateOrCancel));
  EXPECT_THAT(test.apply_order({1, 0, 9}, make_enter("T1", 'S', 2, 60)), IsEmpty());
  EXPECT_THAT(test.apply_order({1}, make_enter("T01", 'S', 2, 60)), ElementsAre("1 accepted T01"));
  EXPECT_THAT(test.apply_order({2}, make_enter("T1", 'S', 2, 60)), ElementsAre("2 accepted T1"));
  EXPECT_EQ(test.exchange.get_statistics().repeated_token_count, 1U);
}

TEST(ExchangeTest, AccountsOfOneFirmHaveSeparateTokens) {
  TestExchange test;
  test.apply_order({1, 6}, make_enter("T1", 'B', 10, 50));
  EXPECT_THAT(test.apply_order({1, 7}, make_cancel("T1")), IsEmpty());
  EXPECT_THAT(test.apply_order({1, 7}, make_enter("T1", 'B', 20, 50)),
              ElementsAre("1 accepted T1"));
  EXPECT_THAT(test.apply_order({1, 7}, make_cancel("T1")), ElementsAre("1 canceled T1 20 U"));
  EXPECT_THAT(test.apply_order({1, 6}, make_cancel("T1")), ElementsAre("1 canceled T1 10 U"));
}

TEST(ExchangeTest, TheCloseOfADayCancelsAllOrdersAndReleasesAllTokens) {
  TestExchange test;
  test.apply_order({1, 2}, make_enter("T1", 'B', 10, 50, ouch::kImmediateOrCancel));
  test.apply_order({1, 2}, make_enter("T2", 'B', 10, 50));
  EXPECT_THAT(test.apply_command(slotlog::AdminAction::kResume), IsEmpty());
  EXPECT_THAT(test.apply_order({1, 2}, make_enter("T1", 'B', 10, 50)), IsEmpty());
  EXPECT_THAT(test.apply_command(slotlog::AdminAction::kCloseDay),
              ElementsAre("1 canceled T2 10 T"));
  EXPECT_THAT(test.apply_order({1, 2}, make_enter("T1", 'B', 10, 50)),
              ElementsAre("1 accepted T1"));
  EXPECT_THAT(test.apply_order({1, 2}, make_enter("T2", 'B', 20, 50)),
              ElementsAre("1 accepted T2"));
}

TEST(ExchangeTest, AHaltRejectsOrdersKeepsTheBookAndSurvivesASnapshot) {
  TestExchange test;
  test.apply_order({1, 2}, make_enter("T1", 'B', 10, 50));
  test.apply_command(slotlog::AdminAction::kHalt);
  test.exchange.restore_state(test.save_state());
  EXPECT_THAT(test.apply_order({2, 0}, make_enter("S1", 'S', 10, 50)),
              ElementsAre("2 rejected S1 H"));
  test.apply_command(slotlog::AdminAction::kResume);
  EXPECT_THAT(test.apply_order({2, 0}, make_enter("S2", 'S', 10, 50)),
              ElementsAre("2 accepted S2", "1 executed T1 10@50 A", "2 executed S2 10@50 R"));
}

TEST(ExchangeTest, AStateOfVersionZeroIsUpgraded) {
  TestExchange test;
  test.apply_order({1, 2}, make_enter("T1", 'B', 10, 50));
  const slotlog::ByteVector state = test.save_state();
  TestExchange upgraded;
  // Version 1 added the first byte, and version 2 the last 8 of an order and the stock count.
  ASSERT_TRUE(upgraded.exchange.upgrade_state(0, std::span(state).subspan(1, state.size() - 11)));
  EXPECT_EQ(upgraded.save_state(), state);
}

TEST(ExchangeTest, AnOperatorCancelsTheOrdersOfOneStock) {
  TestExchange test;
  test.apply_order({1, 2}, make_enter("T1", 'B', 10, 50));
  for (const char* text : {"cancel ACM", "cancel ACME.TOO.LONG", "hello"}) {
    EXPECT_THAT(test.apply_command(slotlog::AdminAction::kSendMessage, text), IsEmpty());
  }
  EXPECT_THAT(test.apply_command(slotlog::AdminAction::kSendMessage, "cancel ACME"),
              ElementsAre("1 canceled T1 10 S"));
}

TEST(ExchangeTest, AnOrderExpiresBeforeTheEntryThatReachesItsTime) {
  TestExchange test;
  test.timestamp_ns = 10 * kSecond;
  test.apply_order({1}, make_enter("A", 'B', 10, 50, 2));
  test.timestamp_ns = 12 * kSecond - 1;
  EXPECT_EQ(test.apply_order({2}, make_enter("B", 'S', 1, 50)).size(), 3U);
  ++test.timestamp_ns;
  EXPECT_THAT(test.apply_order({2}, make_enter("C", 'S', 1, 50)),
              ElementsAre("1 canceled A 9 T", "2 accepted C"));
}

TEST(ExchangeTest, ASessionEventCancelsOnlyThatSessionsOrders) {
  for (const EntryKind kind :
       {EntryKind::kSessionOpen, EntryKind::kSessionClose, EntryKind::kSessionDisconnect}) {
    TestExchange test;
    test.apply_order({0, 0}, make_enter("A", 'B', 10, 50));
    test.apply_order({0, 1}, make_enter("B", 'B', 10, 50));
    test.apply_order({1, 0}, make_enter("C", 'B', 10, 50));
    test.apply_order({0, 0}, make_enter("D", 'S', 20, 60));
    EXPECT_THAT(test.apply_entry({.kind = EntryKind::kAdministration}), IsEmpty());
    EXPECT_THAT(test.apply_entry({.kind = kind}),
                ElementsAre("0 canceled A 10 Z", "0 canceled D 20 Z"));
  }
}

TEST(ExchangeTest, RejectsInvalidAndUnsupportedOrders) {
  const auto check_reason = [](char reason, void (*damage)(ouch::EnterOrder&)) {
    ouch::EnterOrder order = make_enter("A", 'B', 10, 50);
    damage(order);
    EXPECT_THAT(TestExchange().apply_order({}, order),
                ElementsAre(fmt::format("0 rejected A {}", reason)));
  };
  check_reason('O', [](auto& order) { order.terms.side = 'b'; });
  check_reason('Z', [](auto& order) { order.terms.shares = 0; });
  check_reason('Z', [](auto& order) { order.terms.shares = 1'000'000; });
  check_reason('S', [](auto& order) { order.terms.stock.fill(' '); });
  check_reason('X', [](auto& order) { order.terms.price = 0x7fff'ffff; });
  check_reason('D', [](auto& order) { order.terms.display = 'M'; });
  check_reason('N', [](auto& order) { order.conditions.minimum_quantity = 5; });
  check_reason('R', [](auto& order) { order.conditions.cross_type = 'C'; });
}

TEST(ExchangeTest, RejectsMalformedFieldsOnlyAfterTheUpgrade) {
  const auto check_reason = [](char reason, void (*damage)(ouch::EnterOrder&)) {
    ouch::EnterOrder order = make_enter("A", 'B', 10, 50);
    damage(order);
    EXPECT_THAT(TestExchange().apply_order({}, order), ElementsAre("0 accepted A"));
    TestExchange test;
    test.start_current_rules();
    test.exchange.restore_state(test.save_state());
    EXPECT_THAT(test.apply_order({}, order), ElementsAre(fmt::format("0 rejected A {}", reason)));
  };
  check_reason('S', [](auto& order) { order.terms.stock[4] = '\0'; });
  check_reason('S', [](auto& order) { order.terms.stock[1] = '\xc3'; });
  check_reason('S', [](auto& order) { order.terms.stock[7] = 'X'; });
  check_reason('L', [](auto& order) { order.terms.firm = {}; });
  check_reason('L', [](auto& order) { order.terms.firm = {'f', 'i', 'r', 'm'}; });
  check_reason('O', [](auto& order) { order.terms.token[13] = '\0'; });
  check_reason('O', [](auto& order) { order.terms.time_in_force = 100'000; });
  check_reason('O', [](auto& order) { order.conditions.intermarket_sweep = 'X'; });
  check_reason('O', [](auto& order) { order.customer_type = 'X'; });
}

TEST(ExchangeTest, AcceptsAnUnknownCapacityAsOther) {
  TestExchange test;
  const auto get_accepted_capacity = [&](std::string_view token, char capacity) {
    ouch::EnterOrder order = make_enter(token, 'B', 10, 50, ouch::kSystemHours);
    order.terms.stock = pad_text<ouch::Stock>("BRK.A");
    order.conditions = {.capacity = capacity, .intermarket_sweep = 'y'};
    test.apply_order({}, order);
    return ouch::decode_message<ouch::Accepted>(test.messages.at(0)).value().conditions.capacity;
  };
  EXPECT_EQ(get_accepted_capacity("T 1", 'x'), 'x');
  test.start_current_rules();
  EXPECT_EQ(get_accepted_capacity("T 2", 'x'), 'O');
  EXPECT_EQ(get_accepted_capacity("T 3", 'P'), 'P');
}

TEST(ExchangeTest, AnOperatorCancelsAnOrderWithMalformedPadding) {
  TestExchange test;
  ouch::EnterOrder order = make_enter("A", 'B', 10, 50);
  order.terms.stock = {'A', 'C', 'M', 'E'};
  test.apply_order({}, order);
  EXPECT_THAT(test.apply_command(slotlog::AdminAction::kSendMessage, "cancel ACME"), IsEmpty());
  test.start_current_rules();
  EXPECT_THAT(test.apply_command(slotlog::AdminAction::kSendMessage, "cancel ACME"),
              ElementsAre("0 canceled A 10 S"));
}

TEST(ExchangeTest, ModifyReducesAnOrderAndKeepsItsPriority) {
  TestExchange test;
  const auto modify_order = [&](std::string_view token, char side, std::uint32_t shares) {
    return test.apply_order(
        {},
        ouch::ModifyOrder{.token = pad_text<ouch::Token>(token), .side = side, .shares = shares});
  };
  test.apply_order({}, make_enter("A", 'S', 100, 50));
  test.apply_order({}, make_enter("B", 'S', 100, 50));
  test.apply_order({1}, make_enter("C", 'B', 30, 50));
  EXPECT_THAT(modify_order("A", 'S', 40), IsEmpty());
  test.start_current_rules();
  EXPECT_THAT(modify_order("A", 'B', 40), IsEmpty());
  EXPECT_THAT(modify_order("A", 'T', 500), ElementsAre("0 modified A T 70"));
  EXPECT_THAT(modify_order("A", 'S', 40), ElementsAre("0 modified A S 10"));
  EXPECT_EQ(test.apply_order({1}, make_enter("D", 'B', 30, 50)).at(1), "0 executed A 10@50 A");
  EXPECT_THAT(modify_order("B", 'S', 5), ElementsAre("0 modified B S 0"));
  EXPECT_EQ(test.exchange.get_open_order_count(), 0U);
}

TEST(ExchangeTest, AppliesAHaltedCancelAndRejectsAHaltedOrder) {
  TestExchange test;
  test.apply_order({}, make_enter("A", 'B', 10, 50));
  const auto apply_halted = [&](const auto& message) {
    return test.apply_entry(
        {.kind = slotlog::EntryKind::kHaltedOrder, .payload = ouch::get_bytes(message)});
  };
  EXPECT_THAT(apply_halted(make_enter("B", 'S', 10, 50)), ElementsAre("0 rejected B H"));
  EXPECT_THAT(apply_halted(make_cancel("A")), ElementsAre("0 canceled A 10 U"));
}

TEST(ExchangeTest, IgnoresMessagesOfAnotherTypeOrSize) {
  TestExchange test;
  for (const std::string& text :
       {std::string(47, 'O'), std::string(50, 'O'), std::string(18, 'X'), std::string(47, 'U')}) {
    EXPECT_THAT(test.apply_entry({.payload = to_bytes(text)}), IsEmpty());
  }
  EXPECT_EQ(test.exchange.get_statistics().ignored_count, 4U);
}

}  // namespace
}  // namespace exchange
