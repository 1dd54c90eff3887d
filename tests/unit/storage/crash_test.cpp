// Crashes at arbitrary points: `kill -9`, power loss and a failing disk.

#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <deque>
#include <thread>

#include "base/file_io.h"
#include "base/whole_file.h"
#include "storage/buffer/buffer_format.h"
#include "storage/buffer/redo_log.h"
#include "storage/segments/segment_verification.h"
#include "unit/storage/test_replica.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;
using namespace protocol;

constexpr std::uint64_t kPipelineLength = 3;

// Drives a store as a follower does. Each step votes for one batch and commits an earlier one.
class Follower {
 public:
  Follower(TestReplica& replica, TestLog& log, const StoredState& state)
      : replica_(&replica), log_(&log), published_count_(replica.get_batch_count()) {
    for (const BatchHandle handle : state.uncommitted_batches) {
      if (replica.get_store().get_batch(handle).record.header.position ==
          log.get_tip(published_count_ + 1).position) {
        handles_.push_back(handle);
        ++published_count_;
      } else {
        replica.get_store().discard_batch(handle);
      }
    }
  }

  // Returns false if the buffer is full.
  bool run_step() {
    Store& store = replica_->get_store();
    const auto handle = replica_->try_publish_batch(log_->get_batch(published_count_ + 1));
    if (!handle) return false;
    handles_.push_back(*handle);
    const RankedPosition voted{View{1}, log_->get_tip(++published_count_).position};
    store.save_vote_record({voted, voted});
    if (published_count_ % 5 == 0) {
      store.save_view_record({.certificate = {voted}, .highest_signed = voted});
      if (const auto branch = replica_->try_publish_batch(log_->get_batch(1))) {
        store.discard_batch(*branch);
      }
    }
    for (; handles_.size() > kPipelineLength; handles_.pop_front()) {
      store.commit_batch(handles_.front());
    }
    return true;
  }

  [[nodiscard]] std::uint64_t get_voted_count() const { return published_count_; }

 private:
  TestReplica* replica_;
  TestLog* log_;
  std::uint64_t published_count_;
  std::deque<BatchHandle> handles_;
};

// The state is that of a Follower at some point after it had completed step `voted_count`.
void check_follower_state(TestReplica& replica, TestLog& log, const StoredState& state,
                          std::uint64_t voted_count) {
  ASSERT_EQ(state.damage, "");
  const Position& voted = state.vote_record.voted.position;
  EXPECT_GE(voted.batch_number, voted_count);
  EXPECT_EQ(voted, log.get_tip(voted.batch_number).position);
  EXPECT_EQ(state.vote_record.voted, state.vote_record.prepared);
  EXPECT_EQ(state.view_record.certificate.subject, state.view_record.highest_signed);
  EXPECT_LE(state.view_record.highest_signed.position.batch_number, voted.batch_number);
  EXPECT_GE(replica.get_batch_count() + kPipelineLength, voted_count);
  EXPECT_LE(replica.get_batch_count(),
            std::max(voted.batch_number, kPipelineLength) - kPipelineLength);
  EXPECT_EQ(state.table.get_tip(), log.get_tip(replica.get_batch_count()));
  EXPECT_GE(Follower(replica, log, state).get_voted_count(), voted.batch_number);
  replica.expect_log();
}

[[noreturn]] void run_until_killed(TestReplica& replica, TestLog& log,
                                   std::uint64_t last_batch_number,
                                   std::atomic<std::uint64_t>& voted_count) {
  Follower follower(replica, log, replica.start());
  std::thread([&] {
    while (true) replica.get_storage().poll_writer();
  }).detach();
  while (follower.get_voted_count() < last_batch_number) {
    const bool has_voted = follower.run_step();
    replica.get_storage().sync_buffer();
    if (has_voted) voted_count = follower.get_voted_count();
  }
  while (true) ::pause();
}

