// What a starting replica concludes from its files, in both durability modes.

#include <sys/resource.h>

#include <csignal>

#include "base/errors.h"
#include "storage/checkpoints/checkpoint_files.h"
#include "storage/format/state_files.h"
#include "unit/storage/test_replica.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;
using namespace protocol;
using testing::HasSubstr;
using testing::ThrowsMessage;

class RestartTest : public testing::TestWithParam<bool> {
 protected:
  RestartTest() { replica.options.is_buffer_on_disk = GetParam(); }

  // Leaves 30 batches in segments, 5 committed in the buffer, and one discarded and two live ones.
  void write_state() {
    replica.start();
    replica.write_blocks(10);
    replica.commit_batches(5);
    replica.publish_batch(log.get_batch(36));
    replica.get_store().discard_batch(replica.publish_batch(TestLog(4, 200, 36).get_batch(36)));
    replica.publish_batch(log.get_batch(37));
    replica.get_store().save_view_record({.seal = {View{9}}});
    replica.get_store().save_vote_record({.voted = {View{9}, log.get_tip(37).position}});
    replica.get_storage().sync_buffer();
  }

  void expect_state(const StoredState& state) {
    ASSERT_EQ(state.damage, "");
    EXPECT_EQ(state.table.encode_table(), log.make_table(35).encode_table());
    EXPECT_EQ(state.view_record.seal.view, View{9});
    EXPECT_EQ(state.vote_record.voted.position, log.get_tip(37).position);
    ASSERT_EQ(state.uncommitted_batches.size(), 2U);
    for (const std::size_t index : {0, 1}) {
      const DigestedBatch batch = replica.get_store().get_batch(state.uncommitted_batches[index]);
      check_records(batch.record.bytes, log, 36 + index);
      EXPECT_TRUE(std::ranges::equal(batch.digests, log.get_batch(36 + index).digests));
    }
    replica.expect_log();
  }

  TestLog log;
  TestReplica replica{log};
};

INSTANTIATE_TEST_SUITE_P(Durability, RestartTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "Disk" : "Memory"; });

TEST_P(RestartTest, GenesisIsIntact) {
  const StoredState& state = replica.open_storage();
  EXPECT_EQ(state.damage, "");
  EXPECT_EQ(state.disk_epoch, Epoch{0});
  EXPECT_EQ(state.table.get_tip(), LogTip{});
}

TEST_P(RestartTest, CrashKeepsEverything) {
  write_state();
  for (const std::uint64_t epoch : {1, 2, 3}) {
    const StoredState& state = replica.start();
    expect_state(state);
    EXPECT_EQ(state.disk_epoch, Epoch{epoch});
    EXPECT_EQ(state.buffer_epoch, Epoch{epoch});
  }
}

TEST_P(RestartTest, CleanShutdownKeepsEverythingAndRemovesTheBuffer) {
  write_state();
  replica.shut_down();
  EXPECT_FALSE(fs::exists(replica.options.buffer_path));
  replica.options.buffer_bytes *= 2;
  expect_state(replica.start());
  expect_state(replica.start());
}

TEST_P(RestartTest, StopBeforeTheEpochBeginsChangesNothing) {
  write_state();
  replica.shut_down();
  replica.open_storage();
  replica.flush();
  replica.open_storage();
  replica.shut_down();
  EXPECT_FALSE(fs::exists(replica.options.buffer_path));
  const StoredState& state = replica.open_storage();
  expect_state(state);
  EXPECT_EQ(state.buffer_epoch, Epoch{1});
}

TEST_P(RestartTest, LostBufferIsDamageBecauseStartingRemovedTheShutdownRecord) {
  write_state();
  replica.shut_down();
  replica.start();
  replica.crash();
  fs::remove(replica.options.buffer_path);
  const StoredState& state = replica.start();
  EXPECT_THAT(state.damage, HasSubstr("no valid shutdown record"));
  EXPECT_EQ(replica.get_batch_count(), 35U);
  replica.expect_log();
}

