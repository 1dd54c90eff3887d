#include <fstream>

#include "storage/archive/archive_verification.h"
#include "storage/checkpoints/checkpoint_files.h"
#include "storage/segments/archived_segments.h"
#include "storage/segments/log_start.h"
#include "unit/storage/test_network.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;
using namespace protocol;
using testing::HasSubstr;

class Retention : public testing::Test {
 protected:
  Retention() {
    replica.options.segment_bytes = 16 * 1024;
    replica.options.retention = {.bytes = 1, .limit_path = get_path("retain-from-index")};
  }

  [[nodiscard]] fs::path get_path(const char* name) const {
    return replica.options.lock_path.parent_path() / name;
  }

  // Each interval fills about two segments.
  void write_intervals(int count) {
    for (; count > 0; --count) {
      replica.write_blocks(6);
      replica.write_certified_checkpoint();
    }
  }

  StorageStatus get_status() { return replica.get_storage().get_status(); }
  std::uint64_t get_first_batch_number() {
    return replica.get_storage().get_transfer_store().get_first_batch_number();
  }
  std::uint64_t get_base_batch_number() {
    const auto base = find_served_base(replica.get_storage());
    return base ? base->position.batch_number : 0;
  }

  static constexpr std::uint64_t kIntervalBatchCount = 18;
  TestLog log;
  TestReplica replica{log, 0, kMemoryFileSystem};
};

TEST_F(Retention, DefaultDeletesNothing) {
  replica.options.retention = {};
  replica.start();
  write_intervals(5);
  replica.trim_log();
  EXPECT_EQ(get_first_batch_number(), 1U);
}

TEST_F(Retention, NothingIsTrimmedWithoutACertificate) {
  replica.start();
  for (int count = 0; count < 5; ++count) {
    replica.write_blocks(6);
    replica.write_checkpoint();
  }
  replica.trim_log();
  EXPECT_EQ(get_first_batch_number(), 1U);
}

TEST_F(Retention, CheckpointsThatReachTheWriterTogetherAllowTrimming) {
  replica.start();
  replica.write_blocks(30);
  for (const std::uint64_t count : {1, 2, 3, 4}) {
    replica.queue_checkpoint(count * kIntervalBatchCount);
  }
  replica.write_certified_checkpoint();
  replica.trim_log();
  EXPECT_GT(get_first_batch_number(), 2 * kIntervalBatchCount);
}

TEST_F(Retention, SegmentThatIsTrimmedDuringVerificationIsNoDamage) {
  replica.start();
  write_intervals(5);
  const Archive archive(replica.options.data_directory);
  write_intervals(1);
  replica.trim_log();
  ASSERT_GT(get_first_batch_number(), archive.get_start().position.batch_number + 1);
  const ReplicaVerification report = verify_archive(archive, 1);
  EXPECT_TRUE(report.damage.empty());
  EXPECT_GT(report.start.next_index, archive.get_start().next_index);
}

TEST_F(Retention, TrimmedLogSurvivesRestartsAndTheLossOfItsNewestTable) {
  replica.start();
  write_intervals(5);
  replica.trim_log();
  const std::uint64_t first_batch_number = get_first_batch_number();
  EXPECT_GT(first_batch_number, 3 * kIntervalBatchCount);
  EXPECT_LE(first_batch_number, 4 * kIntervalBatchCount + 1);
  replica.shut_down();
  flip_bit(list_table_files(replica.options.data_directory).back(), 40);
  EXPECT_EQ(replica.start().damage, "");
  EXPECT_EQ(get_first_batch_number(), first_batch_number);
  replica.expect_log();
  EXPECT_TRUE(replica.get_storage().create_reader()->read_batches(1, 1, 0).empty());
  replica.trim_log();
  EXPECT_EQ(get_status().damaged_segment_count, 0U);
}

TEST_F(Retention, TrimmedLogWithoutAValidTableIsMovedAside) {
  replica.start();
  write_intervals(5);
  replica.trim_log();
  replica.crash();
  for (const fs::path& path : list_table_files(replica.options.data_directory)) flip_bit(path, 40);
  EXPECT_NE(replica.start().damage, "");
  EXPECT_EQ(get_first_batch_number(), 1U);
  EXPECT_TRUE(fs::exists(replica.options.data_directory / "superseded-1"));
}

TEST_F(Retention, DamagedStartFileIsRebuiltFromTheOldestSegment) {
  replica.start();
  write_intervals(5);
  replica.trim_log();
  const std::uint64_t first_batch_number = get_first_batch_number();
  replica.shut_down();
  flip_bit(get_log_start_path(replica.options.data_directory), 20);
  EXPECT_EQ(replica.start().damage, "");
  EXPECT_EQ(get_first_batch_number(), first_batch_number);
  EXPECT_FALSE(is_log_start_damaged(replica.options.data_directory));
}

