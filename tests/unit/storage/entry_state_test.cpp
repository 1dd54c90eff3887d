#include "storage/buffer/buffer_format.h"
#include "unit/storage/test_replica.h"

namespace slotlog::storage {
namespace {

using namespace protocol;

// The parameter selects a buffer on disk.
class EntryStates : public testing::TestWithParam<bool> {};

TEST_P(EntryStates, FlippedBitIsDamageOrChangesNothing) {
  TestLog log;
  TestLog fork(4, 200, 2);
  TestReplica replica{log, 0, kMemoryFileSystem};
  replica.options.is_buffer_on_disk = GetParam();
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
    entry_offset += get_entry_size(batch.record.bytes.size(), batch.order_digests.size());
  }
  EXPECT_EQ(replica.start().damage, "");
}

INSTANTIATE_TEST_SUITE_P(, EntryStates, testing::Bool());

}  // namespace
}  // namespace slotlog::storage
