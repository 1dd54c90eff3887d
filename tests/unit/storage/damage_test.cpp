// Cut and altered files: what start-up, readers, verification and repair do with them.

#include <deque>

#include "protocol/peer_messages.h"
#include "storage/buffer/buffer_format.h"
#include "storage/format/state_files.h"
#include "storage/segments/segment_format.h"
#include "storage/segments/segment_verification.h"
#include "unit/storage/test_network.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;
using namespace protocol;

class DamageTest : public testing::Test {
 protected:
  TestLog log;
  TestReplica replica{log, 0, kMemoryFileSystem};
};

TEST_F(DamageTest, NoCutAndNoFlippedBitOfABlockDecodes) {
  replica.start();
  replica.write_blocks(1);
  ByteVector block(kBlockAlignment);
  static_cast<void>(
      File(replica.list_segment_paths()[0], O_RDONLY).read_at(kBlockAlignment, block));
  ASSERT_TRUE(decode_block(block, kBlockAlignment));
  EXPECT_FALSE(decode_block(block, 2 * kBlockAlignment));
  for (std::size_t bit = 0; bit < 8 * block.size(); ++bit) {
    ASSERT_FALSE(decode_block(ByteSpan(block).first(bit / 8), kBlockAlignment));
    block[bit / 8] ^= std::byte{1} << (bit % 8);
    ASSERT_FALSE(decode_block(block, kBlockAlignment)) << bit;
    block[bit / 8] ^= std::byte{1} << (bit % 8);
  }
}

// Every offset is covered above. Start-up depends only on which part of a block is cut.
std::vector<std::uint64_t> list_cut_sizes(std::uint64_t file_size) {
  std::vector<std::uint64_t> sizes;
  for (std::uint64_t block = 0; block < file_size; block += kBlockAlignment) {
    for (const std::uint64_t offset : {0UL, 1UL, kBlockHeaderSize - 1, kBlockHeaderSize,
                                       kBlockHeaderSize + 70, 512UL, kBlockAlignment - 1}) {
      sizes.push_back(block + offset);
    }
  }
  return sizes;
}

TEST_F(DamageTest, CutLastSegmentIsRewrittenFromTheBuffer) {
  replica.start();
  replica.write_blocks(18);
  replica.crash();
  replica.save_files("whole");
  const fs::path last = replica.list_segment_paths().at(1);
  for (const std::uint64_t size : list_cut_sizes(fs::file_size(last))) {
    replica.restore_files("whole");
    fs::resize_file(last, size);
    ASSERT_EQ(replica.start().damage, "") << size;
    ASSERT_EQ(replica.get_batch_count(), 54U);
    replica.shut_down();
    ASSERT_EQ(replica.start().damage, "") << size;
    replica.expect_log();
    replica.crash();
  }
}

TEST_F(DamageTest, CutLastSegmentWithoutTheBufferLeavesAPrefixAndRecovers) {
  replica.start();
  replica.write_blocks(18);
  replica.shut_down();
  replica.save_files("whole");
  const fs::path last = replica.list_segment_paths().at(1);
  for (const std::uint64_t size : list_cut_sizes(fs::file_size(last))) {
    replica.restore_files("whole");
    fs::resize_file(last, size);
    ASSERT_NE(replica.open_storage().damage, "") << size;
    ASSERT_EQ(replica.get_batch_count(), 45 + 3 * (std::max(size / kBlockAlignment, 1UL) - 1));
    ASSERT_NE(replica.start().damage, "") << size;
    replica.write_blocks(20);
    replica.expect_log();
    replica.crash();
  }
}

TEST_F(DamageTest, RepairRequestGetsAValidBlockAfterADamagedOne) {
  replica.start();
  replica.write_blocks(18);
  replica.shut_down();
  replica.start();
  flip_bit(replica.list_segment_paths()[0], kBlockAlignment + kBlockHeaderSize + 70);
  const auto request_batch = [&](std::uint64_t batch_number) {
    ByteVector records(kMaxBatchRecordSize);
    const auto name = fetch::make_name(fetch::ReplicaObject::kLogRange, batch_number, batch_number);
    records.resize(replica.get_storage().create_object_store()->read_object(name, 0, records).size);
    return records;
  };
  EXPECT_TRUE(request_batch(1).empty());
  EXPECT_TRUE(std::ranges::equal(request_batch(8), log.get_batch(8).record.bytes));
}

