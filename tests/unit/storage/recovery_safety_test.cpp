// Operator recovery with a lying replica, with damage and with interruptions.

#include <deque>

#include "protocol/view.h"
#include "storage/checkpoints/checkpoint_files.h"
#include "storage/offline/log_recovery.h"
#include "storage/segments/segment_format.h"
#include "unit/checkpointer/replaced_keyring.h"
#include "unit/storage/test_replica.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;
using namespace protocol;

class RecoverySafetyTest : public testing::Test {
 protected:
  // Each block has three batches. Replica 2 follows `last_log`.
  void start_replicas(std::array<std::uint64_t, 3> block_counts, TestLog& last_log) {
    for (std::uint8_t id = 0; id < kReplicaCount; ++id) {
      TestReplica& replica = replicas.emplace_back(id == 2 ? last_log : log, id, kMemoryFileSystem);
      replica.start();
      replica.write_blocks(block_counts[id]);
      options[ReplicaId{id}] = replica.options;
    }
  }

  static void prepare_batches(TestReplica& replica, TestLog& source, View view,
                              std::uint64_t last) {
    for (std::uint64_t number = replica.get_batch_count() + 1; number <= last; ++number) {
      replica.publish_batch(source.get_batch(number));
    }
    const RankedPosition position{view, source.get_tip(last).position};
    replica.get_store().save_vote_record({position, position});
  }

  void crash_replicas() {
    for (TestReplica& replica : replicas) replica.crash();
  }

  void cut_power() {
    crash_replicas();
    for (const TestReplica& replica : replicas) fs::remove(replica.options.buffer_path);
  }

  void expect_next_generation(std::uint64_t batch_count) {
    for (TestReplica& replica : replicas) {
      ++replica.options.owner.cluster.generation;
      const StoredState& state = replica.start();
      EXPECT_EQ(state.damage, "");
      EXPECT_TRUE(state.table.encode_table() == log.make_table(batch_count).encode_table());
      const auto reader = replica.get_storage().create_reader();
      for (std::uint64_t number = 1; number <= batch_count; ++number) {
        EXPECT_EQ(check_records(reader->read_batches(number, number, kFrameSize), log, number), 1U);
      }
      replica.crash();
      --replica.options.owner.cluster.generation;
    }
  }

  // Fails each sync of a recovery in turn, from the same files, and then repeats the recovery.
  void check_interruptions(std::optional<ReplicaId> source, std::uint64_t batch_count) {
    const LogTip committed_twice = LogRecovery(options, source).get_plan().committed_twice;
    for (const TestReplica& replica : replicas) replica.save_files("stopped");
    for (int sync_count = 1; !HasFailure(); ++sync_count) {
      SCOPED_TRACE(sync_count);
      for (const TestReplica& replica : replicas) replica.restore_files("stopped");
      try {
        const SyncHook hook([count = 0, sync_count](const fs::path&) mutable {
          return ++count == sync_count ? EIO : 0;
        });
        LogRecovery(options, source).start_next_generation();
        EXPECT_GT(sync_count, 1);
        break;
      } catch (const std::system_error&) {
        LogRecovery recovery(options, source);
        EXPECT_LE(recovery.get_plan().committed_twice.next_index, committed_twice.next_index);
        recovery.start_next_generation();
      }
      expect_next_generation(batch_count);
    }
    expect_next_generation(batch_count);
  }

  TestLog log;
  TestLog fork{4, 200, 31};
  std::deque<TestReplica> replicas;
  PerReplica<Options> options;
};

class ForgedVoteTest : public RecoverySafetyTest,
                       public testing::WithParamInterface<std::uint64_t> {};

TEST_P(ForgedVoteTest, DoesNotReplaceWhatTwoReplicasPrepared) {
  start_replicas({10, 10, 10}, log);
  prepare_batches(replicas[0], log, View{0}, 33);
  prepare_batches(replicas[1], log, View{0}, 33);
  prepare_batches(replicas[2], fork, View{GetParam()}, 40);
  crash_replicas();
  const RecoveryPlan plan = LogRecovery(options, std::nullopt).get_plan();
  EXPECT_TRUE(plan.is_lossless);
  EXPECT_EQ(plan.kept, log.get_tip(33));
}

INSTANTIATE_TEST_SUITE_P(Views, ForgedVoteTest, testing::Values(0, 4, 900));

TEST_F(RecoverySafetyTest, VotesThatNothingRefutesAreDisputed) {
  start_replicas({10, 0, 10}, log);
  prepare_batches(replicas[0], log, View{0}, 33);
  prepare_batches(replicas[2], fork, View{0}, 40);
  crash_replicas();
  fs::remove(replicas[1].options.buffer_path);
  const RecoveryPlan plan = LogRecovery(options, std::nullopt).get_plan();
  EXPECT_FALSE(plan.is_lossless);
  EXPECT_TRUE(plan.has_conflicting_votes());
  EXPECT_EQ(plan.undisputed, log.get_tip(30));
  EXPECT_EQ(LogRecovery(options, ReplicaId{0}).get_plan().kept, log.get_tip(33));
}

