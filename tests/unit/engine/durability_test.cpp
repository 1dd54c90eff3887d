#include <malloc.h>

#include <thread>

#include "engine/output_history.h"
#include "engine_store/engine_store.h"
#include "unit/engine/engine_fixture.h"

namespace slotlog::engine {
namespace {

class DurabilityTest : public EngineTest {
 protected:
  // An engine's event thread may use a member.
  ~DurabilityTest() override { hosts_ = {}; }

  std::atomic<bool> has_write_failed_ = false;
};

TEST_F(DurabilityTest, KeepsTheNewestSnapshotOfTheDurableLog) {
  hosts_[0].max_durable_index = 250;
  start_engines();
  commit_up_to(600);
  run_until([&] { return list_snapshots(0) == std::vector<std::uint64_t>{200, 300, 500, 600}; });
  start_engine(0);
  commit_up_to(700);
  run_until([&] { return list_snapshots(0) == std::vector<std::uint64_t>{200, 300, 600, 700}; });
  EXPECT_EQ(read_retain_from_index(0), 200U);

  hosts_[0].max_durable_index = 700;
  run_until([&] { return read_retain_from_index(0) == 600; });
  run_until([&] { return list_snapshots(0) == std::vector<std::uint64_t>{600, 700}; });
}

TEST_F(DurabilityTest, RetainsTheWholeLogUntilASnapshotIsDurable) {
  hosts_[0].max_durable_index = 50;
  start_engines();
  commit_up_to(300);
  EXPECT_EQ(read_retain_from_index(0), 1U);
}

TEST_F(DurabilityTest, OutputSurvivesTheDamageOfEverySnapshot) {
  start_engines();
  commit_up_to(350);
  for (Host& host : hosts_) {
    host.engine.reset();
    host.first_index = 201;
  }
  flip_bit(get_snapshot_path(0, 200), 200'000);
  flip_bit(get_snapshot_path(0, 300), 12);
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
  const std::filesystem::path path = get_engine_directory(0) / "output";
  std::filesystem::remove(path);
  last_index_ = 100;
  run_until([&] { return has_write_failed_.load(); });
  std::filesystem::create_directory(path);
  commit_up_to(250);
  start_engine(0);
  commit_up_to(270);
  read_to_end(reader_->open_stream({.firm = 0}));
}

TEST_F(DurabilityTest, ARestoreClearsTheBacklogOfAbandonedWrites) {
  Context context(options_);
  const StoredOutput stored(context.directory);
  OutputFiles files(context, stored, [] {});
  files.restart_chain(0, ++context.restore_number, {});
  const auto block = std::make_shared<OutputBlock>(OutputBlock{1, 2, ByteVector(kMaxBlockBytes)});
  // The directory is missing, so each write fails.
  for (int count = 0; count < 100; ++count) files.append_block(0, block);
  EXPECT_EQ(files.get_backlog_bytes(), 100 * kMaxBlockBytes);
  files.restart_chain(100, ++context.restore_number, {});
  run_until([&] { return files.get_backlog_bytes() == 0; });
}

TEST_F(DurabilityTest, TrimsNothingBelowACertificateThatIsNotDurable) {
  logs_digests_ = false;
  hosts_[0].max_durable_index = 270;
  start_engines();
  last_index_ = 280;
  run_until([&] { return list_snapshots(0).size() == 2; });
  logs_digests_ = true;
  commit_up_to(400);
  wait_for_reports(0, 3);
  EXPECT_EQ(read_retain_from_index(0), 1U);
}

TEST_F(DurabilityTest, AnUncertifiedSnapshotSurvivesARestart) {
  logs_digests_ = false;
  start_engines();
  last_index_ = 250;
  run_until([&] {
    return std::ranges::all_of(std::array{0, 1, 2}, [&](std::uint32_t replica) {
      return read_manifest(get_engine_directory(replica)).value().snapshots.size() == 2;
    });
  });
  stop_and_trim(200);
  logs_digests_ = true;
  start_engines();
  commit_up_to(270);
  EXPECT_EQ(get_status(0).restored_snapshot_index, 200U);
  read_output_without(2);
}

TEST_F(DurabilityTest, AReplayDeletesNoStoredOutput) {
  start_engines();
  commit_up_to(350);
  stop_and_trim(200);
  flip_bit(get_snapshot_path(0, 300), 12);
  hosts_[0].max_sent_index = 250;
  start_engine(0);
  run_until([&] { return get_status(0).applied_index == 250; });
  hosts_[0].engine.reset();
  EXPECT_TRUE(MessageReader(get_engine_directory(0)).find_message(0, 150));
}

TEST_F(DurabilityTest, ALostManifestLosesNoFile) {
  start_engines();
  commit_up_to(350);
  stop_and_trim(300);
  for (const std::uint32_t replica : {0, 1}) {
    std::filesystem::remove(storage::get_manifest_path(get_engine_directory(replica)));
    start_engine(replica);
  }
  commit_up_to(370);
  EXPECT_EQ(get_status(0).fetched_snapshot_count + get_status(1).fetched_snapshot_count, 0U);
  start_engine(2);
  for (const std::uint32_t replica : {0, 1}) wait_until_healthy(replica);
  read_output_without(2);
}

// An allocation that outlives each block would fragment the heap.
TEST_F(DurabilityTest, AStoredBlockKeepsNoMemory) {
#ifdef SLOTLOG_SANITIZED
  GTEST_SKIP() << "mallinfo2() does not count a sanitizer's allocations";
#endif
  constexpr std::size_t kBlocksPerSegment = 100;
  // These blocks exceed the cache.
  constexpr std::size_t kSegmentCount = 25;
  // The size of a block's location.
  constexpr std::size_t kMaxBytesPerBlock = sizeof(Extent);
  reader_.reset();
  Context context(options_);
  const EngineStore store(context.directory, config_, [](std::string_view /*text*/) {});
  OutputHistory history(context, store.get_output(), [] {});
  history.restart_history({});
  std::uint64_t index = 0;
  const ByteVector payload(kMaxOutputSize);
  const auto store_segments = [&] {
    for (std::size_t count = 0; count < kSegmentCount; ++count) {
      const ByteVector record =
          encode_list(std::vector{protocol::OutputRecord{protocol::LogIndex{++index}, payload}});
      for (std::size_t size = 0; size < kBlocksPerSegment * kMaxBlockBytes; size += record.size()) {
        history.append_record(0, record);
      }
      history.finish_segment(index, /*ends_chain=*/false);
      ASSERT_TRUE(
          client::run_until([&] { return context.finished_segments.pop_value().has_value(); },
                            [] { std::this_thread::sleep_for(std::chrono::milliseconds(1)); }));
    }
  };
  store_segments();
  const std::size_t initial_bytes = mallinfo2().uordblks;
  store_segments();
  EXPECT_LT(mallinfo2().uordblks,
            initial_bytes + kSegmentCount * kBlocksPerSegment * kMaxBytesPerBlock);
}

TEST_F(DurabilityTest, OutputBeyondTheCacheIsReadFromTheOpenSegment) {
  Context context(options_);
  const EngineStore store(context.directory, config_, [](std::string_view /*text*/) {});
  OutputHistory history(context, store.get_output(), [] {});
  history.restart_history({});
  constexpr std::uint64_t kRecordCount = 10'000;
  const ByteVector payload(kMaxOutputSize);
  for (std::uint64_t index = 1; index <= kRecordCount; ++index) {
    history.append_record(
        0, encode_list(std::vector{protocol::OutputRecord{protocol::LogIndex{index}, payload}}));
    // Only a block that has been written leaves the cache.
    if (index == kRecordCount - 100) {
      run_until([&] {
        return std::ranges::any_of(
            std::filesystem::directory_iterator(context.directory / "output"),
            [](const auto& entry) { return entry.file_size() > 8 * kMebibyte; });
      });
    }
  }
  OutputCursor cursor;
  std::uint64_t record_count = 0;
  run_until([&] {
    for (const auto& record :
         decode_list<protocol::OutputRecord>(history.read_chunk(cursor).records)) {
      EXPECT_EQ(get_value(record.index), ++record_count);
    }
    return cursor.next_sequence > kRecordCount;
  });
  EXPECT_EQ(record_count, kRecordCount);
  EXPECT_TRUE(cursor.table_cache) << "no block came from the disk";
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
  hosts_[0].reads_other_replicas = true;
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
