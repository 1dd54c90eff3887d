#include <fstream>

#include "config/layout.h"
#include "engine/output_files.h"
#include "engine_store/indexed_files.h"
#include "unit/engine/engine_fixture.h"

namespace slotlog::engine {
namespace {

using testing::ElementsAre;

class DurabilityTest : public EngineTest {
 protected:
  // An engine's event thread may use a member.
  ~DurabilityTest() override { hosts_ = {}; }

  std::vector<std::uint64_t> list_snapshots() const {
    return list_file_indexes(get_engine_directory(0) / "snapshots", ".snapshot");
  }

  void damage_snapshot(std::uint64_t index, std::uint64_t offset) const {
    flip_bit(make_indexed_path(get_engine_directory(0) / "snapshots", index, ".snapshot"), offset);
  }

  std::uint64_t read_retain_from_index() const {
    std::uint64_t index = 0;
    std::ifstream(config::get_retain_from_path(config_, {})) >> index;
    return index;
  }

  std::atomic<bool> has_write_failed_ = false;
};

TEST_F(DurabilityTest, KeepsTheNewestSnapshotOfTheDurableLog) {
  hosts_[0].max_durable_index = 250;
  start_engines();
  commit_up_to(600);
  EXPECT_THAT(list_snapshots(), ElementsAre(0, 200, 300, 500, 600));
  start_engine(0);
  commit_up_to(700);
  EXPECT_THAT(list_snapshots(), ElementsAre(0, 200, 300, 600, 700));
  EXPECT_EQ(read_retain_from_index(), 200U);

  hosts_[0].max_durable_index = 700;
  run_until([&] { return read_retain_from_index() == 600; });
  EXPECT_THAT(list_snapshots(), ElementsAre(0, 600, 700));
}

TEST_F(DurabilityTest, RetainsTheWholeLogUntilASnapshotIsDurable) {
  hosts_[0].max_durable_index = 50;
  start_engines();
  commit_up_to(300);
  EXPECT_EQ(read_retain_from_index(), 1U);
}

TEST_F(DurabilityTest, OutputSurvivesTheDamageOfEverySnapshot) {
  start_engines();
  commit_up_to(350);
  for (Host& host : hosts_) {
    host.engine.reset();
    host.first_index = 201;
  }
  damage_snapshot(200, 200'000);
  damage_snapshot(300, 12);
  start_engine(0);
  run_until([&] { return get_status(0).damaged_snapshot_count == 2; });
  start_engine(0);
  start_engine(1);
  commit_up_to(370);
  read_to_end(reader_->open_stream({.firm = 0}));
}

TEST_F(DurabilityTest, FailedWriteOfOutputIsRetried) {
  options_.report_event = [this](std::string_view text) {
    if (text.starts_with("cannot store output")) has_write_failed_ = true;
  };
  start_engine(0);
  start_engine(1);
  commit_up_to(50);
  read_to_end(reader_->open_stream({.firm = 1}));
  const auto path = make_indexed_path(get_engine_directory(0) / "output", 1, ".output");
  std::filesystem::create_directory(path);
  last_index_ = 100;
  run_until([&] { return has_write_failed_.load(); });
  std::filesystem::remove(path);
  commit_up_to(250);
  start_engine(0);
  commit_up_to(270);
  read_to_end(reader_->open_stream({.firm = 0}));
}

TEST_F(DurabilityTest, ARemovedPendingDirectoryBlocksNoSnapshot) {
  start_engine(0);
  start_engine(1);
  commit_up_to(150);
  ASSERT_TRUE(std::filesystem::remove(get_engine_directory(0) / "output" / "pending"));
  commit_up_to(250);
}

TEST_F(DurabilityTest, ARestoreClearsTheBacklogOfAbandonedWrites) {
  Context context(options_);
  OutputFiles files(context, [] {});
  const auto path = make_indexed_path(get_engine_directory(0) / "output", 1, ".output");
  std::filesystem::create_directory(path);
  constexpr std::uint32_t kBlockSize = 32 * 1024;
  const auto block = std::make_shared<OutputBlock>(OutputBlock{1, 2, ByteVector(kBlockSize)});
  for (std::uint64_t offset = 0; offset < 3 * kMebibyte; offset += kBlockSize) {
    files.append_block({.size = kBlockSize, .segment = 1, .offset = offset}, block);
  }
  files.recover_segments(100, 100);
  EXPECT_EQ(files.get_backlog_bytes(), 0U);
}

TEST_F(DurabilityTest, ReplayingEnginesServeNoStream) {
  last_index_ = 80;
  for (Host& host : hosts_) host.max_sent_index = 40;
  start_engines();
  const OutputStreamHandle stream = reader_->open_stream({.firm = 0});
  run_until([&] { return get_status(0).applied_index == 40 && reader_->is_stalled(); });
  EXPECT_EQ(reader_->get_status(stream), OutputStreamStatus::kOpening);
  EXPECT_EQ(message_counts_[stream], 0U);

  for (Host& host : hosts_) host.max_sent_index = last_index_;
  read_to_end(stream);
}

TEST_F(DurabilityTest, AnEngineWithoutACommittedIndexLags) {
  hosts_[0].first_index = 50;
  hosts_[0].reports_first_index = true;
  hosts_[0].answers_progress_queries = false;
  hosts_[2].is_replica_silent = true;
  last_index_ = 80;
  start_engine(0);
  for (int count = 0; count < 20; ++count) {
    wait_for_reports(0, 1);
    ASSERT_EQ(hosts_[0].report.state, protocol::EngineState::kLagging);
  }
  EXPECT_EQ(get_status(0).applied_index, 0U);
}

TEST_F(DurabilityTest, AnEngineWithoutACommittedIndexRequestsNoTick) {
  hosts_[0].machine.timer_ns = 1'000'000;
  hosts_[0].is_replica_silent = true;
  last_index_ = 80;
  start_engine(0);
  wait_for_reports(0, 5);
  EXPECT_EQ(hosts_[0].tick_request_count, 0U);
  hosts_[0].is_replica_silent = false;
  run_until([&] { return hosts_[0].tick_request_count != 0; });
}

TEST_F(DurabilityTest, AStalledEngineKeepsTheReportedCommittedIndex) {
  hosts_[0].max_sent_index = 40;
  last_index_ = 80;
  start_engine(0);
  run_until([&] { return get_status(0).applied_index == 40; });
  hosts_[0].first_index = 50;
  for (int count = 0; count < 100; ++count) {
    run_step();
    ASSERT_EQ(get_status(0).committed_index, 80U);
  }
}

}  // namespace
}  // namespace slotlog::engine
