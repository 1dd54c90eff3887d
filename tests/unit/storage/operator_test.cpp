// Verification and operator recovery of three replicas.

#include <deque>

#include "base/errors.h"
#include "base/whole_file.h"
#include "storage/checkpoints/checkpoint_files.h"
#include "storage/format/manifest.h"
#include "storage/offline/log_recovery.h"
#include "storage/offline/verification.h"
#include "storage/segments/segment_format.h"
#include "unit/storage/test_replica.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;
using namespace protocol;

class OperatorTest : public testing::Test {
 protected:
  // Replica 2 follows `last_log`.
  void start_replicas(std::array<std::uint64_t, 3> block_counts, TestLog* last_log = nullptr) {
    for (std::uint8_t id = 0; id < kReplicaCount; ++id) {
      TestReplica& replica =
          replicas.emplace_back(id == 2 && last_log ? *last_log : log, id, kMemoryFileSystem);
      replica.start();
      replica.write_blocks(block_counts[id]);
      options[ReplicaId{id}] = replica.options;
    }
  }

  void vote_for_batches(TestReplica& replica, TestLog& source, View view, std::uint64_t last) {
    for (std::uint64_t number = replica.get_batch_count() + 1; number <= last; ++number) {
      replica.publish_batch(source.get_batch(number));
    }
    replica.get_store().save_vote_record({.voted = {view, source.get_tip(last).position}});
  }

  void cut_power(TestReplica& replica) {
    replica.crash();
    fs::remove(replica.options.buffer_path);
  }

  void expect_next_generation(std::uint64_t batch_count) {
    for (TestReplica& replica : replicas) {
      EXPECT_THROW(replica.open_storage(), InputError);
      ++replica.options.owner.cluster.generation;
      options[replica.options.owner.replica] = replica.options;
      const StoredState& state = replica.start();
      EXPECT_EQ(state.damage, "");
      EXPECT_EQ(state.disk_epoch, Epoch{0});
      EXPECT_EQ(state.table.encode_table(), log.make_table(batch_count).encode_table());
    }
    replicas[0].expect_log();
    replicas[1].expect_log();
    EXPECT_TRUE(verify_replicas(options, 2).divergences.empty());
  }

  TestLog log;
  std::deque<TestReplica> replicas;
  PerReplica<Options> options;
};

TEST_F(OperatorTest, VerificationAcceptsPrefixesAndAnEmptyReplica) {
  start_replicas({40, 25, 0});
  replicas[1].shut_down();
  replicas[2].crash();
  fs::remove_all(replicas[2].options.data_directory);
  const Verification verification = verify_replicas(options, 4);
  EXPECT_TRUE(verification.has_passed());
  EXPECT_EQ(verification.replicas[ReplicaId{0}].tip, log.get_tip(120));
  EXPECT_NE(verification.replicas[ReplicaId{2}].skip_reason, "");
}

TEST_F(OperatorTest, VerificationNamesTheFileAndOffsetOfAnyFlippedBit) {
  start_replicas({20, 20, 20});
  replicas[1].write_checkpoint();
  replicas[1].shut_down();
  std::mt19937 random(1);
  for (const auto& entry : fs::recursive_directory_iterator(replicas[1].options.data_directory)) {
    for (int count = 0; entry.is_regular_file() && entry.file_size() > 0 && count < 4; ++count) {
      // The next test covers every byte of the manifest that is in use.
      if (entry.path().filename() == "manifest") break;
      const std::uint64_t offset = random() % entry.file_size();
      flip_bit(entry, offset);
      const auto damage = verify_replicas(options, 2).replicas[ReplicaId{1}].damage;
      flip_bit(entry, offset);
      ASSERT_EQ(damage.size(), 1U) << entry << offset;
      EXPECT_EQ(damage[0].path, entry.path());
      const bool is_segment = entry.path().extension() == ".segment";
      EXPECT_EQ(damage[0].offset, is_segment ? align_down(offset, kBlockAlignment) : 0);
    }
  }
}

