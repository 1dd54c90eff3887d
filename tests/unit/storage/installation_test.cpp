#include <set>

#include "storage/segments/log_start.h"
#include "unit/storage/test_network.h"

namespace slotlog::storage {
namespace {

using namespace protocol;

constexpr std::uint64_t kCommittedCount = 30;
constexpr std::uint64_t kCheckpointCount = 32;

// The parameter selects a buffer on disk.
class Installation : public testing::TestWithParam<bool> {
 protected:
  // The replica has voted for batches on both sides of the checkpoint.
  Installation() {
    replica.options.is_buffer_on_disk = GetParam();
    replica.start();
    replica.write_blocks(kCommittedCount / 3);
    for (std::uint64_t number = kCommittedCount + 1; number <= kCheckpointCount + 2; ++number) {
      replica.publish_batch(log.get_batch(number));
    }
    replica.get_store().save_vote_record({voted, {}});
    replica.flush();
  }

  void install_checkpoint(std::uint64_t batch_count) {
    ReplicaStorage& storage = replica.get_storage();
    storage.get_transfer_store().request_installation(make_certified_table(log, batch_count));
    ASSERT_TRUE(storage.is_installation_requested());
    storage.install_requested_checkpoint();
  }

  // Returns the committed batch count.
  std::uint64_t restart_intact() {
    const StoredState& state = replica.start();
    EXPECT_EQ(state.damage, "");
    EXPECT_EQ(state.vote_record.voted, voted);
    EXPECT_EQ(state.uncommitted_batches.size(), 4U);
    EXPECT_EQ(state.table.encode_table(), log.make_table(replica.get_batch_count()).encode_table());
    return replica.get_batch_count();
  }

  TestLog log;
  TestReplica replica{log, 0, kMemoryFileSystem};
  RankedPosition voted{View{3}, log.get_tip(kCheckpointCount + 2).position};
};

TEST_P(Installation, KeepsTheProtocolStateAndContinuesTheLog) {
  install_checkpoint(kCheckpointCount);
  EXPECT_EQ(restart_intact(), kCheckpointCount);
  replica.shut_down();
  EXPECT_EQ(restart_intact(), kCheckpointCount);
  EXPECT_EQ(replica.get_storage().get_status().first_index,
            log.get_tip(kCheckpointCount).next_index);
  EXPECT_TRUE(find_served_base(replica.get_storage()));

  for (const BatchHandle handle : replica.start().uncommitted_batches) {
    replica.get_store().discard_batch(handle);
  }
  replica.commit_batches(5);
  EXPECT_EQ(replica.start().damage, "");
  replica.write_blocks(5);
  replica.trim_log();
  replica.expect_log();
  EXPECT_EQ(replica.get_storage().get_status().damaged_segment_count, 0U);
}

TEST_P(Installation, CheckpointThatTheLogHasReachedChangesNothing) {
  install_checkpoint(kCommittedCount);
  EXPECT_EQ(restart_intact(), kCommittedCount);
  EXPECT_EQ(replica.get_storage().get_status().first_index, LogIndex{1});
}

TEST_P(Installation, DamagedStartFileIsRebuiltAfterTheGap) {
  install_checkpoint(kCheckpointCount);
  for (const BatchHandle handle : replica.start().uncommitted_batches) {
    replica.get_store().discard_batch(handle);
  }
  replica.write_blocks(5);
  replica.shut_down();
  flip_bit(get_log_start_path(replica.options.data_directory), 20);
  EXPECT_EQ(replica.start().damage, "");
  EXPECT_EQ(replica.get_storage().get_status().first_index,
            log.get_tip(kCheckpointCount).next_index);
  replica.expect_log();
}

TEST_P(Installation, CrashAtAnySyncLeavesTheOldLogOrTheNewOne) {
  replica.crash();
  replica.save_files("initial");
  std::set<std::uint64_t> outcomes;
  for (int failing_sync = 0, sync_count = 1; sync_count > failing_sync; ++failing_sync) {
    replica.crash();
    replica.restore_files("initial");
    replica.start();
    sync_count = 0;
    try {
      const SyncHook hook([&](const auto&) { return sync_count++ == failing_sync ? EIO : 0; });
      install_checkpoint(kCheckpointCount);
    } catch (const std::system_error&) {
      ++sync_count;
      outcomes.insert(restart_intact());
    }
  }
  EXPECT_THAT(outcomes, testing::ElementsAre(kCommittedCount, kCheckpointCount));
}

TEST_P(Installation, OldSegmentsStayUntilRetentionRemovesThem) {
  const std::filesystem::path old_segment = replica.list_segment_paths().front();
  install_checkpoint(kCheckpointCount);
  replica.options.retention.bytes = 1;
  for (const BatchHandle handle : replica.start().uncommitted_batches) {
    replica.get_store().discard_batch(handle);
  }
  EXPECT_TRUE(std::filesystem::exists(old_segment));
  replica.write_blocks(20);
  replica.write_certified_checkpoint();
  replica.trim_log();
  EXPECT_FALSE(std::filesystem::exists(old_segment));
  replica.expect_log();
}

INSTANTIATE_TEST_SUITE_P(, Installation, testing::Bool());

}  // namespace
}  // namespace slotlog::storage
