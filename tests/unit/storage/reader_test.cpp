#include <thread>

#include "unit/storage/test_replica.h"

namespace slotlog::storage {
namespace {

using namespace protocol;

TEST(ReaderTest, FindsEveryBatchByNumberAndByIndex) {
  TestLog log(31, 4096);
  TestReplica replica(log);
  replica.options.segment_bytes = 5 << 20;
  replica.start();
  replica.write_blocks(20, 20);
  replica.commit_batches(10);
  const auto reader = replica.get_storage().create_reader();
  std::mt19937 random(1);
  for (int count = 0; count < 300; ++count) {
    const std::uint64_t number = count % 3 == 0 ? 395 + random() % 16 : 1 + random() % 410;
    const DigestedBatch expected = log.get_batch(number);
    const BatchHeader& header = expected.record.header;
    const LogIndex index{get_value(header.first_index) + random() % header.order_count};
    EXPECT_EQ(reader->find_batch_number(index), number);
    EXPECT_EQ(check_records(reader->read_batches(number, UINT64_MAX, 0), log, number), 1U);
    EXPECT_EQ(check_records(reader->read_batches(number, number, SIZE_MAX), log, number), 1U);
  }
  EXPECT_EQ(replica.get_storage().get_status().damaged_segment_count, 0U);
}

TEST(ReaderTest, ReturnsNothingOutsideTheCommittedLog) {
  TestLog log;
  TestReplica replica(log);
  replica.start();
  replica.write_blocks(1);
  replica.publish_batch(log.get_batch(4));
  const auto reader = replica.get_storage().create_reader();
  for (const std::uint64_t number : {0UL, 4UL, UINT64_MAX}) {
    EXPECT_TRUE(reader->read_batches(number, UINT64_MAX, SIZE_MAX).empty());
  }
  EXPECT_TRUE(reader->read_batches(2, 1, SIZE_MAX).empty());
  EXPECT_FALSE(reader->find_batch_number(LogIndex{0}));
  EXPECT_FALSE(reader->find_batch_number(log.get_tip(3).next_index));
  EXPECT_EQ(replica.get_storage().get_status().damaged_segment_count, 0U);
}

TEST(ReaderTest, SeesACommitInABufferOnDiskOnlyOnceItIsSynced) {
  TestLog log;
  TestReplica replica(log);
  replica.options.is_buffer_on_disk = true;
  replica.start();
  ASSERT_TRUE(replica.try_commit_batch());
  EXPECT_TRUE(replica.get_storage().create_reader()->read_batches(1, 1, 0).empty());
  replica.get_storage().sync_buffer();
  replica.expect_log();
}

TEST(ReaderTest, SkipsBatchesThatWereDiscardedOrPassed) {
  TestLog log;
  TestLog branch(4, 200, 1);
  TestReplica replica(log);
  replica.start();
  const BatchHandle passed = replica.publish_batch(branch.get_batch(1));
  // The uncommitted batch keeps its space, so the buffer fills.
  while (replica.try_commit_batch()) {
    if (replica.get_batch_count() % 100 == 0) replica.flush();
  }
  check_records(replica.get_store().get_batch(passed).record.bytes, branch, 1);
  replica.get_store().discard_batch(passed);
  // Discarded batches are freed although nothing commits.
  for (int count = 0; count < 10'000; ++count) {
    replica.get_store().discard_batch(replica.publish_batch(branch.get_batch(2)));
  }
  replica.commit_batches(3);
  replica.expect_log();
}

TEST(ReaderTest, StoppedReaderHoldsNoSpaceAndResumesFromSegments) {
  TestLog log(8, 2000);
  TestReplica replica(log);
  replica.start();
  replica.commit_batches(1);
  const auto reader = replica.get_storage().create_reader();
  check_records(reader->read_batches(1, 1, 0), log, 1);
  replica.commit_batches(1000);
  for (std::uint64_t number = 2; number <= 1001; ++number) {
    ASSERT_EQ(check_records(reader->read_batches(number, number, 0), log, number), 1U);
  }
}

TEST(ReaderTest, ConcurrentReadersFollowTheLogAcrossAThousandSegments) {
  constexpr std::uint64_t kBatchCount = 6000;
  TestLog log(4, 2000);
  log.get_batch(kBatchCount + 1);
  TestReplica replica(log, 0, kMemoryFileSystem);
  replica.options.segment_bytes = 12 * 1024;
  replica.start();
  const auto follow_log = [&](std::uint64_t pause_period) {
    const auto reader = replica.get_storage().create_reader();
    for (std::uint64_t count = 0, read_count = 1; count < kBatchCount; ++read_count) {
      const ByteSpan records = reader->read_batches(count + 1, UINT64_MAX, 8000);
      count += check_records(records, log, count + 1);
      if (records.empty()) std::this_thread::yield();
      if (read_count % pause_period == 0) std::this_thread::sleep_for(std::chrono::milliseconds(5));
    }
  };
  {
    const std::jthread writer([&](const std::stop_token& token) {
      while (!token.stop_requested()) replica.get_storage().poll_writer();
    });
    const std::jthread fast_reader(follow_log, UINT64_MAX);
    const std::jthread slow_reader(follow_log, 100);
    while (replica.get_batch_count() < kBatchCount) {
      if (!replica.try_commit_batch()) std::this_thread::yield();
    }
  }
  replica.flush();
  EXPECT_GT(replica.list_segment_paths().size(), 1000U);
  EXPECT_EQ(replica.get_storage().get_status().damaged_segment_count, 0U);
}

}  // namespace
}  // namespace slotlog::storage