// The parameters are Options::is_buffer_on_disk, and whether batches are stored as cuts.
class KillTest : public testing::TestWithParam<std::tuple<bool, bool>> {};

INSTANTIATE_TEST_SUITE_P(Durability, KillTest, testing::Combine(testing::Bool(), testing::Bool()),
                         [](const auto& test) {
                           return std::string(std::get<0>(test.param) ? "Disk" : "Memory") +
                                  (std::get<1>(test.param) ? "Cuts" : "");
                         });

TEST_P(KillTest, KillAtRandomPointsLosesNothing) {
  constexpr std::uint64_t kRoundCount = 100;
  constexpr std::uint64_t kMaxBatchesPerRound = 200;
  const auto [is_on_disk, has_cuts] = GetParam();
  TestLog log(4, has_cuts ? 4000 : 1000);
  if (has_cuts) log.set_max_block_order_count(2);
  log.get_batch(kRoundCount * (kMaxBatchesPerRound + 1) + 2);
  TestReplica replica(log, 0, kMemoryFileSystem);
  replica.options.is_buffer_on_disk = is_on_disk;
  auto& voted_count = *new (::mmap(nullptr, sizeof(std::uint64_t), PROT_READ | PROT_WRITE,
                                   MAP_SHARED | MAP_ANONYMOUS, -1, 0)) std::atomic<std::uint64_t>();
  std::mt19937 random(1);
  for (std::uint64_t round = 0; round < kRoundCount && !HasFailure(); ++round) {
    // A surviving buffer may have more regions than there are lanes, or fewer.
    if (has_cuts) replica.options.lane_count = static_cast<std::uint32_t>(1 + round / 3 % 3);
    const std::uint64_t first_count = voted_count;
    const pid_t child = ::fork();
    if (child == 0) run_until_killed(replica, log, first_count + kMaxBatchesPerRound, voted_count);
    // Every fourth kill aims at start-up, and the others at the stream of votes.
    const std::uint64_t kill_count = first_count + (round % 4 == 0 ? 0 : 1 + random() % 100);
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
    if (round % 4 == 0) std::this_thread::sleep_for(std::chrono::microseconds(random() % 20'000));
    while (voted_count < kill_count && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::yield();
    }
    ::kill(child, SIGKILL);
    int status = 0;
    ::waitpid(child, &status, 0);
    ASSERT_EQ(WTERMSIG(status), SIGKILL);
    ASSERT_GE(voted_count, kill_count);
    check_follower_state(replica, log, replica.start(), voted_count);
    replica.write_checkpoint();
    (round % 7 == 0) ? replica.shut_down() : replica.crash();
  }
  ::munmap(&voted_count, sizeof(std::uint64_t));
}

TEST(DoubleBufferedTest, WriterStoppedAtAnyInstructionLeavesAWholeValue) {
  using Value = std::array<std::uint64_t, 512>;
  using Shared = DoubleBuffered<Value>;
  SlotChecksums checksums{};
  auto* shared = new (::mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE,
                             MAP_SHARED | MAP_ANONYMOUS, -1, 0)) Shared();
  const pid_t child = ::fork();
  if (child == 0) {
    for (Value value{};; value.fill(value[0] + 1)) shared->set_value(value, checksums);
  }
  for (int count = 0; count < 200; ++count) {
    std::this_thread::sleep_for(std::chrono::microseconds(200));
    ::kill(child, SIGSTOP);
    ::waitpid(child, nullptr, WUNTRACED);
    EXPECT_THAT(shared->get_value(), testing::Each(shared->get_value()[0]));
    ::kill(child, SIGCONT);
  }
  ::kill(child, SIGKILL);
  ::waitpid(child, nullptr, 0);
  ::munmap(shared, sizeof(Shared));
}

// Overwrites a random half of the sectors of `path` that differ from `synced`.
void revert_unsynced_sectors(const fs::path& path, ByteSpan synced, std::mt19937& random) {
  const ByteVector current = read_whole_file(path).value_or(ByteVector{});
  const File file(path, O_WRONLY);
  const std::array<std::byte, kSectorSize> zeros{};
  for (std::size_t offset = 0; offset < current.size(); offset += kSectorSize) {
    const ByteSpan old = offset < synced.size() ? synced.subspan(offset, kSectorSize) : zeros;
    if (std::memcmp(old.data(), &current[offset], kSectorSize) != 0 && random() % 2 == 0) {
      file.write_at(offset, old);
    }
  }
}

// The power fails in one of the buffer's three syncs of a start: before the redo log is read, after
// its entries are written in place, or after the root is.
void cut_power_during_start(TestReplica& replica, std::mt19937& random) {
  const fs::path& buffer_path = replica.options.buffer_path;
  ByteVector synced_contents = read_whole_file(buffer_path).value_or(ByteVector{});
  auto remaining_sync_count = static_cast<int>(1 + random() % 3);
  {
    const SyncHook hook([&](const fs::path& path) {
      if (path != buffer_path) return 0;
      if (--remaining_sync_count == 0) replica.save_files("interrupted-start");
      if (remaining_sync_count > 0) synced_contents = read_whole_file(path).value_or(ByteVector{});
      return 0;
    });
    replica.start();
  }
  ASSERT_LE(remaining_sync_count, 0);
  replica.crash();
  replica.restore_files("interrupted-start");
  revert_unsynced_sectors(buffer_path, synced_contents, random);
}

TEST(PowerLossTest, BufferOnDiskSurvivesTheLossOfAnyUnsyncedSectors) {
  TestLog log(40, 2000);
  log.set_max_block_order_count(16);
  TestReplica replica(log, 0, kMemoryFileSystem);
  replica.options.lane_count = 2;
  replica.options.is_buffer_on_disk = true;
  replica.options.segment_bytes = 256 * 1024;
  std::mt19937 random(2);
  for (int round = 0; round < 200 && !HasFailure(); ++round) {
    Follower follower(replica, log, replica.start());
    std::uint64_t synced_count = 0;
    // The power fails during one of the next syncs, of the buffer or of a segment.
    std::uint64_t remaining_sync_count = 1 + random() % 12;
    fs::path failed_path;
    std::map<fs::path, ByteVector> synced_contents;
    for (const fs::path& path :
         {replica.options.buffer_path, replica.list_segment_paths().back()}) {
      synced_contents[path] = read_whole_file(path).value_or(ByteVector{});
    }
    {
      const SyncHook hook([&](const fs::path& path) {
        if (--remaining_sync_count == 0) {
          failed_path = path;
          replica.save_files("power-loss");
        } else if (failed_path.empty()) {
          synced_contents[path] = read_whole_file(path).value_or(ByteVector{});
        }
        return 0;
      });
      while (failed_path.empty()) {
        for (auto count = 1 + random() % 4; count > 0; --count) {
          follower.run_step();
          if (random() % 2 == 0) replica.get_store().get_sync_queue()->submit_group();
        }
        replica.get_storage().sync_buffer();
        if (failed_path.empty()) synced_count = follower.get_voted_count();
        if (random() % 2 == 0) replica.flush();
      }
    }
    replica.crash();
    replica.restore_files("power-loss");
    revert_unsynced_sectors(failed_path, synced_contents[failed_path], random);
    if (random() % 4 == 0) cut_power_during_start(replica, random);
    check_follower_state(replica, log, replica.start(), synced_count);
    replica.write_checkpoint();
  }
  EXPECT_GT(log.make_table(replica.get_batch_count()).get_log_size(), 3 * kMinBufferBytes);
}

TEST(PowerLossTest, FreedSpaceIsNotOverwrittenWhileTheSyncedRootCoversIt) {
  TestLog log(8, 2000);
  TestReplica replica(log, 0, kMemoryFileSystem);
  replica.options.is_buffer_on_disk = true;
  replica.start();
  while (replica.try_commit_batch()) {
  }
  replica.flush();
  const std::uint64_t synced_count = replica.get_batch_count();
  while (replica.try_commit_batch()) {
  }
  replica.get_store().save_view_record({});
  {
    // Every write of the sync but the root's reaches the disk.
    const SyncHook hook([](const fs::path&) { return EIO; });
    EXPECT_THROW(replica.get_storage().sync_buffer(), std::system_error);
  }
  EXPECT_EQ(replica.start().damage, "");
  EXPECT_EQ(replica.get_batch_count(), synced_count);
}

TEST(FailingDiskTest, GivesBackPressureAndLosesNothing) {
  TestLog log(8, 2000);
  TestReplica replica(log);
  replica.start();
  replica.write_blocks(3);
  {
    // The kernel drops the pages of a failed sync.
    const SyncHook hook([](const fs::path& path) {
      if (path.extension() == ".segment") flip_bit(path, fs::file_size(path) - 1);
      return ENOSPC;
    });
    while (replica.try_commit_batch()) replica.get_storage().poll_writer();
    EXPECT_FALSE(replica.get_store().has_headroom());
    const StorageStatus status = replica.get_storage().get_status();
    EXPECT_THAT(status.disk_error, testing::HasSubstr("No space left"));
    EXPECT_EQ(status.durable_index, get_last_index(log.get_tip(9)));
    replica.expect_log();
    EXPECT_THROW(replica.get_storage().shut_down(), std::system_error);
    EXPECT_TRUE(fs::exists(replica.options.buffer_path));
  }
  replica.flush();
  EXPECT_TRUE(replica.get_store().has_headroom());
  EXPECT_EQ(replica.get_storage().get_status().disk_error, "");
  replica.shut_down();
  EXPECT_EQ(replica.start().damage, "");
  replica.expect_log();
}

TEST(FailingDiskTest, EveryStepOfTheWriterCanBeRetried) {
  TestLog log(8, 2000);
  TestReplica replica(log, 0, kMemoryFileSystem);
  replica.start();
  {
    std::mt19937 random(3);
    const SyncHook hook([&](const fs::path&) { return random() % 3 == 0 ? EIO : 0; });
    while (replica.get_batch_count() < 1000) {
      if (!replica.try_commit_batch() || replica.get_batch_count() % 5 == 0) replica.flush();
      if (replica.get_batch_count() % 100 == 0) replica.write_checkpoint();
    }
  }
  replica.shut_down();
  EXPECT_EQ(replica.start().damage, "");
  replica.expect_log();
  EXPECT_EQ(replica.get_storage().take_stored_checkpoints().table.get_tip(), log.get_tip(1000));
}

// A backlog takes several writes, and the writer stages the blocks of one during the one before.
TEST(FailingDiskTest, BacklogSurvivesFailedWritesAndRolls) {
  TestLog log(24, 4000);
  TestReplica replica(log, 0, kMemoryFileSystem);
  replica.options.buffer_bytes = 64 << 20;
  replica.options.segment_bytes = 20 << 20;
  replica.start();
  replica.commit_batches(1600);
  int sync_count = 0;
  const SyncHook hook([&](const fs::path&) {
    const LogIndex durable_index = replica.get_storage().get_durable_index();
    EXPECT_LT(durable_index, get_last_index(log.get_tip(1600)));
    return ++sync_count % 2 == 1 ? EIO : 0;
  });
  while (replica.get_storage().get_durable_index() < get_last_index(log.get_tip(1600))) {
    replica.get_storage().poll_writer();
  }
  EXPECT_EQ(replica.list_segment_paths().size(), 2U);
  LogTip tip;
  for (const fs::path& path : replica.list_segment_paths()) {
    const SegmentVerification result = verify_segment(path, make_segment_id(tip));
    ASSERT_FALSE(result.damage);
    tip = result.tip.value_or(LogTip{});
  }
  EXPECT_EQ(tip, log.get_tip(1600));
}

}  // namespace
}  // namespace slotlog::storage