TEST_F(DamageTest, FlippedBitInAStateFileIsDamage) {
  replica.start();
  replica.write_blocks(2);
  replica.shut_down();
  replica.save_files("whole");
  for (const fs::path& path : {get_disk_state_path(replica.options.data_directory),
                               get_shutdown_record_path(replica.options.data_directory)}) {
    for (std::uint64_t offset = 0; offset < fs::file_size(path); offset += 13) {
      flip_bit(path, offset);
      ASSERT_NE(replica.start().damage, "") << path << offset;
      ASSERT_EQ(replica.get_batch_count(), 6U);
      replica.crash();
      replica.restore_files("whole");
    }
  }
}

TEST_F(DamageTest, FlippedBitInACommittedBufferEntryIsDamage) {
  replica.start();
  replica.commit_batches(3);
  replica.crash();
  replica.save_files("whole");
  const DigestedBatch first = log.get_batch(1);
  const std::uint64_t size =
      sizeof(EntryHeader) + first.digests.size_bytes() + first.record.bytes.size();
  for (std::uint64_t offset = offsetof(EntryHeader, record_size); offset < size; offset += 3) {
    flip_bit(replica.options.buffer_path, kBufferHeaderSize + offset);
    ASSERT_NE(replica.start().damage, "") << offset;
    replica.write_blocks(1);
    replica.expect_log();
    replica.crash();
    replica.restore_files("whole");
  }
}

// Three replicas with the same 150 batches in differently sized blocks, and a checkpoint at the
// end.
class RepairTest : public testing::Test {
 protected:
  RepairTest() {
    for (std::uint8_t id = 0; id < kReplicaCount; ++id) {
      TestReplica& replica = replicas.emplace_back(log, id, kMemoryFileSystem);
      replica.start();
      replica.write_blocks(id == 0 ? 50 : 15, id == 0 ? 3 : 10);
      replica.write_checkpoint();
      // Readers then use the segments, and not the buffer.
      replica.shut_down();
      replica.start();
    }
    paths = replicas[0].list_segment_paths();
  }

  void run_repairs(int step_count = 300) {
    for (int step = 0; step < step_count; ++step, now += std::chrono::milliseconds(50)) {
      for (std::size_t id = 0; id < kReplicaCount; ++id) network.poll_replica(id, now);
    }
  }

  // Replica 1 answers each request for a range with batches 46 to `last_batch_number` of a fork.
  void forge_batches(std::uint64_t last_batch_number) {
    TestLog forged(4, 200, 46);
    ByteVector records;
    for (std::uint64_t number = 46; number <= last_batch_number; ++number) {
      const ByteSpan bytes = forged.get_batch(number).record.bytes;
      records.insert(records.end(), bytes.begin(), bytes.end());
    }
    network.filter_response = [this, records](std::size_t source, const fetch::ReadRequest& request,
                                              ByteVector& bytes, bool& is_last) {
      if (source != 1) return true;
      bytes.resize(request.size);
      bytes.resize(fetch::read_from_memory(records, request.offset, bytes).size);
      forged_byte_count += bytes.size();
      is_last = false;
      return true;
    };
  }

  void expect_repaired(TestReplica& replica) {
    const StorageStatus status = replica.get_storage().get_status();
    EXPECT_GT(status.repaired_segment_count, 0U);
    EXPECT_EQ(status.damaged_segment_count, 0U);
    for (const SegmentId id : list_segments(replica.options.data_directory)) {
      EXPECT_FALSE(verify_segment(get_segment_path(replica.options.data_directory, id), id).damage);
    }
    replica.write_blocks(2);
    replica.shut_down();
    EXPECT_EQ(replica.start().damage, "");
    replica.expect_log();
  }

  TestLog log;
  std::deque<TestReplica> replicas;
  std::vector<fs::path> paths;
  TestNetwork network{replicas};
  std::size_t forged_byte_count = 0;
  MonotonicTime now{};
};

TEST_F(RepairTest, FlippedBitBelowTheCheckpointLeavesTheReplicaIntactAndIsRepaired) {
  TestReplica& replica = replicas[0];
  replica.shut_down();
  replica.save_files("whole");
  std::mt19937 random(1);
  for (int round = 0; round < 60 && !HasFailure(); ++round) {
    const fs::path& path = paths[round % paths.size()];
    const std::uint64_t offset = align_down(random() % fs::file_size(path), kBlockAlignment) +
                                 random() % (round % 3 == 0 ? kBlockHeaderSize : kBlockAlignment);
    SCOPED_TRACE(testing::Message() << path << offset);
    flip_bit(path, offset);
    ASSERT_EQ(replica.start().damage, "");
    ASSERT_EQ(replica.get_batch_count(), 150U);
    run_repairs(30);
    expect_repaired(replica);
    replica.crash();
    replica.restore_files("whole");
  }
}

