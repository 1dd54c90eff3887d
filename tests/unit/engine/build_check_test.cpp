#include "config/config_file.h"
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

}  // namespace
}  // namespace slotlog::engine