TEST_F(Retention, SizeLimitKeepsAtLeastThatManyBytes) {
  constexpr std::uint64_t kLimit = 100 * 1024;
  replica.options.retention.bytes = kLimit;
  replica.start();
  write_intervals(10);
  replica.trim_log();
  EXPECT_GE(get_status().retention.segment_bytes, kLimit);
  EXPECT_LT(get_status().retention.segment_bytes, kLimit + replica.options.segment_bytes);
}

TEST_F(Retention, AgeLimitRemovesOnlyOldSegments) {
  replica.options.retention = {.max_age = std::chrono::hours(1)};
  replica.start();
  while (replica.list_segment_paths().size() < 3) replica.write_blocks(1);
  int poll_count = 0;
  replica.run_retention_until([&] { return ++poll_count == 5000; });
  write_intervals(5);
  std::vector<fs::path> paths = replica.list_segment_paths();
  replica.run_retention_until([&] { return ++poll_count == 17'990; });
  EXPECT_EQ(replica.list_segment_paths(), paths);
  replica.run_retention_until([&] { return get_first_batch_number() > 1; });
  replica.trim_log();
  paths.erase(paths.begin(), paths.begin() + 2);
  EXPECT_EQ(replica.list_segment_paths(), paths);
}

// To a replica whose clock has been a year ahead since its start, the files look like this.
TEST_F(Retention, ClockThatStaysAheadExpiresNothing) {
  replica.options.retention = {.max_age = std::chrono::hours(1)};
  replica.start();
  write_intervals(5);
  const std::vector<fs::path> paths = replica.list_segment_paths();
  for (const fs::path& path : std::span(paths).first(4)) {
    fs::last_write_time(path, fs::file_time_type::clock::now() - std::chrono::days(365));
  }
  // Each poll advances the time by 0.2 s, so these take 1,000 s.
  int poll_count = 0;
  replica.run_retention_until([&] { return ++poll_count == 5000; });
  EXPECT_EQ(replica.list_segment_paths(), paths);
  replica.run_retention_until([&] { return get_first_batch_number() > 1; });
}

// To a clock that is 90 minutes ahead, the files look as after that downtime.
TEST_F(Retention, ClockThatStaysSlightlyAheadExpiresNothing) {
  replica.options.retention = {.max_age = std::chrono::hours(1)};
  replica.start();
  write_intervals(5);
  const std::vector<fs::path> paths = replica.list_segment_paths();
  for (const fs::path& path : std::span(paths).first(4)) {
    fs::last_write_time(path, fs::file_time_type::clock::now() - std::chrono::minutes(90));
  }
  int poll_count = 0;
  replica.run_retention_until([&] { return ++poll_count == 5000; });
  EXPECT_EQ(get_first_batch_number(), 1U);
}

TEST_F(Retention, ReplicaThatRestartsOftenExpiresRarelyClosedSegments) {
  replica.options.retention = {.max_age = std::chrono::hours(1)};
  replica.start();
  write_intervals(5);
  auto close_time = fs::file_time_type::clock::now();
  const std::vector<fs::path> paths = replica.list_segment_paths();
  for (auto path = paths.rbegin(); path != paths.rend(); ++path) {
    fs::last_write_time(*path, close_time -= std::chrono::days(1));
  }
  // Four runs of 1,000 s each.
  for (int run_count = 0; run_count < 4; ++run_count) {
    replica.shut_down();
    replica.start();
    int poll_count = 0;
    replica.run_retention_until([&] { return ++poll_count == 5000; });
  }
  EXPECT_GT(get_first_batch_number(), 1U);
}

TEST_F(Retention, StartReportsAMissingSegmentBeforeTheScrubberRuns) {
  replica.options.retention = {};
  replica.start();
  write_intervals(5);
  fs::remove(replica.list_segment_paths()[2]);
  replica.start();
  EXPECT_EQ(get_status().damaged_segment_count, 1U);
}

TEST_F(Retention, PeersBackfillHoldsAnArchivedLog) {
  replica.options.retention.archive_command = "true";
  replica.start();
  write_intervals(3);
  ByteVector output(get_encoded_size(LogTip{}));
  const fetch::ObjectName name = fetch::make_name(fetch::ReplicaObject::kRangeBegin, 0, 2);
  ASSERT_EQ(replica.get_storage().create_object_store()->read_object(name, 0, output).size,
            output.size());
  int poll_count = 0;
  replica.run_retention_until([&] { return ++poll_count == 30; });
  EXPECT_EQ(get_first_batch_number(), 1U);
  replica.run_retention_until([&] { return get_first_batch_number() > 1; });
}

TEST_F(Retention, FailingArchiveCommandKeepsTheSegment) {
  const fs::path archive = get_path("archive-0");
  replica.options.retention.archive_command = "cp \"$1\" " + get_path("archive-$2/").string();
  replica.start();
  write_intervals(3);
  const std::vector<fs::path> paths = replica.list_segment_paths();
  replica.run_retention_until([&] { return !get_status().retention.error.empty(); });
  EXPECT_THAT(get_status().retention.error, HasSubstr("exited with status 1"));
  EXPECT_EQ(replica.list_segment_paths(), paths);

  fs::create_directory(archive);
  replica.run_retention_until([&] { return get_status().retention.trimmed_segment_count == 2; });
  EXPECT_EQ(get_status().retention.error, "");
  for (const fs::path& path : {paths[0], paths[1]}) {
    EXPECT_FALSE(fs::exists(path));
    EXPECT_EQ(std::ranges::count(list_archived_segments(archive),
                                 parse_segment_id(path.filename().string()), &ArchivedSegment::id),
              1);
  }
}

TEST_F(Retention, EngineLimitBoundsTheLogAndTheBase) {
  const auto set_limit = [&](const std::string& text) {
    std::ofstream(replica.options.retention.limit_path) << text;
    replica.trim_log();
  };
  replica.start();
  set_limit("1\n");
  write_intervals(8);
  for (const char* text : {"1\n", "", "999999", "-5\n", "text\n"}) {
    set_limit(text);
    EXPECT_EQ(get_first_batch_number(), 1U) << text;
  }
  const std::uint64_t snapshot_batch_number = 4 * kIntervalBatchCount;
  set_limit(std::to_string(get_value(log.get_tip(snapshot_batch_number).next_index)) + "\n");
  EXPECT_GT(get_first_batch_number(), 1U);
  EXPECT_LE(get_first_batch_number(), get_base_batch_number() + 1);
  EXPECT_LE(get_base_batch_number(), snapshot_batch_number);
}

TEST_F(Retention, BaseAdvancesWhenCertificatesLagByManyTables) {
  constexpr std::uint64_t kLag = 5;
  replica.start();
  for (std::uint64_t count = 1; count <= 4 * kLag; ++count) {
    replica.write_blocks(6);
    replica.write_checkpoint();
    if (count <= kLag) continue;
    replica.get_storage().get_checkpoint_store().save_certificate(
        make_certified_table(log, (count - kLag) * kIntervalBatchCount).certificate);
  }
  replica.flush();
  EXPECT_GE(get_base_batch_number(), 2 * kLag * kIntervalBatchCount);
  EXPECT_LE(list_table_files(replica.options.data_directory).size(), 4U);
}

TEST_F(Retention, PeerHoldPostponesTrimmingUntilItExpires) {
  replica.start();
  write_intervals(5);
  replica.get_storage().get_transfer_store().hold_batches(ReplicaId{1}, kIntervalBatchCount);
  replica.trim_log();
  EXPECT_LE(get_first_batch_number(), kIntervalBatchCount);
  replica.run_retention_until([&] { return get_first_batch_number() > 3 * kIntervalBatchCount; });
}

TEST_F(Retention, SegmentThatNoPeerRepairsIsTrimmedInTheEnd) {
  replica.start();
  write_intervals(5);
  flip_bit(replica.list_segment_paths()[1], 20);
  fs::remove(replica.list_segment_paths()[2]);
  replica.run_retention_until([&] { return get_first_batch_number() > 3 * kIntervalBatchCount; });
  replica.expect_log();
  EXPECT_EQ(get_status().damaged_segment_count, 0U);
}

TEST_F(Retention, JournalOfATrimmedLogIsBounded) {
  replica.start();
  write_intervals(5);
  replica.trim_log();
  const CheckpointCertificate trimmed = make_certified_table(log, 1).certificate;
  for (int round = 0; round < 30; ++round) {
    for (int count = 0; count < 500; ++count) {
      replica.get_storage().get_checkpoint_store().save_certificate(trimmed);
    }
    replica.flush();
  }
  EXPECT_LT(fs::file_size(get_checkpoint_journal_path(replica.options.data_directory)),
            3 * kMinKeptJournalSize);
  replica.crash();
  replica.start();
  EXPECT_EQ(get_base_batch_number(), 5 * kIntervalBatchCount);
}

TEST_F(Retention, FullDiskRefusesNewBatchesAndStillShutsDownCleanly) {
  replica.start();
  replica.commit_batches(50);
  replica.crash();
  replica.options.disk_reserve_bytes = std::uint64_t{1} << 60;
  replica.start();
  EXPECT_EQ(get_status().disk_space.level, DiskLevel::kFull);
  EXPECT_FALSE(replica.get_store().has_headroom());
  EXPECT_FALSE(replica.try_commit_batch());
  replica.shut_down();

  replica.options.disk_reserve_bytes = 0;
  replica.options.disk_warning_percent = 101;
  EXPECT_EQ(replica.start().table.get_tip(), log.get_tip(50));
  EXPECT_EQ(get_status().disk_space.level, DiskLevel::kLow);
  EXPECT_TRUE(replica.try_commit_batch());
}

}  // namespace
}  // namespace slotlog::storage
