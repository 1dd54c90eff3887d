#include "consensus/orders/slot_set.h"

#include <gmock/gmock.h>

namespace slotlog::consensus {
namespace {

using protocol::SessionSlot;

TEST(SlotSetTest, FindsMembersInOrderAcrossWords) {
  SlotSet set(128);
  for (const std::uint32_t index : {0, 63, 64, 127}) set.add_slot(SessionSlot{index});
  set.remove_slot_if(SessionSlot{0}, false);
  set.remove_slot_if(SessionSlot{64}, true);
  EXPECT_EQ(set.find_slot(0), SessionSlot{0});
  EXPECT_EQ(set.find_slot(1), SessionSlot{63});
  EXPECT_EQ(set.find_slot(64), SessionSlot{127});
  EXPECT_EQ(set.find_slot(128), std::nullopt);
}

TEST(SlotSetTest, FindsMembersOfEitherSet) {
  SlotSet first(128);
  SlotSet second(128);
  first.add_slot(SessionSlot{70});
  for (const std::uint32_t index : {5, 127}) second.add_slot(SessionSlot{index});
  EXPECT_EQ(first.find_slot_in_union(0, second), SessionSlot{5});
  EXPECT_EQ(first.find_slot_in_union(6, second), SessionSlot{70});
  EXPECT_EQ(first.find_slot_in_union(71, second), SessionSlot{127});
  EXPECT_EQ(first.find_slot_in_union(128, second), std::nullopt);
}

TEST(SlotQueueTest, HoldsEverySlotOnceThroughManyLaps) {
  constexpr std::uint32_t kSlotCount = 8;
  SlotQueue queue(kSlotCount);
  queue.push_slot_if(SessionSlot{3}, false);
  EXPECT_TRUE(queue.is_empty());
  for (std::uint32_t count = 0; count < 2 * kSlotCount; ++count) {
    queue.push_slot_if(SessionSlot{count % kSlotCount}, true);
  }
  for (std::uint32_t count = 0; count < 11 * kSlotCount; ++count) {
    const SessionSlot slot = queue.get_front();
    ASSERT_EQ(slot, SessionSlot{count % kSlotCount});
    queue.pop_slot();
    queue.push_slot_if(slot, count < 10 * kSlotCount);
  }
  EXPECT_TRUE(queue.is_empty());
}

}  // namespace
}  // namespace slotlog::consensus
