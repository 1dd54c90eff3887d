#include <gmock/gmock.h>

#include "unit/exchange/test_exchange.h"

namespace exchange {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

template <class Message>
TestExchange::Lines apply_legacy_order(TestExchange& exchange, std::uint32_t session_number,
                                       const Message& message) {
  return exchange.apply_entry({.session = {.number = session_number},
                               .is_legacy = true,
                               .payload = ouch::get_bytes(message)});
}

TEST(LegacyEntryTest, TokensAndCancelsApplyToTheWholeFirm) {
  TestExchange exchange;
  const ouch::EnterOrder order = make_enter("BUY", 'B', 100, 10);
  EXPECT_THAT(apply_legacy_order(exchange, 7, order), ElementsAre("0 accepted BUY"));
  EXPECT_THAT(apply_legacy_order(exchange, 1, order), IsEmpty());
  EXPECT_THAT(exchange.apply_order({.number = 2}, order), IsEmpty());
  EXPECT_THAT(exchange.apply_order({.number = 2}, make_cancel("BUY")), IsEmpty());
  EXPECT_THAT(apply_legacy_order(exchange, 1, make_cancel("BUY")),
              ElementsAre(StartsWith("0 canceled BUY")));
}

}  // namespace
}  // namespace exchange
