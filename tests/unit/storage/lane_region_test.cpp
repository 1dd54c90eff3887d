// Batches that are stored as cuts of blocks in the lanes' regions.

#include <thread>

#include "storage/buffer/buffer_file.h"
#include "unit/storage/test_replica.h"

namespace slotlog::storage {
namespace {

using namespace protocol;
using testing::HasSubstr;

class LaneRegionTest : public testing::Test {
 protected:
  LaneRegionTest() {
    log.set_max_block_order_count(4);
    replica.options.lane_count = 2;
  }

  // Commits about `lap_count` times what the regions hold.
  void commit_laps(std::uint64_t lap_count) { replica.commit_batches(lap_count * 250); }

  void expect_batch(BatchHandle handle, std::uint64_t batch_number) {
    const DigestedBatch batch = replica.get_store().get_batch(handle);
    EXPECT_EQ(check_records(batch.record.bytes, log, batch_number), 1U);
    EXPECT_TRUE(std::ranges::equal(batch.digests, log.get_batch(batch_number).digests));
  }

  // Kills the process with two uncommitted cuts, restarts it with `lane_count` lanes, fills the
  // buffer behind those cuts and commits them.
  void restart_with_lanes(std::uint32_t lane_count) {
    const std::uint64_t count = replica.get_batch_count();
    replica.publish_batch(log.get_batch(count + 1));
    replica.publish_batch(log.get_batch(count + 2));
    replica.options.lane_count = lane_count;
    const StoredState& state = replica.start();
    ASSERT_EQ(state.damage, "");
    ASSERT_EQ(replica.get_batch_count(), count);
    ASSERT_EQ(state.uncommitted_batches.size(), 2U);
    replica.flush();
    std::vector<BatchHandle> later;
    while (const auto handle = replica.try_publish_batch(log.get_batch(count + 3))) {
      later.push_back(*handle);
    }
    for (const std::size_t index : {0, 1}) {
      expect_batch(state.uncommitted_batches[index], count + 1 + index);
      replica.get_store().commit_batch(state.uncommitted_batches[index]);
    }
    for (const BatchHandle handle : later) replica.get_store().discard_batch(handle);
    ASSERT_EQ(replica.start().damage, "");
    ASSERT_EQ(replica.get_batch_count(), count + 2);
  }

