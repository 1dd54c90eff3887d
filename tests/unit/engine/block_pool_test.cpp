#include "engine/block_pool.h"

#include <gtest/gtest.h>

namespace slotlog::engine {
namespace {

TEST(BlockPoolTest, EnlargedBlockKeepsOnlyItsOwnRecords) {
  const BlockPool pool(1);
  const std::shared_ptr<OutputBlock> block = pool.create_block(7);
  const ByteVector records(100, std::byte{1});
  block->records = records;
  pool.enlarge_block(*block);
  EXPECT_EQ(block->records, records);
  EXPECT_GE(block->records.capacity(), kMaxBlockBytes);
  EXPECT_EQ(block->first_sequence, 7U);
  EXPECT_EQ(block->end_sequence, 7U);
}

TEST(BlockPoolTest, KeepsOnlyFullSizedBuffersUpToItsCount) {
  const BlockPool pool(2);
  std::vector<std::shared_ptr<OutputBlock>> blocks;
  for (int count = 0; count < 3; ++count) {
    pool.enlarge_block(*blocks.emplace_back(pool.create_block(1)));
  }
  pool.create_block(1)->records.resize(100);
  EXPECT_EQ(pool.count_spare_buffers(), 0U);
  blocks.clear();
  EXPECT_EQ(pool.count_spare_buffers(), 2U);
}

}  // namespace
}  // namespace slotlog::engine
