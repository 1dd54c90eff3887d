#include "admin/trading_day.h"

#include <gmock/gmock.h>

namespace slotlog::admin {
namespace {

TEST(TradingDayTest, MalformedCommittedIndexDoesNotFailAHalt) {
  const Json status = Json::parse(
      R"({"replicas": [{"committed_index": 7}, {"committed_index": "1"}, {"committed_index": {}}]})");
  EXPECT_THAT(list_committed_indexes(status), testing::ElementsAre(7, 0, 0));
}

}  // namespace
}  // namespace slotlog::admin