TEST_F(OperatorTest, VerificationNamesTheManifestForAnyFlippedBitOfACopy) {
  start_replicas({20, 20, 20});
  replicas[1].write_checkpoint();
  replicas[1].shut_down();
  const fs::path& directory = replicas[1].options.data_directory;
  const fs::path path = get_manifest_path(directory);
  const ByteVector contents = read_whole_file(path).value();
  // Each half starts with a copy, and the rest of it is unused.
  for (const std::size_t first_offset : {std::size_t{0}, contents.size() / 2}) {
    ByteSpan input = ByteSpan(contents).subspan(first_offset);
    ByteSpan copy;
    ASSERT_TRUE(read_value(input, copy));
    const std::size_t end_offset = contents.size() - input.size();
    for (std::size_t offset = first_offset; offset < end_offset; ++offset) {
      flip_bit(path, offset);
      EXPECT_TRUE(is_manifest_damaged(directory)) << offset;
      if (offset == first_offset || offset + 1 == end_offset) {
        const auto damage = verify_replicas(options, 2).replicas[ReplicaId{1}].damage;
        ASSERT_EQ(damage.size(), 1U) << offset;
        EXPECT_EQ(damage[0].path, path);
      }
      flip_bit(path, offset);
    }
  }
}

TEST_F(OperatorTest, VerificationFindsMissingAndCutSegments) {
  start_replicas({40, 40, 40});
  for (TestReplica& replica : replicas) replica.shut_down();
  fs::remove(replicas[0].list_segment_paths().front());
  fs::remove(replicas[1].list_segment_paths().at(1));
  fs::resize_file(replicas[2].list_segment_paths().back(), 2 * kBlockAlignment);
  for (const ReplicaVerification& replica : verify_replicas(options, 2).replicas.values) {
    EXPECT_EQ(replica.damage.size(), 1U);
  }
}

TEST_F(OperatorTest, VerificationFindsTheFirstDivergentBatch) {
  TestLog fork(4, 200, 50);
  start_replicas({40, 10, 30}, &fork);
  const Verification verification = verify_replicas(options, 2);
  EXPECT_FALSE(verification.has_passed());
  ASSERT_EQ(verification.divergences.size(), 1U);
  EXPECT_EQ(verification.divergences[0].batch_number, 50U);
}

TEST_F(OperatorTest, RecoveryRefusesARunningReplica) {
  start_replicas({1, 1, 1});
  EXPECT_THROW(LogRecovery(options, std::nullopt), std::runtime_error);
}

TEST_F(OperatorTest, RecoveryAfterTotalPowerLossKeepsTheLongestLog) {
  start_replicas({20, 40, 30});
  replicas[1].write_certified_checkpoint();
  replicas[1].commit_batches(5);
  for (TestReplica& replica : replicas) cut_power(replica);
  {
    LogRecovery recovery(options, std::nullopt);
    EXPECT_FALSE(recovery.get_plan().is_lossless);
    EXPECT_EQ(recovery.get_plan().kept, log.get_tip(120));
    EXPECT_EQ(recovery.get_plan().committed_twice, log.get_tip(90));
    recovery.start_next_generation();
  }
  expect_next_generation(120);
  EXPECT_TRUE(verify_replicas(options, 2).has_passed());
  EXPECT_EQ(list_table_files(replicas[0].options.data_directory).size(), 1U);
}

TEST_F(OperatorTest, RecoveryWithTwoIntactReplicasKeepsTheHighestVote) {
  start_replicas({10, 9, 10});
  TestLog branch(4, 200, 32);
  vote_for_batches(replicas[0], branch, View{3}, 40);
  replicas[1].commit_batches(2);
  vote_for_batches(replicas[1], branch, View{3}, 33);
  for (const std::uint64_t number : {32, 33, 34}) replicas[1].publish_batch(log.get_batch(number));
  replicas[1].get_store().save_vote_record({.voted = {View{4}, log.get_tip(34).position}});
  const RankedPosition view_start{View{4}, log.get_tip(31).position};
  replicas[1].get_store().save_view_record({{View{4}}, {view_start}, view_start});
  replicas[0].shut_down();
  replicas[1].crash();
  replicas[2].crash();
  fs::remove_all(replicas[2].options.data_directory);
  {
    LogRecovery recovery(options, std::nullopt);
    EXPECT_TRUE(recovery.get_plan().is_lossless);
    EXPECT_EQ(recovery.get_plan().committed, log.get_tip(30));
    recovery.start_next_generation();
  }
  expect_next_generation(34);
}