TEST_P(RestartTest, BackupTakenDuringStartUpHasTheShutdownRecordsEpoch) {
  write_state();
  replica.shut_down();
  write_disk_state(replica.options.data_directory, {replica.options.owner, Epoch{2}});
  const StoredState& state = replica.open_storage();
  EXPECT_EQ(state.disk_epoch, Epoch{2});
  EXPECT_EQ(state.buffer_epoch, Epoch{1});
}

TEST_P(RestartTest, ShutdownRecordCarriesAnUnconfirmedEpoch) {
  write_state();
  replica.open_storage();
  replica.get_store().begin_epoch(Epoch{2}, false);
  replica.shut_down();
  EXPECT_FALSE(fs::exists(replica.options.buffer_path));
  const StoredState& state = replica.open_storage();
  EXPECT_EQ(state.damage, "");
  EXPECT_EQ(state.buffer_epoch, Epoch{2});
}

TEST_P(RestartTest, WipedDiskWithASurvivingBufferIsDamage) {
  write_state();
  replica.crash();
  fs::remove_all(replica.options.data_directory);
  const StoredState& state = replica.start();
  EXPECT_THAT(state.damage, HasSubstr("state is missing"));
  EXPECT_TRUE(state.uncommitted_batches.empty());
  replica.write_blocks(100, 50);
  replica.expect_log();
}

TEST_P(RestartTest, DiskOfAnEarlierEpochIsDamage) {
  replica.start();
  replica.shut_down();
  replica.save_files("backup");
  replica.start();
  replica.crash();
  replica.restore_data_directory("backup");
  EXPECT_THAT(replica.open_storage().damage, HasSubstr("older than the write-ahead buffer"));
}

TEST_P(RestartTest, EarlierDiskOfTheSameEpochIsDamage) {
  replica.start();
  replica.write_blocks(2);
  replica.save_files("backup");
  replica.write_blocks(20, 100);
  replica.crash();
  replica.restore_data_directory("backup");
  EXPECT_THAT(replica.start().damage, HasSubstr("the valid log ends at batch 6,"));
  replica.write_blocks(40, 100);
  replica.expect_log();
}

TEST_P(RestartTest, RecoveringMarkStaysUntilRecoveryFinishes) {
  replica.open_storage();
  replica.get_store().begin_epoch(Epoch{5}, true);
  EXPECT_NE(replica.start().damage, "");
  replica.shut_down();
  EXPECT_FALSE(fs::exists(replica.options.buffer_path));
  EXPECT_NE(replica.start().damage, "");
  replica.write_blocks(2);
  replica.get_store().finish_recovery();
  EXPECT_TRUE(replica.get_storage().get_status().has_obsolete_mark);
  replica.flush();
  EXPECT_FALSE(replica.get_storage().get_status().has_obsolete_mark);
  EXPECT_EQ(replica.start().damage, "");
  replica.expect_log();
}

TEST_P(RestartTest, RestoredDiskDoesNotRemoveTheRecoveringMark) {
  replica.start();
  replica.crash();
  fs::remove(replica.options.buffer_path);
  replica.start();
  replica.crash();
  write_disk_state(replica.options.data_directory, {replica.options.owner, Epoch{2}});
  EXPECT_THAT(replica.open_storage().damage, HasSubstr("has not caught up"));
}

TEST_P(RestartTest, UnlinkedBufferStillShutsDownCleanly) {
  write_state();
  fs::remove(replica.options.buffer_path);
  replica.shut_down();
  expect_state(replica.start());
}

