#include "engine/output_votes.h"

#include <gtest/gtest-spi.h>

#include "base/whole_file.h"
#include "config/config_file.h"
#include "unit/engine/engine_fixture.h"

namespace slotlog::engine {
namespace {

using namespace protocol;
using testing::ElementsAre;

// The engines are stopped. Each has three segments with both peers' votes, and cannot replay them.
class OutputVotesTest : public EngineTest {
 protected:
  OutputVotesTest() {
    start_engines();
    commit_up_to(350);
    for (const std::uint32_t replica : {0, 1, 2}) wait_for_votes(replica);
    for (Host& host : hosts_) {
      host.engine.reset();
      host.first_index = 301;
    }
  }

  Context make_context(std::uint32_t replica) {
    options_.replica = replica;
    return Context(options_);
  }

  void wait_for_votes(std::uint32_t replica) {
    const Context context = make_context(replica);
    for (const std::uint64_t first_index : {1, 101, 201}) {
      for (const ReplicaId excluded : kReplicaIds) {
        run_until([&] {
          return find_second_vote(context, read_output_votes(context, first_index), excluded)
              .has_value();
        });
      }
    }
  }

  void fetch_from_engine_0() {
    for (const std::uint32_t replica : {1, 2}) wipe_host(replica, 300);
    start_engines();
    commit_up_to(350);
    for (const std::uint32_t replica : {1, 2}) wait_until_healthy(replica);
  }

  // Gives engine 0 a consistent segment from index 101 with a false message, beside the true votes.
  void falsify_segment() {
    const std::filesystem::path saved_directory = config_.directory / "saved-engine";
    std::filesystem::rename(get_engine_directory(0), saved_directory);
    hosts_[0].first_index = 1;
    hosts_[0].machine.false_output_index = 190;
    start_engine(0);
    run_until([&] { return list_output_indexes(0).size() == 3; });
    hosts_[0].engine.reset();
    std::filesystem::copy(get_engine_directory(0) / "output", saved_directory / "output",
                          std::filesystem::copy_options::overwrite_existing |
                              std::filesystem::copy_options::recursive);
    wipe_host(0, 300);
    std::filesystem::rename(saved_directory, get_engine_directory(0));
  }
};

TEST_F(OutputVotesTest, TwoWipedEnginesFetchSignedOutput) {
  fetch_from_engine_0();
  wait_for_votes(1);
  hosts_[0].engine.reset();
  for (const std::uint32_t firm : {0, 1}) read_to_end(reader_->open_stream({.firm = firm}));
}

TEST_F(OutputVotesTest, ASilentPeerPreventsNoFetch) {
  wipe_host(2, 300);
  start_engine(1);
  start_engine(2);
  ASSERT_NO_FATAL_FAILURE(run_until([&] { return list_output_indexes(2).size() == 3; }));
  for (const std::uint32_t firm : {0, 1}) read_to_end(reader_->open_stream({.firm = firm}));
}

TEST_F(OutputVotesTest, ALyingPeerPreventsNoFetch) {
  falsify_segment();
  wipe_host(2, 300);
  start_engines();
  commit_up_to(350);
  wait_until_healthy(2);
  hosts_[0].engine.reset();
  for (const std::uint32_t firm : {0, 1}) read_to_end(reader_->open_stream({.firm = firm}));
}

TEST_F(OutputVotesTest, ASignedSegmentReplacesItsSlices) {
  wipe_host(1, 0);
  options_.snapshot_interval = 25;
  start_engine(1);
  run_until([&] { return list_output_indexes(1).size() == 14; });
  options_.snapshot_interval = kSnapshotInterval;
  start_engine(0);
  commit_up_to(350);
  hosts_[1].engine.reset();
  hosts_[1].first_index = 301;
  for (const std::uint64_t index : {1, 51}) std::filesystem::remove(get_output_path(1, index));
  // Engine 1 then cannot store what it fetches.
  std::filesystem::create_directories(get_engine_directory(1) / "incomplete-output" / "entry");
  wipe_host(2, 300);
  start_engine(1);
  start_engine(2);
  commit_up_to(350);
  wait_until_healthy(2);
  ASSERT_THAT(list_output_indexes(2), testing::IsSupersetOf({1U, 101U}));
  EXPECT_EQ(list_output_indexes(2).at(1), 101U);
  hosts_[1].engine.reset();
  for (const std::uint32_t firm : {0, 1}) read_to_end(reader_->open_stream({.firm = firm}));
}

TEST_F(OutputVotesTest, AFalseSegmentWithTrueVotesIsRefused) {
  falsify_segment();
  fetch_from_engine_0();
  EXPECT_THAT(list_output_indexes(1), ElementsAre(1, 201));
}

TEST_F(OutputVotesTest, TheVoteOfTheSourceProvesNothing) {
  falsify_segment();
  const Context context = make_context(0);
  OutputVote vote = sign_output_segment(context, 101, 300).value();
  ByteVector votes;
  for (const ReplicaId signer : kReplicaIds) {
    vote.signer = signer;
    append_value(votes, vote);
  }
  replace_file_durably(get_output_path(0, 101, ".votes"), votes);
  fetch_from_engine_0();
  EXPECT_THAT(list_output_indexes(1), ElementsAre(1, 201));
}

TEST_F(OutputVotesTest, UnverifiedOutputIsNotSigned) {
  const Context context = make_context(0);
  EXPECT_FALSE(sign_output_segment(context, 101, 199));
  EXPECT_TRUE(sign_output_segment(context, 101, 200));
}

TEST_F(OutputVotesTest, ARecoveryVoidsTheVotesAboveItsLastKeptIndex) {
  config_.generation = 2;
  config_.generation_first_indexes = {200};
  config::save_cluster_config(config_);
  const Context context = make_context(0);
  EXPECT_TRUE(find_second_vote(context, read_output_votes(context, 1), context.replica));
  EXPECT_FALSE(find_second_vote(context, read_output_votes(context, 101), context.replica));
}

TEST_F(OutputVotesTest, TheVotesOfReplacedKeysAreVoidAndRenewed) {
  for (const std::uint32_t id : {1, 2}) replace_engine_key(id);
  const Context context = make_context(0);
  EXPECT_FALSE(find_second_vote(context, read_output_votes(context, 1), context.replica));
  start_engines();
  wait_for_votes(0);
}

// Expected to fail: nothing distinguishes the only copy of unsigned output from a false one.
TEST_F(OutputVotesTest, TwoWipedEnginesFetchUnsignedOutput) {
  remove_output_votes(0);
  fetch_from_engine_0();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(list_output_indexes(1).size(), 3U), "list_output_indexes");
}

}  // namespace
}  // namespace slotlog::engine