TEST_F(OperatorTest, RecoveryWithOneIntactReplicaDiscardsItsVotes) {
  start_replicas({10, 0, 0});
  vote_for_batches(replicas[0], log, View{1}, 35);
  replicas[0].crash();
  cut_power(replicas[1]);
  cut_power(replicas[2]);
  {
    LogRecovery recovery(options, std::nullopt);
    EXPECT_FALSE(recovery.get_plan().is_lossless);
    EXPECT_EQ(recovery.get_plan().undisputed, log.get_tip(30));
    recovery.start_next_generation();
  }
  expect_next_generation(30);
}

TEST_F(OperatorTest, RecoveryDisputesWhatFollowsAForkUnlessTwoReplicasAgree) {
  TestLog fork(4, 200, 20);
  start_replicas({10, 4, 30}, &fork);
  for (TestReplica& replica : replicas) replica.crash();
  EXPECT_EQ(LogRecovery(options, ReplicaId{0}).get_plan().undisputed, log.get_tip(19));
  EXPECT_EQ(LogRecovery(options, ReplicaId{2}).get_plan().undisputed, log.get_tip(19));
  EXPECT_EQ(LogRecovery(options, ReplicaId{1}).get_plan().undisputed, log.get_tip(12));
  replicas[1].start();
  replicas[1].write_blocks(5);
  replicas[1].crash();
  EXPECT_EQ(LogRecovery(options, ReplicaId{0}).get_plan().undisputed, log.get_tip(27));
}

TEST_F(OperatorTest, RecoveryMovesADivergentLogAside) {
  TestLog fork(4, 200, 20);
  start_replicas({10, 10, 30}, &fork);
  for (TestReplica& replica : replicas) replica.crash();
  EXPECT_TRUE(LogRecovery(options, std::nullopt).get_plan().has_divergence());
  LogRecovery(options, ReplicaId{1}).start_next_generation();
  expect_next_generation(30);
  EXPECT_TRUE(fs::exists(replicas[2].options.data_directory / "superseded-1"));
}

TEST_F(OperatorTest, RecoveryReadsDamagedBatchesFromAnotherReplicaOrRefuses) {
  start_replicas({40, 20, 0});
  replicas[0].write_checkpoint();
  for (TestReplica& replica : replicas) cut_power(replica);
  const fs::path second_segment = replicas[0].list_segment_paths().at(1);
  flip_bit(second_segment, 10 * kBlockAlignment);
  EXPECT_EQ(LogRecovery(options, std::nullopt).get_plan().missing_batch_number, 73U);
  flip_bit(second_segment, 10 * kBlockAlignment);
  flip_bit(second_segment, 2 * kBlockAlignment);
  LogRecovery recovery(options, std::nullopt);
  EXPECT_FALSE(recovery.get_plan().missing_batch_number);
  recovery.start_next_generation();
  const ReplicaId copy{2};
  ++options[copy].owner.cluster.generation;
  EXPECT_EQ(verify_replicas(options, 2).replicas[copy].tip, log.get_tip(120));
}

class InterruptedRecoveryTest : public OperatorTest, public testing::WithParamInterface<bool> {};

TEST_P(InterruptedRecoveryTest, CanBeRepeated) {
  const bool has_two_intact_replicas = GetParam();
  start_replicas({3, 20, 10});
  replicas[1].commit_batches(2);
  vote_for_batches(replicas[1], log, View{1}, 65);
  replicas[0].crash();
  if (!has_two_intact_replicas) cut_power(replicas[0]);
  replicas[1].crash();
  cut_power(replicas[2]);
  for (int sync_count = 1;; ++sync_count) {
    const SyncHook hook([count = 0, sync_count](const fs::path&) mutable {
      return ++count == sync_count ? EIO : 0;
    });
    try {
      LogRecovery(options, std::nullopt).start_next_generation();
      break;
    } catch (const std::system_error&) {
      ASSERT_LT(sync_count, 100);
    }
  }
  expect_next_generation(has_two_intact_replicas ? 65 : 62);
}

INSTANTIATE_TEST_SUITE_P(IntactReplicas, InterruptedRecoveryTest, testing::Bool());

}  // namespace
}  // namespace slotlog::storage