TEST_F(RepairTest, ReaderServesNoDamagedBytesAndStartsTheRepair) {
  run_repairs(5);
  flip_bit(paths.back(), kBlockAlignment + kBlockHeaderSize + 80);
  const auto reader = replicas[0].get_storage().create_reader();
  EXPECT_TRUE(reader->read_batches(136, 136, 0).empty());
  EXPECT_EQ(replicas[0].get_storage().get_status().damaged_segment_count, 1U);
  run_repairs(5);
  EXPECT_EQ(check_records(reader->read_batches(136, 136, 0), log, 136), 1U);
  expect_repaired(replicas[0]);
}

class LossyRepairTest : public RepairTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(HasOutages, LossyRepairTest, testing::Bool());

TEST_P(LossyRepairTest, AllSegmentsAreRefetchedOverALossyLink) {
  replicas[0].shut_down();
  fs::remove_all(paths[0].parent_path());
  ASSERT_EQ(replicas[0].start().damage, "");
  network.is_lost = [this, count = 0](auto...) mutable {
    if (!GetParam()) return ++count % 7 < 5;
    // The links are down for five of seven steps, and lose single messages in between.
    return now.time_since_epoch() / std::chrono::milliseconds(50) % 7 < 5 || ++count % 11 == 0;
  };
  run_repairs();
  expect_repaired(replicas[0]);
}

TEST_F(RepairTest, MissingCutAndHeaderlessSegmentsAreRepairedTogether) {
  fs::resize_file(paths[0], 5 * kBlockAlignment);
  fs::remove(paths[1]);
  flip_bit(paths[2], 20);
  flip_bit(paths[3], 20);
  run_repairs();
  expect_repaired(replicas[0]);
}

TEST_F(RepairTest, HeaderOfAnEmptyLastSegmentIsRewritten) {
  TestReplica& replica = replicas[0];
  replica.get_storage().close_day(replica.get_storage().get_durable_index());
  run_repairs(1);
  const SegmentId id = make_segment_id(log.get_tip(150));
  const fs::path path = get_segment_path(replica.options.data_directory, id);
  flip_bit(path, 20);
  run_repairs();
  EXPECT_FALSE(verify_segment(path, id).damage);
}

TEST_F(RepairTest, RepairDoesNotUseTheDiskReserve) {
  TestReplica& replica = replicas[0];
  flip_bit(paths[0], 2 * kBlockAlignment + 500);
  replica.options.disk_reserve_bytes = std::uint64_t{1} << 60;
  replica.start();
  run_repairs();
  EXPECT_EQ(replica.get_storage().get_status().damaged_segment_count, 1U);
  replica.options.disk_reserve_bytes = 0;
  replica.start();
  run_repairs();
  expect_repaired(replica);
}

TEST_F(RepairTest, TwoDamagedReplicasRepairEachOther) {
  network.is_lost = [](std::size_t source, std::size_t target) {
    return source == 2 || target == 2;
  };
  flip_bit(paths[0], 2 * kBlockAlignment + 500);
  flip_bit(replicas[1].list_segment_paths()[0], 4 * kBlockAlignment + 500);
  run_repairs();
  expect_repaired(replicas[0]);
  expect_repaired(replicas[1]);
}

TEST_F(RepairTest, PeerThatAnswersSlowlyLosesItsTurn) {
  MonotonicTime answer_time = now;
  network.filter_response = [&](std::size_t source, auto&&...) {
    if (source != 1) return true;
    if (now < answer_time) return false;
    answer_time = now + std::chrono::milliseconds(400);
    return true;
  };
  fs::remove(paths[1]);
  run_repairs(40);
  expect_repaired(replicas[0]);
}

TEST_F(RepairTest, PeerThatSendsOneFalseBatchAndStopsLosesItsTurn) {
  forge_batches(46);
  fs::remove(paths[1]);
  run_repairs();
  EXPECT_GT(forged_byte_count, 0U);
  expect_repaired(replicas[0]);
}

TEST_F(RepairTest, ConsistentForgedChainIsNeverInstalled) {
  forge_batches(90);
  network.is_lost = [](std::size_t, std::size_t target) { return target == 2; };
  fs::remove(paths[1]);
  run_repairs(30);
  EXPECT_GT(forged_byte_count, 0U);
  EXPECT_FALSE(fs::exists(paths[1]));
  EXPECT_TRUE(replicas[0].get_storage().create_reader()->read_batches(46, 46, 0).empty());

  network.is_lost = [](auto...) { return false; };
  run_repairs(8);
  expect_repaired(replicas[0]);
}

}  // namespace
}  // namespace slotlog::storage
