#include <gmock/gmock.h>

#include <boost/endian/conversion.hpp>
#include <random>

#include "unit/exchange/test_exchange.h"

namespace exchange {
namespace {

using namespace std::string_view_literals;
using slotlog::AdminAction;
using testing::ElementsAre;
using testing::IsEmpty;

// What a consumer learns from the feed. It reads each field at its offset in ITCH 5.0.
class FeedBook {
 public:
  // Stock, side, price and open shares, by reference number, which is the time priority.
  using Orders =
      std::map<std::uint64_t, std::tuple<std::string, char, std::uint32_t, std::uint32_t>>;

  void apply_message(const std::string& message) {
    const auto* bytes = reinterpret_cast<const unsigned char*>(message.data());
    const auto read_integer = [&](std::size_t offset) {
      return boost::endian::load_big_u32(bytes + offset);
    };
    const auto read_reference = [&](std::size_t offset) {
      return boost::endian::load_big_u64(bytes + offset);
    };
    const std::uint16_t locate = boost::endian::load_big_u16(bytes + 1);
    const char type = message[0];
    ASSERT_EQ(message.size(), sizes_.at(type));
    if (type == 'S' && message[11] == 'C') stocks_.clear();
    if (type == 'R') {
      ASSERT_TRUE(stocks_.emplace(locate, message.substr(11, 8)).second);
    }
    if (type == 'S' || type == 'R' || type == 'H') return;
    const std::uint64_t reference = read_reference(11);
    if (type == 'A') {
      ASSERT_TRUE(orders
                      .try_emplace(reference, message.substr(24, 8), message[19], read_integer(32),
                                   read_integer(20))
                      .second);
    }
    auto& [stock, side, price, shares] = orders.at(reference);
    ASSERT_EQ(stocks_.at(locate), stock);
    if (type == 'E') executed_shares += read_integer(19);
    if (type == 'E' || type == 'X') shares -= read_integer(19);
    if (type == 'U')
      orders.try_emplace(read_reference(19), stock, side, read_integer(31), read_integer(27));
    if (type == 'D' || type == 'U' || shares == 0) orders.erase(reference);
  }

  Orders orders;
  std::uint64_t executed_shares = 0;

