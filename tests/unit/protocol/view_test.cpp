#include "protocol/view.h"

#include <gtest/gtest.h>

namespace slotlog::protocol {
namespace {

TEST(ViewTest, NextViewHasTheRequestedShapeAndIsTheLowest) {
  for (std::uint64_t floor = 0; floor < 3 * kViewShapeCount; ++floor) {
    for (const ReplicaId leader : kReplicaIds) {
      for (const ReplicaId follower : kReplicaIds) {
        const View view = find_next_view(View{floor}, leader, follower);
        EXPECT_GT(get_value(view), floor);
        EXPECT_LE(get_value(view), floor + kViewShapeCount);
        EXPECT_EQ(get_leader(view), leader);
        ASSERT_EQ(is_full_view(view), leader == follower);
        for (const ReplicaId replica : kReplicaIds) {
          EXPECT_EQ(is_member(view, replica),
                    leader == follower || replica == leader || replica == follower);
        }
      }
    }
  }
}

}  // namespace
}  // namespace slotlog::protocol
