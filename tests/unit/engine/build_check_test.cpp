#include "base/whole_file.h"
#include "config/config_file.h"
#include "config/layout.h"
#include "unit/engine/engine_fixture.h"

namespace slotlog::engine {
namespace {

using protocol::EngineState;

class BuildCheckTest : public EngineTest {
 protected:
  void serve_up_to(std::uint64_t index) {
    start_engines();
    for (std::uint32_t replica = 0; replica < hosts_.size(); ++replica) wait_until_healthy(replica);
    commit_up_to(index);
  }

  // Engine 0 serves false output, and no snapshot is due.
  void diverge_from_only_peer() {
    hosts_[0].machine.false_output_index = 40;
    start_engine(0);
    start_engine(1);
    run_until([&] { return hosts_[0].report.state == EngineState::kRunning; });
    commit_up_to(60);
    run_until([&] { return hosts_[0].report.state == EngineState::kDiverged; });
  }
};

TEST_F(BuildCheckTest, AReplayThatChangesServedOutputStopsTheEngine) {
  serve_up_to(150);
  hosts_[0].machine.false_output_index = 120;
  start_engine(0);
  EXPECT_THROW(wait_until_healthy(0), InputError);
}

TEST_F(BuildCheckTest, ANewBuildWithoutAMarkServesNothing) {
  serve_up_to(150);
  wipe_host(0, 0);
  options_.rules_configuration = "new";
  start_engine(0);
  run_until([&] {
    return get_status(0).restored_snapshot_index == 100 || get_status(0).applied_index == 150;
  });
  wait_for_reports(0, 5);
  EXPECT_EQ(get_status(0).applied_index, 100U);
  EXPECT_EQ(hosts_[0].report.state, EngineState::kLagging);
}

TEST_F(BuildCheckTest, ACopiedLogWithoutABuildIsNotReplayed) {
  config_.predecessor_generations = {config_.generation};
  config_.generation_first_indexes = {51};
  cluster_.set_generation(config_.generation += 10, config_.generation_first_indexes);
  config::save_cluster_config(config_);
  last_index_ = 50;
  start_engine(0);
  wait_for_reports(0, 5);
  EXPECT_EQ(get_status(0).applied_index, 0U);
  EXPECT_EQ(hosts_[0].report.state, EngineState::kLagging);
}

TEST_F(BuildCheckTest, ASnapshotThatTheCheckSkippedIsTakenAfterIt) {
  logs_digests_ = false;
  start_engines();
  wait_until_healthy(0);
  last_index_ = 150;
  run_until([&] { return get_status(0).applied_index == 150; });
  hosts_[0].engine.reset();
  std::filesystem::remove(get_snapshot_path(0, 100));
  start_engine(0);
  wait_until_healthy(0);
  run_until([&] { return std::filesystem::exists(get_snapshot_path(0, 100)); });
  logs_digests_ = true;
  commit_up_to(250);
  EXPECT_EQ(get_status(0).fetched_snapshot_count, 0U);
  read_output_without(2);
}

TEST_F(BuildCheckTest, AnEngineServesOnlyOnceItsDeclarationIsDurable) {
  hosts_[0].max_durable_index = 0;
  start_engines();
  commit_up_to(50);
  wait_until_healthy(1);
  wait_for_reports(0, 5);
  EXPECT_EQ(hosts_[0].report.state, EngineState::kLagging);
  hosts_[0].max_durable_index = 50;
  wait_until_healthy(0);
}

TEST_F(BuildCheckTest, AnEngineThatDivergedBeforeServingStoresNoMark) {
  hosts_[0].machine.false_output_index = 40;
  hosts_[0].max_durable_index = 0;
  start_engine(0);
  start_engine(1);
  last_index_ = 150;
  // A start restores the engine's own snapshot unless the log has a peer's other digest.
  run_until([&] {
    return hosts_[0].report.state == EngineState::kDiverged && get_status(0).applied_index == 150 &&
           ledger_.engines[protocol::ReplicaId{1}].digests[0].index == protocol::LogIndex{100};
  });
  const auto read_mark_file = [&] {
    return read_whole_file(config::get_live_state_path(config_, {link::Role::kEngine, 0})).value();
  };
  // The engine stops after the step in which it starts to serve.
  const ByteVector initial_bytes = read_mark_file();
  hosts_[0].max_durable_index = 150;
  run_until([&] { return read_mark_file() != initial_bytes; });
  hosts_[0].machine.false_output_index = 0;
  start_engine(0);
  EXPECT_NO_THROW(commit_up_to(250));
}

TEST_F(BuildCheckTest, AnOlderEqualMarkDoesNotEndADivergence) {
  diverge_from_only_peer();
  // The only common mark is now the one before the first entry.
  hosts_[1].max_sent_index = last_index_++;
  run_until([&] { return get_status(0).applied_index == last_index_; });
  wait_for_reports(0, 10);
  hosts_[0].machine.false_output_index = 0;
  start_engine(0);
  hosts_[1].max_sent_index = UINT64_MAX;
  EXPECT_NO_THROW(commit_up_to(150));
}

TEST_F(BuildCheckTest, ADivergedEngineStoresNoMarkAfterItsPeerHasStopped) {
  diverge_from_only_peer();
  hosts_[1].engine.reset();
  run_until([&] { return hosts_[0].report.peer_count == 0; });
  hosts_[0].machine.false_output_index = 0;
  start_engine(0);
  start_engine(1);
  EXPECT_NO_THROW(commit_up_to(150));
}

}  // namespace
}  // namespace slotlog::engine