 private:
  const std::map<char, std::size_t> sizes_{{'S', 12}, {'R', 39}, {'H', 25}, {'A', 36},
                                           {'E', 31}, {'X', 23}, {'D', 19}, {'U', 35}};
  std::map<std::uint16_t, std::string> stocks_;
};

ouch::ReplaceOrder make_replace(std::string_view token, std::string_view replacement_token,
                                std::uint32_t shares, std::uint32_t price) {
  return {.existing_token = pad_text<ouch::Token>(token),
          .replacement_token = pad_text<ouch::Token>(replacement_token),
          .shares = shares,
          .price = price};
}

// The type of each message, with the event code or trading state.
std::string take_types(TestExchange& test) {
  std::string types;
  for (const std::string& message : std::exchange(test.feed, {})) {
    types += message[0];
    if (message[0] == 'S' || message[0] == 'H')
      types += fmt::format("({})", message[message[0] == 'S' ? 11 : 19]);
  }
  return types;
}

TEST(MarketFeedTest, TheBookRebuiltFromTheFeedEqualsTheExchanges) {
  TestExchange test;
  FeedBook book;
  std::mt19937 random(1);
  const auto draw = [&](std::uint32_t limit) {
    return static_cast<std::uint32_t>(random() % limit);
  };
  std::map<char, int> type_counts;
  for (int step = 0; step < 30'000; ++step) {
    const slotlog::SessionIdentity session{draw(2), draw(2)};
    const std::string token = std::to_string(step);
    const std::string earlier_token = std::to_string(step - static_cast<int>(draw(20)));
    const std::uint32_t kind = draw(1000);
    test.timestamp_ns += draw(10'000'000);
    if (step == 100) {
      test.start_current_rules();
    } else if (kind < 450) {
      ouch::EnterOrder order = make_enter(token, "BSTB"[draw(4)], draw(300), 95 + draw(10),
                                          std::array{0U, 1U, 99'999U, 99'999U}.at(draw(4)));
      order.terms.stock[3] = static_cast<char>('A' + draw(3));
      test.apply_order(session, order);
    } else if (kind < 750) {
      test.apply_order(session, make_replace(earlier_token, token, draw(300), 95 + draw(10)));
    } else if (kind < 900) {
      test.apply_order(session, make_cancel(earlier_token, draw(2) * draw(200)));
    } else if (kind < 980) {
      test.apply_order(session, ouch::ModifyOrder{.token = pad_text<ouch::Token>(earlier_token),
                                                  .side = "BS"[draw(2)],
                                                  .shares = draw(200)});
    } else if (kind < 985) {
      test.apply_entry({.session = session, .kind = slotlog::EntryKind::kSessionDisconnect});
    } else if (kind < 990) {
      test.exchange.restore_state(test.save_state());
    } else {
      test.apply_command(kind == 990   ? AdminAction::kHalt
                         : kind == 991 ? AdminAction::kCloseDay
                                       : AdminAction::kResume);
    }
    for (const std::string& message : std::exchange(test.feed, {})) {
      ++type_counts[message[0]];
      ASSERT_NO_FATAL_FAILURE(book.apply_message(message)) << "step " << step;
    }
    if (step < 100) {
      ASSERT_THAT(type_counts, IsEmpty());
      book.executed_shares = test.exchange.get_statistics().filled_shares;
      continue;
    }
    FeedBook::Orders expected;
    for (const Order* order : test.exchange.list_orders()) {
      expected[order->reference_number] = {std::string(order->stock.begin(), order->stock.end()),
                                           order->side == Side::kBuy ? 'B' : 'S', order->price,
                                           order->open_shares};
    }
    ASSERT_EQ(book.orders, expected) << "step " << step;
  }
  EXPECT_EQ(book.executed_shares, test.exchange.get_statistics().filled_shares);
  for (const char type : "SRHAEXDU"sv) EXPECT_GT(type_counts[type], 20) << type;
}

TEST(MarketFeedTest, ADayHasSystemEventsADirectoryAndTradingActions) {
  TestExchange test;
  test.start_current_rules();
  for (int day = 0; day < 2; ++day) {
    test.apply_order({}, make_enter("A", 'B', 10, 50));
    EXPECT_EQ(take_types(test), "S(O)S(S)S(Q)RH(T)A");
    test.apply_command(AdminAction::kHalt);
    test.apply_command(AdminAction::kResume);
    test.apply_command(AdminAction::kHalt);
    test.apply_command(AdminAction::kCloseDay);
    test.apply_command(AdminAction::kResume);
    EXPECT_EQ(take_types(test), "H(H)H(T)H(H)DS(M)S(E)S(C)");
  }
}

TEST(ReplaceOrderTest, KeepsTheOtherTermsAndCountsExecutedShares) {
  TestExchange test;
  test.start_current_rules();
  ouch::EnterOrder order = make_enter("A", 'T', 100, 50);
  order.terms.firm = {'F', 'I', 'R', 'M'};
  order.conditions.capacity = 'P';
  test.apply_order({}, order);
  test.apply_order({1}, make_enter("X", 'B', 30, 50));
  test.exchange.restore_state(test.save_state());
  // clang-format off
  test.apply_entry({.payload = std::as_bytes(std::span(
      "U" "A             " "B             " "\0\0\0\x50" "\0\0\0\x33" "\0\x01\x86\x9f" "A" "Y" "\0\0\0\0"sv))});
  EXPECT_TRUE(slotlog::are_equal_bytes(test.messages.at(0), std::as_bytes(std::span(
      "U" "\0\0\0\0\0\0\0\0" "B             " "T" "\0\0\0\x32" "ACME    " "\0\0\0\x33" "\0\x01\x86\x9f" "FIRM" "A"
      "\0\0\0\0\0\0\0\x04" "P" "Y" "\0\0\0\0" "N" "L" "A             " " "sv))));
  // clang-format on
  EXPECT_THAT(test.apply_order({}, make_cancel("A")), IsEmpty());
  EXPECT_THAT(test.apply_order({}, make_replace("B", "C", 30, 51)),
              ElementsAre("0 replaced B C 0 D"));
  EXPECT_EQ(test.exchange.get_open_order_count(), 0U);
}

TEST(ReplaceOrderTest, LosesThePriorityAndCanTrade) {
  TestExchange test;
  test.start_current_rules();
  test.apply_order({}, make_enter("A", 'B', 10, 50));
  test.apply_order({}, make_enter("B", 'B', 10, 50));
  test.apply_order({}, make_replace("A", "C", 10, 50));
  EXPECT_EQ(test.apply_order({1}, make_enter("X", 'S', 1, 50)).at(1), "0 executed B 1@50 A");
  test.apply_order({1}, make_enter("Y", 'S', 4, 52));
  test.feed.clear();
  EXPECT_THAT(test.apply_order({}, make_replace("C", "D", 10, 53)),
              ElementsAre("0 replaced C D 10 L", "1 executed Y 4@52 A", "0 executed D 4@52 R"));
  EXPECT_EQ(take_types(test), "DEA");
}

TEST(ReplaceOrderTest, IsIgnoredRejectedOrCancelsAsOuchRequires) {
  TestExchange test;
  test.apply_order({}, make_enter("A", 'B', 10, 50));
  test.apply_order({}, make_enter("B", 'B', 10, 50));
  EXPECT_THAT(test.apply_order({}, make_replace("A", "C", 10, 51)), IsEmpty());
  test.start_current_rules();
  EXPECT_THAT(test.apply_order({}, make_replace("unknown", "C", 10, 51)), IsEmpty());
  EXPECT_THAT(test.apply_order({0, 1}, make_replace("A", "C", 10, 51)), IsEmpty());
  EXPECT_THAT(test.apply_order({}, make_replace("A", "B", 10, 0)), IsEmpty());
  EXPECT_THAT(test.apply_order({}, make_replace("A", "C", 10, 0)),
              ElementsAre("0 canceled A 10 U"));
  test.apply_command(AdminAction::kHalt);
  EXPECT_THAT(test.apply_order({}, make_replace("B", "D", 10, 51)), ElementsAre("0 rejected D H"));
  test.apply_command(AdminAction::kResume);
  EXPECT_THAT(test.apply_order({}, make_replace("B", "D", 10, 51)), IsEmpty());
  EXPECT_THAT(test.apply_order({}, make_replace("B", "C", 10, 51)),
              ElementsAre("0 replaced B C 10 L"));
}

}  // namespace
}  // namespace exchange