TEST_F(RecoverySafetyTest, ForgedCommitDoesNotRefutePreparedBatches) {
  start_replicas({10, 10, 14}, fork);
  prepare_batches(replicas[0], log, View{0}, 33);
  prepare_batches(replicas[1], log, View{0}, 33);
  prepare_batches(replicas[2], fork, View{0}, 42);
  crash_replicas();
  const RecoveryPlan plan = LogRecovery(options, std::nullopt).get_plan();
  EXPECT_FALSE(plan.is_lossless);
  EXPECT_TRUE(plan.has_conflicting_votes());
  check_interruptions(ReplicaId{0}, 33);
}

TEST_F(RecoverySafetyTest, CertificateOfAFormerKeyDoesNotRefutePreparedBatches) {
  start_replicas({10, 10, 10}, log);
  prepare_batches(replicas[0], log, View{0}, 33);
  prepare_batches(replicas[1], log, View{0}, 33);
  View pair_view{};
  while (is_member(pair_view, ReplicaId{0})) pair_view = View{get_value(pair_view) + 1};
  prepare_batches(replicas[2], fork, pair_view, 40);
  const consensus::ReplacedKeyring keyring(2);
  const consensus::ReplacedKeyring stolen_keyring(consensus::ReplacedKeyring::kFormerKeySeed + 1);
  const Authenticator authenticator({}, keyring);
  ViewRecord record;
  auto& [subject, signatures] = record.certificate;
  record.highest_signed = subject = {pair_view, log.get_tip(30).position};
  signatures[ReplicaId{1}] = Authenticator({}, stolen_keyring).sign_position(subject);
  signatures[ReplicaId{2}] = authenticator.sign_position(subject);
  replicas[2].get_store().save_view_record(record);
  crash_replicas();
  const RecoveryPlan plan = LogRecovery(options, std::nullopt, {&authenticator}).get_plan();
  const bool hides_loss = plan.is_lossless && plan.kept != log.get_tip(33);
  EXPECT_FALSE(hides_loss);
}

TEST_F(RecoverySafetyTest, UncertifiedTableStaysWithTheSource) {
  start_replicas({10, 10, 12}, log);
  replicas[2].write_checkpoint();
  crash_replicas();
  LogRecovery(options, std::nullopt).start_next_generation();
  EXPECT_THAT(list_table_files(replicas[0].options.data_directory), testing::IsEmpty());
  expect_next_generation(36);
}

TEST_F(RecoverySafetyTest, InterruptedRecoveryWithSourceKeepsBufferedBatches) {
  start_replicas({9, 10, 8}, log);
  replicas[1].commit_batches(2);
  prepare_batches(replicas[1], log, View{0}, 35);
  crash_replicas();
  check_interruptions(ReplicaId{1}, 35);
}

TEST_F(RecoverySafetyTest, InterruptedRecoveryKeepsTheBlocksAfterDamage) {
  start_replicas({40, 38, 0}, log);
  cut_power();
  flip_bit(replicas[0].list_segment_paths().at(0), 3 * kBlockAlignment);
  flip_bit(replicas[1].list_segment_paths().at(1), 3 * kBlockAlignment + 300);
  check_interruptions(std::nullopt, 120);
}

TEST_F(RecoverySafetyTest, BufferedBatchesAfterDamageSurviveAStartAndARecovery) {
  start_replicas({40, 10, 0}, log);
  // A new buffer lacks the damaged batches.
  replicas[0].shut_down();
  replicas[0].start();
  replicas[0].commit_batches(5);
  crash_replicas();
  fs::remove(replicas[2].options.buffer_path);
  flip_bit(replicas[0].list_segment_paths().at(0), 3 * kBlockAlignment);
  check_interruptions(std::nullopt, 125);
  for (const TestReplica& replica : replicas) replica.restore_files("stopped");
  EXPECT_NE(replicas[0].start().damage, "");
  replicas[0].crash();
  check_interruptions(std::nullopt, 125);
}

TEST_F(RecoverySafetyTest, DamageAtTheTipOfAShorterLogIsNoDivergence) {
  start_replicas({12, 5, 0}, log);
  replicas[0].write_checkpoint();
  cut_power();
  flip_bit(replicas[0].list_segment_paths().at(0), 5 * kBlockAlignment + 300);
  const RecoveryPlan plan = LogRecovery(options, std::nullopt).get_plan();
  EXPECT_FALSE(plan.has_divergence());
  EXPECT_FALSE(plan.missing_batch_number);
  EXPECT_EQ(plan.kept, log.get_tip(36));
}

TEST_F(RecoverySafetyTest, OnlyALaterFlushProvesDamage) {
  TestLog large_log(30, 4000);
  start_replicas({0, 0, 0}, large_log);
  TestReplica& replica = replicas[2];
  replica.shut_down();
  replica.options.buffer_bytes = replica.options.segment_bytes = 16 * kFrameSize;
  replica.start();
  replica.write_blocks(1);
  replica.write_blocks(1, 100);
  cut_power();
  const fs::path segment = replica.list_segment_paths().at(0);
  ASSERT_GT(fs::file_size(segment), 2 * kFrameSize);
  flip_bit(segment, kFrameSize / 2);
  const RecoveryPlan plan = LogRecovery(options, std::nullopt).get_plan();
  EXPECT_FALSE(plan.missing_batch_number);
  EXPECT_EQ(plan.kept, large_log.get_tip(3));
  flip_bit(segment, kFrameSize / 2);
  flip_bit(segment, kBlockAlignment);
  EXPECT_EQ(LogRecovery(options, std::nullopt).get_plan().missing_batch_number, 1U);
}

}  // namespace
}  // namespace slotlog::storage
