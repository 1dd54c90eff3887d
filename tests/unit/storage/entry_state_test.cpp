#include "storage/buffer/buffer_format.h"
#include "unit/storage/test_replica.h"

namespace slotlog::storage {
namespace {

using namespace protocol;

enum class BufferForm : std::uint8_t { kSharedMemory, kInPlace, kRedoLog };

class EntryStates : public testing::TestWithParam<BufferForm> {};

TEST_P(EntryStates, FlippedBitIsDamageOrChangesNothing) {
  TestLog log;
  TestLog fork(4, 200, 2);
  TestReplica replica{log, 0, kMemoryFileSystem};
  replica.options.is_buffer_on_disk = GetParam() != BufferForm::kSharedMemory;
  replica.options.has_redo_log = GetParam() == BufferForm::kRedoLog;
  replica.start();
  const BatchHandle committed = replica.publish_batch(log.get_batch(1));
  const BatchHandle discarded = replica.publish_batch(fork.get_batch(2));
  replica.publish_batch(log.get_batch(2));
  replica.get_store().commit_batch(committed);
  replica.get_store().discard_batch(discarded);
  replica.get_storage().sync_buffer();
  replica.crash();
  replica.save_files("whole");

  std::uint64_t entry_offset = kBufferHeaderSize;
  for (const DigestedBatch& batch : {log.get_batch(1), fork.get_batch(2), log.get_batch(2)}) {
    for (const unsigned bit : {0, 1, 2, 7, 8, 12, 30, 56, 57, 63}) {
      SCOPED_TRACE(testing::Message() << "offset " << entry_offset << ", bit " << bit);
      {
        const File file(replica.options.buffer_path, O_RDWR);
        std::array<std::uint64_t, 1> word{};
        ASSERT_FALSE(file.read_at(entry_offset, std::as_writable_bytes(std::span(word))).empty());
        word[0] ^= std::uint64_t{1} << bit;
        file.write_at(entry_offset, std::as_bytes(std::span(word)));
      }
      const StoredState& state = replica.open_storage();
      EXPECT_LE(replica.get_batch_count(), 1U);
      if (state.damage.empty()) {
        EXPECT_EQ(replica.get_batch_count(), 1U);
        EXPECT_EQ(state.uncommitted_batches.size(), 1U);
      }
      replica.crash();
      replica.restore_files("whole");
    }
    entry_offset += get_entry_size(batch.record.bytes.size(), batch.digests.size());
  }
  EXPECT_EQ(replica.start().damage, "");
}

INSTANTIATE_TEST_SUITE_P(, EntryStates,
                         testing::Values(BufferForm::kSharedMemory, BufferForm::kInPlace,
                                         BufferForm::kRedoLog));

class SharedMemoryHeader : public testing::Test {
 protected:
  SharedMemoryHeader() {
    replica_.start();
    replica_.commit_batches(1);
    for (std::uint64_t batch_number = 2; batch_number <= 9; ++batch_number) {
      replica_.publish_batch(log_.get_batch(batch_number));
      voted_ = {View{3}, log_.get_batch(batch_number).record.header.position};
      replica_.get_store().save_vote_record({voted_, voted_});
      replica_.get_store().save_view_record({.seal = {View{3}}, .highest_signed = voted_});
    }
    replica_.crash();
  }

  void expect_unchanged(const StoredState& state) const {
    EXPECT_EQ(state.uncommitted_batches.size(), 8U);
    EXPECT_EQ(state.vote_record.voted, voted_);
    EXPECT_EQ(state.vote_record.prepared, voted_);
    EXPECT_EQ(state.view_record.highest_signed, voted_);
    EXPECT_EQ(state.view_record.seal, SealCertificate{View{3}});
    EXPECT_EQ(state.view_record.certificate, PositionCertificate{});
  }

  TestLog log_;
  TestReplica replica_{log_, 0, kMemoryFileSystem};
  RankedPosition voted_;
};

TEST_F(SharedMemoryHeader, FlippedBitIsDamageOrChangesNothing) {
  replica_.save_files("whole");
  for (std::size_t offset = offsetof(BufferHeader, capacity);
       offset < sizeof(BufferHeader) && !HasFailure(); offset += sizeof(std::uint64_t)) {
    SCOPED_TRACE(testing::Message() << "offset " << offset);
    flip_bit(replica_.options.buffer_path, offset);
    if (const StoredState& state = replica_.open_storage(); state.damage.empty()) {
      expect_unchanged(state);
    }
    replica_.crash();
    replica_.restore_files("whole");
  }
  EXPECT_EQ(replica_.start().damage, "");
}

TEST_F(SharedMemoryHeader, HeadAtAnEarlierEntryIsDamage) {
  const DigestedBatch first = log_.get_batch(1);
  const std::array head{get_entry_size(first.record.bytes.size(), first.digests.size())};
  File(replica_.options.buffer_path, O_RDWR)
      .write_at(offsetof(BufferHeader, head), std::as_bytes(std::span(head)));
  EXPECT_NE(replica_.open_storage().damage, "");
}

}  // namespace
}  // namespace slotlog::storage