TEST_P(RestartTest, ReplayStartsAtTheNewestValidCheckpoint) {
  replica.start();
  for (int count = 0; count < 3; ++count) {
    replica.write_blocks(20);
    replica.write_checkpoint();
  }
  const CheckpointCertificate certificate{{log.get_tip(60).position}};
  replica.get_storage().get_checkpoint_store().save_certificate(certificate);
  replica.write_blocks(5);
  replica.shut_down();
  const auto tables = list_table_files(replica.options.data_directory);
  ASSERT_EQ(tables.size(), 3U) << "the two newest, and the certified one";
  flip_bit(tables.back(), 100);
  flip_bit(get_checkpoint_journal_path(replica.options.data_directory), 30);
  // Replay would fail if it read this segment.
  fs::remove(replica.list_segment_paths().front());

  const StoredState& state = replica.start();
  EXPECT_EQ(state.damage, "");
  EXPECT_EQ(state.table.encode_table(), log.make_table(195).encode_table());
  const StoredCheckpoints checkpoints = replica.get_storage().take_stored_checkpoints();
  EXPECT_EQ(checkpoints.table.get_tip(), log.get_tip(120));
  EXPECT_EQ(checkpoints.checkpoints.size(), 2U);
  EXPECT_THAT(checkpoints.certificates, testing::ElementsAre(certificate));
}

TEST_P(RestartTest, SecondCopyIsRefusedEvenWithoutTheLockFile) {
  replica.start();
  const auto open_second_copy = [&] { const ReplicaStorage copy(replica.options); };
  EXPECT_THAT(open_second_copy, ThrowsMessage<std::runtime_error>(HasSubstr("already running")));
  fs::remove(replica.options.lock_path);
  EXPECT_THAT(open_second_copy, ThrowsMessage<std::runtime_error>(HasSubstr("already running")));
  EXPECT_EQ(replica.start().damage, "");
}

TEST_P(RestartTest, LackOfSpaceNamesTheByteCount) {
  const auto previous_handler = std::signal(SIGXFSZ, SIG_IGN);
  rlimit previous_limit{};
  ::getrlimit(RLIMIT_FSIZE, &previous_limit);
  const rlimit limit{kMinBufferBytes / 2, previous_limit.rlim_max};
  ::setrlimit(RLIMIT_FSIZE, &limit);
  EXPECT_THAT([&] { replica.open_storage(); },
              ThrowsMessage<std::system_error>(
                  HasSubstr(GetParam() ? "needs 1277952 bytes" : "needs 1212416 bytes")));
  ::setrlimit(RLIMIT_FSIZE, &previous_limit);
  std::signal(SIGXFSZ, previous_handler);
  EXPECT_FALSE(fs::exists(replica.options.buffer_path));
  EXPECT_EQ(replica.start().damage, "");
}

TEST_P(RestartTest, FilesOfAnotherClusterOrALaterGenerationAreRefused) {
  --replica.options.owner.cluster.generation;
  EXPECT_THROW(replica.open_storage(), InputError);
  ++replica.options.owner.cluster.generation;
  replica.options.owner.cluster.name[0] = std::byte{8};
  EXPECT_THROW(replica.open_storage(), InputError);
}

TEST_P(RestartTest, LogOfAnEarlierGenerationIsMovedAside) {
  write_state();
  replica.crash();
  ++replica.options.owner.cluster.generation;
  EXPECT_NE(replica.start().damage, "");
  EXPECT_EQ(replica.get_batch_count(), 0U);
  EXPECT_TRUE(fs::exists(replica.options.data_directory / "superseded-1/segments"));
}

TEST(EpochWrite, FailedRemovalOfTheShutdownRecordIsRetried) {
  TestLog log;
  TestReplica replica(log, 0, kMemoryFileSystem);
  const fs::path path = get_shutdown_record_path(replica.options.data_directory);
  replica.options.run_epoch_write = [&](const std::function<void()>& write) {
    try {
      write();
    } catch (const std::system_error&) {
      fs::remove(path / "entry");
      write();
    }
  };
  replica.start();
  fs::create_directories(path / "entry");
  replica.get_store().begin_epoch(Epoch{100}, false);
  EXPECT_FALSE(fs::exists(path));
}

}  // namespace
}  // namespace slotlog::storage
