// A buffer on disk: groups of changes that another thread syncs.

#include <semaphore>
#include <thread>

#include "base/file_io.h"
#include "base/whole_file.h"
#include "migrate/old_buffer.h"
#include "storage/buffer/buffer_format.h"
#include "storage/buffer/buffer_mirror.h"
#include "storage/format/checksum.h"
#include "storage/format/envelope.h"
#include "unit/storage/test_replica.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;
using namespace protocol;

// The first sector of a buffer on disk, as release 0.3.0 defines it.
struct ReleasedRoot {
  std::uint64_t sync_number = 0;
  Owner owner;
  std::uint64_t capacity = 0;
  Epoch current_epoch{};
  Epoch confirmed_epoch{};
  std::uint8_t is_recovering = 0;
  BufferTail tail;
  std::uint64_t head = 0;
  VoteRecord vote_record;
  std::uint64_t view_record_count = 0;
};
struct ReleasedRootExtension {
  std::uint64_t confirmed_resolved_offset = 0;
  ReleasedRoot tentative;
  std::uint64_t tentative_resolved_offset = 0;
  std::uint64_t entries_checksum = 0;
};
constexpr std::size_t kExtensionOffset = 256;
constexpr auto kExtensionType = static_cast<EnvelopeType>(0x5852'4C53);

class QueuedStoreTest : public testing::Test {
 protected:
  // Without the redo log, each sync writes in place, as otherwise only some do.
  explicit QueuedStoreTest(bool has_redo_log = false) {
    log.set_max_block_order_count(4);
    replica.options.lane_count = 2;
    replica.options.is_buffer_on_disk = true;
    replica.options.has_redo_log = has_redo_log;
    replica.start();
  }

  SyncQueue& get_queue() { return *replica.get_store().get_sync_queue(); }

  BatchHandle vote_for_batch(std::uint64_t batch_number, TestLog& source) {
    const BatchHandle handle = replica.publish_batch(source.get_batch(batch_number));
    replica.get_store().save_vote_record({{View{1}, source.get_tip(batch_number).position}});
    get_queue().submit_group();
    return handle;
  }

  // Syncs, and returns the number of fdatasync calls.
  int count_syncs() {
    int count = 0;
    const SyncHook hook([&](const fs::path&) { return ++count, 0; });
    replica.get_storage().sync_buffer();
    return count;
  }

  // Cuts the power in the next fdatasync. Of its writes, only those of the roots or only the others
  // reach the disk.
  void interrupt_sync(bool keeps_roots) {
    const fs::path& path = replica.options.buffer_path;
    const ByteVector synced = read_whole_file(path).value_or(ByteVector{});
    {
      const SyncHook hook([](const fs::path&) { return EIO; });
      EXPECT_THROW(replica.get_storage().sync_buffer(), std::system_error);
    }
    replica.crash();
    const ByteSpan lost = keeps_roots ? ByteSpan(synced).subspan(kDirectIoAlignment)
                                      : ByteSpan(synced).first(kDirectIoAlignment);
    File(path, O_WRONLY).write_at(keeps_roots ? kDirectIoAlignment : 0, lost);
  }

  // Syncs the buffer's first entry and cuts the power. Leaves the roots of release 0.3.0, in which
  // that sync is only tentative.
  void sync_with_tentative_root() {
    const fs::path& path = replica.options.buffer_path;
    const auto decode_root = [](ByteSpan bytes) {
      const BufferRoot root =
          decode_leading_envelope<BufferRoot>(EnvelopeType::kBufferRoot, bytes).value();
      return ReleasedRoot{root.sync_number,
                          root.owner,
                          root.capacity,
                          root.epochs.current,
                          {},
                          root.epochs.is_recovering,
                          root.tail,
                          root.head,
                          root.vote_record,
                          root.view_record_count};
    };
    ByteVector page(kDirectIoAlignment);
    write_envelope(EnvelopeType::kBufferRoot, decode_root(read_whole_file(path).value()), page);
    replica.get_storage().sync_buffer();
    replica.crash();
    const ByteVector bytes = read_whole_file(path).value();
    const ByteSpan entry_words =
        ByteSpan(bytes).subspan(kBufferHeaderSize, offsetof(EntryHeader, record_size));
    write_envelope(kExtensionType,
                   ReleasedRootExtension{.tentative = decode_root(bytes),
                                         .entries_checksum = compute_checksum(entry_words, 0)},
                   std::span(page).subspan(kExtensionOffset));
    File(path, O_WRONLY).write_at(0, page);
  }

  TestLog log{8, 2000};
  TestReplica replica{log, 0, kMemoryFileSystem};
};

// The parameter selects a buffer with a redo log.
class SyncFormTest : public QueuedStoreTest, public testing::WithParamInterface<bool> {
 protected:
  SyncFormTest() : QueuedStoreTest(GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(HasRedoLog, SyncFormTest, testing::Bool());

TEST_P(SyncFormTest, ManyVotesAndCommitsShareOneSync) {
  const BatchHandle first = vote_for_batch(1, log);
  EXPECT_EQ(count_syncs(), GetParam() ? 1 : 2);
  replica.get_store().commit_batch(first);
  for (std::uint64_t number = 2; number <= 30; ++number) vote_for_batch(number, log);
  EXPECT_LT(get_queue().get_synced_number(), get_queue().get_group_number());
  EXPECT_EQ(count_syncs(), 2);
  EXPECT_EQ(get_queue().get_synced_number(), get_queue().get_group_number());
  EXPECT_EQ(count_syncs(), 0);

  const StoredState& state = replica.start();
  EXPECT_EQ(replica.get_batch_count(), 1U);
  EXPECT_EQ(state.uncommitted_batches.size(), 29U);
  EXPECT_EQ(state.vote_record.voted.position, log.get_tip(30).position);
}

TEST_P(SyncFormTest, ReportsHowLongItsSyncsTake) {
  constexpr Duration kDelay = std::chrono::milliseconds(20);
  const SyncHook hook([&](const fs::path&) {
    std::this_thread::sleep_for(kDelay);
    return 0;
  });
  replica.commit_batches(1);
  replica.commit_batches(1);
  EXPECT_GE(get_queue().get_sync_time(), kDelay);
}

TEST_P(SyncFormTest, RootIsWrittenOnlyAfterTheViewRecordThatItSelects) {
  for (const View view : {View{1}, View{2}}) {
    replica.get_store().save_view_record({.seal = {view}});
    replica.get_storage().sync_buffer();
  }
  replica.get_store().save_view_record({.seal = {View{3}}});
  interrupt_sync(/*keeps_roots=*/true);
  EXPECT_EQ(replica.start().view_record.seal.view, View{2});
}

// The parameter selects a redo log, and the number of the fdatasync call that hangs. Without a redo
// log, 1 is for the data and 2 for the root.
class HangingSyncTest : public QueuedStoreTest,
                        public testing::WithParamInterface<std::pair<bool, int>> {
 protected:
  HangingSyncTest() : QueuedStoreTest(GetParam().first) {}
};
INSTANTIATE_TEST_SUITE_P(CallNumber, HangingSyncTest,
                         testing::Values(std::pair(false, 1), std::pair(false, 2),
                                         std::pair(true, 1)));

TEST_P(HangingSyncTest, OrderingThreadContinuesWhileASyncHangs) {
  std::binary_semaphore has_started(0);
  std::binary_semaphore may_finish(0);
  std::vector<BatchHandle> handles{vote_for_batch(1, log)};
  const std::uint64_t first_number = get_queue().get_group_number();
  {
    int call_count = 0;
    const SyncHook hook([&](const fs::path&) {
      if (++call_count != GetParam().second) return 0;
      has_started.release();
      may_finish.acquire();
      return 0;
    });
    const std::jthread sync_thread([&] { replica.get_storage().poll_sync(); });
    has_started.acquire();
    for (std::uint64_t number = 2; number <= 20; ++number) {
      handles.push_back(vote_for_batch(number, log));
    }
    for (std::size_t index = 0; index < handles.size(); ++index) {
      check_records(replica.get_store().get_batch(handles[index]).record.bytes, log, index + 1);
    }
    EXPECT_LT(get_queue().get_synced_number(), first_number);
    may_finish.release();
  }
  EXPECT_EQ(get_queue().get_synced_number(), first_number);
  EXPECT_EQ(replica.start().vote_record.voted.position, log.get_tip(1).position);
}

TEST_P(SyncFormTest, ConcurrentThreadsKeepTheLogAcrossManyLaps) {
  constexpr std::uint64_t kBatchCount = 3000;
  log.get_batch(kBatchCount);
  {
    const std::jthread sync_thread([&](const std::stop_token& token) {
      while (!token.stop_requested()) {
        if (!replica.get_storage().poll_sync()) std::this_thread::yield();
      }
    });
    const std::jthread writer([&](const std::stop_token& token) {
      while (!token.stop_requested()) replica.get_storage().poll_writer();
    });
    for (std::uint64_t number = 1; number <= kBatchCount;) {
      const auto handle = replica.try_publish_batch(log.get_batch(number));
      get_queue().submit_group();
      if (!handle) continue;
      check_records(replica.get_store().get_batch(*handle).record.bytes, log, number++);
      replica.get_store().commit_batch(*handle);
    }
  }
  replica.get_storage().sync_buffer();
  EXPECT_EQ(replica.start().damage, "");
  EXPECT_EQ(replica.get_batch_count(), kBatchCount);
  replica.expect_log();
}

TEST_P(SyncFormTest, RootWithoutItsEntriesIsIgnored) {
  const BatchHandle first = vote_for_batch(1, log);
  replica.get_storage().sync_buffer();
  replica.get_store().commit_batch(first);
  vote_for_batch(2, log);
  interrupt_sync(/*keeps_roots=*/true);
  const StoredState& state = replica.start();
  EXPECT_EQ(state.damage, "");
  EXPECT_EQ(state.vote_record.voted.position, log.get_tip(1).position);
  EXPECT_EQ(state.uncommitted_batches, std::vector{first});
}

TEST_F(QueuedStoreTest, TentativeRootOfAnEarlierReleaseIsLoaded) {
  vote_for_batch(1, log);
  sync_with_tentative_root();
  migrate::convert_old_buffer(replica.options);
  const StoredState& state = replica.start();
  EXPECT_EQ(state.damage, "");
  EXPECT_EQ(state.vote_record.voted.position, log.get_tip(1).position);
}

TEST_F(QueuedStoreTest, RootIsIgnoredOverTheValidEntriesOfAnEarlierInterruptedSync) {
  TestLog branch(8, 2000, 1);
  branch.set_max_block_order_count(4);
  vote_for_batch(1, branch);
  interrupt_sync(/*keeps_roots=*/false);
  ASSERT_THAT(replica.start().uncommitted_batches, testing::IsEmpty());
  const ByteVector synced = read_whole_file(replica.options.buffer_path).value();
  vote_for_batch(1, log);
  sync_with_tentative_root();
  File(replica.options.buffer_path, O_WRONLY)
      .write_at(kBufferHeaderSize, ByteSpan(synced).subspan(kBufferHeaderSize));
  migrate::convert_old_buffer(replica.options);
  const StoredState& state = replica.start();
  EXPECT_EQ(state.damage, "");
  EXPECT_EQ(state.vote_record.voted.position, Position{});
}

TEST_P(SyncFormTest, DiscardIsSyncedBeforeTheRootThatPassesIt) {
  const BatchHandle handle = vote_for_batch(1, log);
  replica.get_storage().sync_buffer();
  replica.get_store().discard_batch(handle);
  interrupt_sync(/*keeps_roots=*/true);
  EXPECT_EQ(replica.start().uncommitted_batches, std::vector{handle});
  EXPECT_EQ(replica.get_batch_count(), 0U);
}

TEST_F(QueuedStoreTest, FlippedBitInTheNewestSyncedEntryIsDamage) {
  vote_for_batch(1, log);
  replica.get_storage().sync_buffer();
  replica.crash();
  flip_bit(replica.options.buffer_path, kBufferHeaderSize + 100);
  EXPECT_THAT(replica.start().damage, testing::HasSubstr("damaged"));
}

TEST_F(QueuedStoreTest, FlippedBitInTheNewestSyncedEntryIsDamageAfterAPowerLoss) {
  vote_for_batch(1, log);
  ByteVector synced;
  {
    const SyncHook hook([&](const fs::path& path) {
      synced = read_whole_file(path).value();
      return 0;
    });
    replica.get_storage().sync_buffer();
  }
  replica.crash();
  File(replica.options.buffer_path, O_WRONLY).write_at(0, synced);
  flip_bit(replica.options.buffer_path, kBufferHeaderSize + 100);
  EXPECT_THAT(replica.start().damage, testing::HasSubstr("damaged"));
}

}  // namespace
}  // namespace slotlog::storage
