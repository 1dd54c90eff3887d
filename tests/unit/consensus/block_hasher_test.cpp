#include "consensus/log/block_hasher.h"

#include <gtest/gtest.h>

namespace slotlog::consensus {
namespace {

using namespace protocol;

struct TestBlock {
  TestBlock(std::uint8_t lane, std::uint32_t byte_count, bool needs_digest)
      : orders(byte_count),
        report{.block = {.byte_count = byte_count, .lane = LaneId{lane}},
               .needs_digest = needs_digest} {
    for (std::size_t index = 0; index < orders.size(); ++index) {
      orders[index] = static_cast<std::byte>(index * 7 + byte_count);
    }
  }

  ByteVector orders;
  Digest stored_digest{};
  BlockReport report;
};

class BlockHasherTest : public testing::Test {
 protected:
  void add_block(TestBlock& block) {
    ASSERT_TRUE(hasher_.must_queue(block.report));
    hasher_.add_report(block.report, {block.orders, &block.stored_digest});
  }
  std::optional<BlockReport> run_step(std::size_t byte_budget) {
    return hasher_.take_report(byte_budget);
  }

  BlockHasher hasher_;
};

TEST_F(BlockHasherTest, StepsGiveTheDigestOfTheWholeBlock) {
  TestBlock block(0, 2500, true);
  add_block(block);
  EXPECT_FALSE(run_step(0));
  EXPECT_FALSE(run_step(1000));
  EXPECT_FALSE(run_step(1000));
  EXPECT_EQ(hasher_.take_released_size(), 2000U);
  EXPECT_EQ(run_step(1000).value_or(BlockReport{}).digest, compute_block_digest(block.orders));
  EXPECT_EQ(block.stored_digest, compute_block_digest(block.orders));
  EXPECT_EQ(hasher_.take_released_size(), 500U);
}

TEST_F(BlockHasherTest, HashedBlockWaitsOnlyForThoseOfItsLane) {
  TestBlock first(1, 2500, true);
  TestBlock second(1, 100, false);
  EXPECT_FALSE(hasher_.must_queue(second.report));
  add_block(first);
  EXPECT_FALSE(hasher_.must_queue(TestBlock(0, 100, false).report));
  add_block(second);
  EXPECT_EQ(run_step(2500).value_or(BlockReport{}).block.byte_count, 2500U);
  EXPECT_EQ(run_step(0).value_or(BlockReport{}).block.byte_count, 100U);
  EXPECT_EQ(second.stored_digest, Digest{});
  EXPECT_FALSE(hasher_.must_queue(second.report));
}

TEST_F(BlockHasherTest, DiscardedBlocksAreReleasedAndNotWritten) {
  TestBlock discarded(0, 2500, true);
  add_block(discarded);
  EXPECT_FALSE(run_step(1000));
  hasher_.clear_reports();
  hasher_.drop_report(TestBlock(0, 300, true).report);
  EXPECT_EQ(hasher_.take_released_size(), 2800U);

  TestBlock next(0, 2000, true);
  add_block(next);
  EXPECT_TRUE(run_step(2000));
  EXPECT_EQ(next.stored_digest, compute_block_digest(next.orders));
  EXPECT_EQ(discarded.stored_digest, Digest{});
}

}  // namespace
}  // namespace slotlog::consensus
