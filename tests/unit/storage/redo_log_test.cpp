// A buffer on disk whose syncs go to its redo log.

#include "base/whole_file.h"
#include "storage/buffer/buffer_file.h"
#include "unit/storage/test_replica.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;
using namespace protocol;

class RedoLogTest : public testing::Test {
 protected:
  RedoLogTest() {
    log.set_max_block_order_count(4);
    replica.options.lane_count = 2;
    replica.options.is_buffer_on_disk = true;
    replica.start();
  }

  [[nodiscard]] ByteVector read_file() const {
    return read_whole_file(replica.options.buffer_path).value_or(ByteVector{});
  }

  // Returns the number of fdatasync calls.
  int sync_vote(std::uint64_t batch_number) {
    handles.push_back(replica.publish_batch(log.get_batch(batch_number)));
    replica.get_store().save_vote_record({{View{1}, log.get_tip(batch_number).position}});
    int count = 0;
    const SyncHook hook([&](const fs::path&) { return ++count, 0; });
    replica.get_storage().sync_buffer();
    return count;
  }

  // Returns the offsets of the sectors that the sync has changed.
  std::vector<std::size_t> list_sectors_of_vote(std::uint64_t batch_number) {
    const ByteVector before = read_file();
    EXPECT_EQ(sync_vote(batch_number), 1);
    const ByteVector after = read_file();
    std::vector<std::size_t> offsets;
    for (std::size_t offset = 0; offset < after.size(); offset += kSectorSize) {
      if (std::memcmp(&before[offset], &after[offset], kSectorSize) != 0) offsets.push_back(offset);
    }
    EXPECT_FALSE(offsets.empty());
    return offsets;
  }

  // Starts from the saved files with other contents in one sector.
  const StoredState& open_with_sector(std::size_t offset, ByteSpan contents) {
    replica.crash();
    replica.restore_files("whole");
    File(replica.options.buffer_path, O_WRONLY).write_at(offset, contents.first(kSectorSize));
    return replica.open_storage();
  }

  TestLog log{8, 2000};
  TestReplica replica{log, 0, kMemoryFileSystem};
  std::vector<BatchHandle> handles;
};

TEST_F(RedoLogTest, MostSyncsTakeOneCallAndAllSurviveARestart) {
  int call_count = 0;
  for (std::uint64_t number = 1; number <= 40; ++number) call_count += sync_vote(number);
  // The log has been full several times.
  EXPECT_GT(call_count, 41);
  EXPECT_LT(call_count, 50);
  const StoredState& state = replica.start();
  EXPECT_EQ(state.damage, "");
  EXPECT_EQ(state.uncommitted_batches, handles);
  EXPECT_EQ(state.vote_record.voted.position, log.get_tip(40).position);
  // That start has written the records in place, and emptied the log.
  sync_vote(41);
  EXPECT_EQ(replica.start().uncommitted_batches, handles);
}

TEST_F(RedoLogTest, AnyUnwrittenSectorUndoesOnlyTheInterruptedSync) {
  sync_vote(1);
  const ByteVector before = read_file();
  const std::vector<std::size_t> offsets = list_sectors_of_vote(2);
  replica.save_files("whole");
  for (const std::size_t offset : offsets) {
    const StoredState& state = open_with_sector(offset, ByteSpan(before).subspan(offset));
    EXPECT_EQ(state.damage, "") << offset;
    EXPECT_EQ(state.vote_record.voted.position, log.get_tip(1).position) << offset;
    EXPECT_EQ(state.uncommitted_batches.size(), 1U) << offset;
  }
}

TEST_F(RedoLogTest, DamageToTheNewestSyncIsNoInterruptedWrite) {
  const std::vector<std::size_t> offsets = list_sectors_of_vote(1);
  const ByteVector whole = read_file();
  replica.save_files("whole");
  for (const std::size_t offset : offsets) {
    ByteVector flipped(&whole[offset], &whole[offset] + kSectorSize);
    flipped[offset / kSectorSize % 32] ^= std::byte{1};
    EXPECT_NE(open_with_sector(offset, flipped).damage, "") << offset;
    EXPECT_NE(open_with_sector(offset, ByteVector(kSectorSize)).damage, "") << offset;
    // A misdirected write of an older sector.
    EXPECT_NE(open_with_sector(offset, ByteSpan(whole).last(kSectorSize)).damage, "") << offset;
  }
}

TEST_F(RedoLogTest, LostWriteOfAnEarlierSyncIsDamage) {
  const ByteVector before = read_file();
  const std::vector<std::size_t> offsets = list_sectors_of_vote(1);
  sync_vote(2);
  replica.save_files("whole");
  for (const std::size_t offset : {offsets.front(), offsets.back()}) {
    EXPECT_NE(open_with_sector(offset, ByteSpan(before).subspan(offset)).damage, "");
  }
}

TEST_F(RedoLogTest, FileWithoutItsRedoLogIsDamaged) {
  sync_vote(1);
  replica.crash();
  fs::resize_file(replica.options.buffer_path, get_buffer_file_size(replica.options.buffer_bytes));
  EXPECT_NE(replica.open_storage().damage, "");
}

}  // namespace
}  // namespace slotlog::storage
