#include "base/shared_map.h"

#include <gtest/gtest.h>

#include <random>

namespace slotlog {
namespace {

using Map = SharedMap<int, int>;

std::map<int, int> convert_map(const Map& map) { return {map.begin(), map.end()}; }

template <class AnyMap, class Iterator>
int get_key(const AnyMap& map, const Iterator& position) {
  return position == map.end() ? -1 : position->first;
}

TEST(SharedMap, EqualsAnOrdinaryMapAndLeavesItsCopiesUnchanged) {
  constexpr int kKeyCount = 2000;
  std::minstd_rand random(1);
  Map map;
  std::map<int, int> expected;
  for (const unsigned insertion_percent : {90U, 50U, 0U, 0U, 90U}) {
    const Map copy = map;
    const std::map<int, int> expected_copy = expected;
    for (int step = 0; step < 5 * kKeyCount; ++step) {
      const auto key = static_cast<int>(random() % kKeyCount);
      ASSERT_EQ(get_key(map, map.find(key)), get_key(expected, expected.find(key)));
      ASSERT_EQ(get_key(map, map.lower_bound(key)), get_key(expected, expected.lower_bound(key)));
      ASSERT_EQ(get_key(map, map.upper_bound(key)), get_key(expected, expected.upper_bound(key)));
      if (random() % 100 < insertion_percent) {
        map.insert_or_assign(key, step);
        expected[key] = step;
        ASSERT_EQ(map.back().first, expected.rbegin()->first);
      } else {
        map.erase(key);
        expected.erase(key);
      }
      ASSERT_EQ(map.size(), expected.size());
    }
    EXPECT_EQ(convert_map(map), expected);
    EXPECT_TRUE(map == Map(expected));
    EXPECT_EQ(map == copy, expected == expected_copy);
    EXPECT_EQ(convert_map(copy), expected_copy);
  }
}

}  // namespace
}  // namespace slotlog