  TestLog log{8, 2000};
  TestReplica replica{log, 0, kMemoryFileSystem};
};

TEST_F(LaneRegionTest, CutsSurviveKillsAtManyOffsetsOfALap) {
  replica.start();
  for (int round = 0; round < 20 && !HasFailure(); ++round) {
    replica.commit_batches(67);
    restart_with_lanes(2);
  }
  replica.expect_log();
}

TEST_F(LaneRegionTest, LaneCountMayChangeWhileTheBufferSurvives) {
  replica.start();
  for (const std::uint32_t lane_count : {1, 2, 5, 2, 1, 3}) {
    commit_laps(1);
    restart_with_lanes(lane_count);
  }
  replica.expect_log();
}

TEST_F(LaneRegionTest, BufferWithoutRegionsTakesCuts) {
  replica.options.lane_count = 0;
  replica.start();
  replica.commit_batches(20);
  restart_with_lanes(2);
  commit_laps(3);
  restart_with_lanes(2);
  replica.expect_log();
}

TEST_F(LaneRegionTest, FullRegionGivesBackPressureUntilTheWriterFreesIt) {
  replica.start();
  for (int lap = 0; lap < 3; ++lap) {
    while (replica.try_commit_batch()) {
    }
    EXPECT_FALSE(replica.get_store().has_headroom());
    replica.expect_log();
    replica.flush();
    EXPECT_TRUE(replica.get_store().has_headroom());
  }
}

TEST_F(LaneRegionTest, DiscardedCutsAndBlocksFreeTheirSpace) {
  replica.start();
  BlockStore& blocks = replica.get_storage().get_block_store(LaneId{0});
  for (int lap = 0; lap < 3; ++lap) {
    int block_count = 0;
    for (; blocks.reserve_block(kMaxBlockSize); ++block_count) {
      blocks.publish_block({});
    }
    EXPECT_GT(block_count, 4);
    blocks.discard_blocks_after(BlockHandle{});
  }
  for (int count = 0; count < 2000; ++count) {
    replica.get_store().discard_batch(replica.publish_batch(log.get_batch(2)));
  }
  replica.commit_batches(3);
  replica.expect_log();
}

TEST_F(LaneRegionTest, UncommittedCutsMoveToTheShutdownRecord) {
  replica.start();
  commit_laps(2);
  const std::uint64_t count = replica.get_batch_count();
  replica.publish_batch(log.get_batch(count + 1));
  replica.shut_down();
  replica.options.lane_count = 3;
  const StoredState& state = replica.start();
  ASSERT_EQ(state.damage, "");
  ASSERT_EQ(state.uncommitted_batches.size(), 1U);
  expect_batch(state.uncommitted_batches[0], count + 1);
}

// The entries that refer to the reused blocks are still in the buffer.
TEST_F(LaneRegionTest, ReaderWhoseBlocksWereReusedContinuesFromSegments) {
  replica.start();
  replica.commit_batches(2);
  const auto reader = replica.get_storage().create_reader();
  check_records(reader->read_batches(1, 1, 0), log, 1);
  commit_laps(3);
  for (std::uint64_t number = 2; number <= replica.get_batch_count(); ++number) {
    ASSERT_EQ(check_records(reader->read_batches(number, number, 0), log, number), 1U);
  }
}

TEST_F(LaneRegionTest, ConcurrentReadersNeverReturnReusedBlocks) {
  constexpr std::uint64_t kBatchCount = 6000;
  log.get_batch(kBatchCount + 1);
  replica.options.segment_bytes = 1 << 20;
  replica.start();
  // Each reader stays about `lag` batches behind, near the point where a lane overruns it.
  const auto follow_log = [&](std::uint64_t lag) {
    const auto reader = replica.get_storage().create_reader();
    for (std::uint64_t count = 0; count < kBatchCount;) {
      const LogTip awaited = log.get_tip(std::min(count + 1 + lag, kBatchCount));
      while (reader->get_committed_index() < get_last_index(awaited)) std::this_thread::yield();
      count += check_records(reader->read_batches(count + 1, UINT64_MAX, 8000), log, count + 1);
    }
  };
  const std::jthread writer([&](const std::stop_token& token) {
    while (!token.stop_requested()) replica.get_storage().poll_writer();
  });
  const std::array readers{std::jthread(follow_log, 0), std::jthread(follow_log, 200)};
  while (replica.get_batch_count() < kBatchCount) {
    if (!replica.try_commit_batch()) std::this_thread::yield();
  }
}

TEST_F(LaneRegionTest, SegmentLostAfterItsBlocksWereReusedIsDamage) {
  replica.start();
  replica.write_blocks(2);
  replica.save_files("backup");
  commit_laps(3);
  replica.crash();
  replica.restore_data_directory("backup");
  EXPECT_NE(replica.start().damage, "");
  EXPECT_EQ(replica.get_batch_count(), 6U);
  commit_laps(2);
  replica.expect_log();
}

TEST_F(LaneRegionTest, FlippedBitInACutOrItsBlockIsDamage) {
  replica.start();
  replica.commit_batches(1);
  replica.crash();
  replica.save_files("intact");
  const std::size_t block_count = log.get_batch(1).record.header.block_count;
  const std::uint64_t blocks_offset = kBufferHeaderSize + sizeof(EntryHeader) + kBatchHeaderSize;
  std::vector<std::uint64_t> offsets{
      kBufferHeaderSize + offsetof(EntryHeader, order_count),
      kBufferHeaderSize + offsetof(EntryHeader, block_count),
      get_buffer_file_size(choose_buffer_layout(replica.options).capacity) +
          choose_buffer_layout(replica.options).regions.get_region_size()};
  // The second and the last byte of a handle, and each size and lane.
  for (const std::size_t field_offset : {1, 7, 8, 11, 12, 13, 14}) {
    offsets.push_back(blocks_offset + (block_count - 1) * sizeof(StoredBlock) + field_offset);
  }
  for (const std::uint64_t offset : offsets) {
    replica.restore_files("intact");
    flip_bit(replica.options.buffer_path, offset);
    EXPECT_THAT(replica.open_storage().damage, HasSubstr("damaged")) << offset;
    replica.crash();
  }
}

}  // namespace
}  // namespace slotlog::storage
