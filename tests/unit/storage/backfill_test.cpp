#include <gtest/gtest-spi.h>
#include <sys/inotify.h>

#include <deque>
#include <thread>

#include "base/whole_file.h"
#include "migrate/node_migration.h"
#include "storage/archive/archive_verification.h"
#include "storage/format/envelope.h"
#include "storage/format/manifest.h"
#include "storage/format/state_files.h"
#include "storage/segments/log_start.h"
#include "storage/segments/segment_verification.h"
#include "unit/storage/test_network.h"

namespace slotlog::storage {
namespace {

using namespace protocol;

constexpr std::uint64_t kBatchCount = 150;

// Replica 0 has installed a checkpoint at the end of the log that its peers hold.
class Backfill : public testing::Test {
 protected:
  Backfill() {
    for (std::uint8_t id = 0; id < kReplicaCount; ++id) {
      TestReplica& replica = replicas.emplace_back(log, id, kMemoryFileSystem);
      replica.options.segment_bytes = 32 * 1024;
      replica.start();
      replica.write_blocks(id == 0 ? 20 : kBatchCount / (id + 1), id + 1);
    }
    get_storage().get_transfer_store().request_installation(make_certified_table(log, kBatchCount));
    get_storage().install_requested_checkpoint();
    replicas[0].start();
    network.filter_response = [this, is_delivered = true](
                                  std::size_t source, const fetch::ReadRequest& request,
                                  ByteVector& bytes, bool& /*is_last*/) mutable {
      // The empty responses after the end of a range share the result of its last bytes.
      if (request.offset == 0 || !bytes.empty()) {
        is_delivered = filter_response(source, request.name.first, bytes);
      }
      return is_delivered;
    };
  }

  ReplicaStorage& get_storage(std::size_t id = 0) { return replicas[id].get_storage(); }

  void run_step() { network.poll_replica(0, now += std::chrono::milliseconds(50)); }

  void run_backfill() {
    for (int step = 0; step < 2000 && get_storage().is_backfilling(); ++step) run_step();
  }

  // Sleeps, so that archive_command does not time out in the simulated time.
  void run_until(const std::function<bool()>& condition) {
    const MonotonicTime deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
    while (!condition()) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      run_step();
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }

  // Restarts replica 0 with retention and an archive, and extends its log beyond the size limit.
  void start_archiving_log() {
    std::filesystem::create_directory(get_archive_path());
    replicas[0].options.retention.bytes = 30 * 1024;
    replicas[0].options.retention.archive_command = "cp \"$1\" " + get_archive_path().string();
    replicas[0].start();
    for (int count = 0; count < 6; ++count) {
      replicas[0].write_blocks(10);
      replicas[0].write_certified_checkpoint();
    }
  }

  // The peers name three ranges, and are then silent until the log's start has risen.
  void trim_during_stall() {
    start_archiving_log();
    filter_response = [range_count = 3](std::size_t, std::uint64_t batch_number,
                                        ByteVector&) mutable {
      return batch_number != 0 || --range_count >= 0;
    };
    run_until([&] {
      return get_storage().get_status().first_index > log.get_tip(kBatchCount).next_index;
    });
    EXPECT_GT(get_archived_range().first, log.get_tip(20).next_index);
  }

  // Requires the whole log. These segments expire unrepaired, while the peers are silent.
  void expire_damaged_segments(std::initializer_list<std::size_t> segment_indexes) {
    write_manifest_section(replicas[0].options.data_directory, ManifestSection::kOriginalLog, {});
    for (const std::size_t index : segment_indexes) {
      flip_bit(replicas[0].list_segment_paths()[index], kBlockAlignment + 20);
    }
    filter_response = [](std::size_t, std::uint64_t, ByteVector&) { return false; };
    start_archiving_log();
    run_until([&] { return get_archived_range().last >= log.get_tip(kBatchCount).next_index; });
    ASSERT_GT(get_archived_range().first, LogIndex{1});
  }

  std::filesystem::path get_archive_path() {
    return replicas[0].options.data_directory / "archive";
  }

  ArchivedRange get_archived_range() {
    return get_storage().get_status().retention.archived_range.value();
  }

  void expect_whole_archive() {
    run_until([&] {
      const ArchivedRange range = get_archived_range();
      return range.first == LogIndex{1} && range.last >= log.get_tip(kBatchCount).next_index &&
             !get_storage().is_backfilling();
    });
    std::uint64_t batch_count = 0;
    Archive(get_archive_path()).visit_batches(LogIndex{1}, [&](const DigestedBatch& batch) {
      EXPECT_EQ(get_tip(batch.record.header), log.get_tip(++batch_count));
      return batch_count <= kBatchCount;
    });
    EXPECT_EQ(batch_count, kBatchCount + 1);
    EXPECT_EQ(replicas[0].start().damage, "");
    replicas[0].expect_log();
  }

  // Leaves the replica's own segments adjacent to the log's start, with no peer that delivers.
  // Replica 1 names ranges, and replica 2 denies having any.
  void stall_at_own_segments() {
    run_backfill();
    write_log_start(replicas[0].options.data_directory, log.get_tip(kBatchCount));
    replicas[0].start();
    ASSERT_EQ(get_storage().get_status().first_index, log.get_tip(kBatchCount).next_index);
    filter_response = [](std::size_t source, std::uint64_t batch_number, ByteVector& records) {
      if (source == 2) records.clear();
      return batch_number == 0;
    };
  }

  void expect_whole_log() {
    EXPECT_FALSE(get_storage().is_backfilling());
    EXPECT_EQ(replicas[0].start().damage, "");
    EXPECT_EQ(get_storage().get_status().first_index, LogIndex{1});
    replicas[0].expect_log();
    const std::filesystem::path& directory = replicas[0].options.data_directory;
    for (const SegmentId id : list_segments(directory)) {
      const SegmentVerification result = verify_segment(get_segment_path(directory, id), id);
      EXPECT_FALSE(result.damage);
      EXPECT_EQ(result.parent, std::exchange(tip, result.tip));
    }
  }

  TestLog log;
  std::deque<TestReplica> replicas;
  TestNetwork network{replicas};
  MonotonicTime now = std::chrono::steady_clock::now();
  std::optional<LogTip> tip = LogTip{};
  // May change `records`, and returns whether the response arrives. Batch 0 names a range.
  std::function<bool(std::size_t source, std::uint64_t batch_number, ByteVector& records)>
      filter_response = [](std::size_t, std::uint64_t, ByteVector&) { return true; };
};

TEST_F(Backfill, RestoresTheLogAndLeavesTheReplicaIntact) {
  EXPECT_TRUE(get_storage().is_backfilling());
  run_backfill();
  expect_whole_log();
}

TEST_F(Backfill, StopsAtTheSizeLimit) {
  replicas[0].options.retention.bytes = 30 * 1024;
  replicas[0].start();
  run_backfill();
  EXPECT_FALSE(get_storage().is_backfilling());
  EXPECT_GT(get_storage().get_status().first_index, log.get_tip(20).next_index);
  EXPECT_LT(get_storage().get_status().first_index, log.get_tip(kBatchCount - 14).next_index);
  replicas[0].expect_log();
}

TEST_F(Backfill, ExpiredSegmentsBeforeAnInstallationNeedNoSecondTable) {
  replicas[0].options.retention.bytes = 30 * 1024;
  replicas[0].start();
  run_backfill();
  for (int step = 0; step < 10; ++step) run_step();
  EXPECT_EQ(list_segments(replicas[0].options.data_directory).front().first_index,
            get_storage().get_status().first_index);
}

TEST_F(Backfill, OnePeersDenialDoesNotEndIt) {
  bool is_reachable = false;
  filter_response = [&](std::size_t source, std::uint64_t, ByteVector& records) {
    if (source == 1) records.clear();
    return source == 1 || is_reachable;
  };
  run_backfill();
  EXPECT_TRUE(get_storage().is_backfilling());
  is_reachable = true;
  run_backfill();
  expect_whole_log();
}

TEST_F(Backfill, SilentPeerDoesNotWithholdTheStartOnceTheOtherHasTrimmed) {
  filter_response = [](std::size_t, std::uint64_t, ByteVector&) { return false; };
  for (int step = 0; step < 800; ++step) run_step();
  EXPECT_EQ(get_storage().find_start_after_trim(LogIndex{1}), std::nullopt);
  filter_response = [](std::size_t source, std::uint64_t, ByteVector& records) {
    records.clear();
    return source == 1;
  };
  for (int step = 0; step < 800; ++step) run_step();
  EXPECT_TRUE(get_storage().is_backfilling());
  EXPECT_EQ(get_storage().find_start_after_trim(LogIndex{1}), log.get_tip(kBatchCount).next_index);
}

TEST_F(Backfill, EndsOnceBothPeersHaveTrimmed) {
  filter_response = [](std::size_t, std::uint64_t, ByteVector& records) {
    records.clear();
    return true;
  };
  run_backfill();
  EXPECT_FALSE(get_storage().is_backfilling());
}

TEST_F(Backfill, UsesItsOwnSegmentsOnceBothPeersHaveNothingOlder) {
  // Its own segments then reach the installed checkpoint, except for one batch.
  run_backfill();
  replicas[1].write_blocks(1, 1);
  get_storage().get_transfer_store().request_installation(
      make_certified_table(log, kBatchCount + 1));
  get_storage().install_requested_checkpoint();
  replicas[0].start();
  filter_response = [&](std::size_t source, std::uint64_t batch_number, ByteVector& records) {
    if (batch_number > kBatchCount) return true;
    records.clear();
    if (source == 1 &&
        read_log_start(replicas[0].options.data_directory) == log.get_tip(kBatchCount + 1)) {
      append_value(records, log.get_tip(kBatchCount));
    }
    return true;
  };
  run_backfill();
  expect_whole_log();
}

TEST_F(Backfill, UsesItsOwnSegmentsIfAPeerWithholdsItsRange) {
  stall_at_own_segments();
  run_backfill();
  expect_whole_log();
}

TEST_F(Backfill, CopyOfItsOwnSegmentsDoesNotTimeOut) {
  stall_at_own_segments();
  filter_response = [](std::size_t, std::uint64_t, ByteVector& records) {
    records.clear();
    return true;
  };
  run_step();
  now += std::chrono::minutes(1);
  run_backfill();
  expect_whole_log();
}

TEST_F(Backfill, DamagedOwnSegmentsDoNotStarveTheCorrectPeer) {
  for (const std::size_t correct_peer : {1, 2}) {
    stall_at_own_segments();
    for (const auto& path : replicas[0].list_segment_paths()) {
      if (path != replicas[0].list_segment_paths().back()) flip_bit(path, kBlockAlignment + 20);
    }
    filter_response = [=](std::size_t source, std::uint64_t batch_number, ByteVector&) {
      return source == correct_peer || batch_number == 0;
    };
    run_until([&] { return !get_storage().is_backfilling(); });
    tip = LogTip{};
    expect_whole_log();
  }
}

TEST_F(Backfill, ResumesOnceAPeerHasOlderSegments) {
  bool has_older_segments = false;
  filter_response = [&](std::size_t source, std::uint64_t, ByteVector& records) {
    if (source == 1 || !has_older_segments) records.clear();
    return true;
  };
  run_backfill();
  ASSERT_FALSE(get_storage().is_backfilling());
  has_older_segments = true;
  run_until([&] { return get_storage().is_backfilling(); });
  run_backfill();
  expect_whole_log();
}

TEST_F(Backfill, ArchiveIsCompletedAfterATrim) {
  trim_during_stall();
  filter_response = [](std::size_t, std::uint64_t, ByteVector&) { return true; };
  expect_whole_archive();
}

TEST_F(Backfill, ArchivesTheReplacementOfARemovedDamagedSegment) {
  auto paths = replicas[0].list_segment_paths();
  paths.pop_back();
  for (const auto& path : paths) flip_bit(path, kBlockAlignment + 20);
  trim_during_stall();
  ASSERT_FALSE(std::filesystem::exists(paths.front()));
  filter_response = [](std::size_t, std::uint64_t, ByteVector&) { return true; };
  expect_whole_archive();
}

TEST_F(Backfill, ArchivesTheReplacementOfARetainedDamagedSegment) {
  flip_bit(replicas[0].list_segment_paths().front(), kBlockAlignment + 20);
  replicas[0].options.retention.archive_command = "true";
  replicas[0].start();
  bool is_reachable = false;
  filter_response = [&](std::size_t, std::uint64_t, ByteVector&) { return is_reachable; };
  get_storage().close_day(get_last_index(log.get_tip(kBatchCount)));
  run_until([&] { return get_archived_range().last == get_last_index(log.get_tip(20)); });
  ASSERT_GT(get_archived_range().first, LogIndex{1});
  is_reachable = true;
  run_backfill();
  replicas[0].run_retention_until([&] {
    const ArchivedRange range = get_archived_range();
    return range.first == LogIndex{1} && range.last == get_last_index(log.get_tip(kBatchCount));
  });
}

TEST_F(Backfill, CommandForADamagedSegmentDoesNotFinishItsReplacement) {
  Options options = replicas[0].options;
  options.retention.archive_command = "true";
  const auto ids = list_segments(options.data_directory);
  const ClosedSegment segment{.id = ids[0], .next = ids[1], .end = ids[1]};
  SegmentCatalog catalog(options.data_directory);
  catalog.set_log_start(log.get_tip(kBatchCount));
  ArchiveRecord record(options, LogIndex{1});
  SegmentArchiver archiver(options, catalog, record);
  for (const bool is_replaced : {true, false}) {
    archiver.start_archiving(segment, true);
    ASSERT_EQ(archiver.poll_archiving(now), SegmentArchiver::State::kAwaitingCommand);
    archiver.invalidate_segments(is_replaced ? segment.id : segment.next);
    while (archiver.poll_archiving(now) != SegmentArchiver::State::kIdle) std::this_thread::yield();
    EXPECT_EQ(archiver.is_finished(segment), !is_replaced);
  }
}

TEST_F(Backfill, FetchesADamagedSegmentBeforeArchivedEntries) {
  flip_bit(replicas[0].list_segment_paths().front(), kBlockAlignment + 20);
  trim_during_stall();
  filter_response = [](std::size_t, std::uint64_t, ByteVector&) { return true; };
  expect_whole_archive();
}

TEST_F(Backfill, FetchesASegmentOfTheOriginalLogThatExpiredUnrepaired) {
  run_backfill();
  expire_damaged_segments({1});
  filter_response = [](std::size_t, std::uint64_t, ByteVector&) { return true; };
  expect_whole_archive();
}

TEST_F(Backfill, RefetchesAFetchedSegmentThatIsLostBeforeItIsArchived) {
  run_backfill();
  expire_damaged_segments({1});
  const std::filesystem::path& directory = replicas[0].options.data_directory;
  const auto has_segments_before_start = [&] {
    return list_segments(directory).front() < make_segment_id(read_log_start(directory));
  };
  const std::string command = std::exchange(replicas[0].options.retention.archive_command, "false");
  replicas[0].start();
  int record_response_count = 0;
  filter_response = [&](std::size_t, std::uint64_t batch_number, ByteVector&) {
    record_response_count += batch_number != 0 ? 1 : 0;
    return true;
  };
  run_until([&] { return has_segments_before_start() && !get_storage().is_backfilling(); });
  // A segment that awaits archive_command is not fetched again, also after a restart.
  record_response_count = 0;
  replicas[0].start();
  for (int step = 0; step < 400; ++step) run_step();
  EXPECT_EQ(record_response_count, 0);
  while (has_segments_before_start()) {
    std::filesystem::remove(replicas[0].list_segment_paths().front());
  }
  replicas[0].options.retention.archive_command = command;
  replicas[0].start();
  expect_whole_archive();
}

TEST_F(Backfill, PermanentArchiveGapDoesNotBlockAnOlderGap) {
  run_backfill();
  const auto ids = list_segments(replicas[0].options.data_directory);
  expire_damaged_segments({1, ids.size() - 3});
  filter_response = [&](std::size_t, std::uint64_t batch_number, ByteVector& records) {
    const auto begin = batch_number == 0 ? decode_value<LogTip>(records) : std::nullopt;
    return !begin || make_segment_id(*begin) < ids[2];
  };
  run_until([&] {
    return ArchiveRecord(replicas[0].options, LogIndex{1})
        .contains_range({LogIndex{1}, ids[2].first_index});
  });
  ASSERT_GT(get_archived_range().first, ids[2].first_index);
  filter_response = [](std::size_t, std::uint64_t, ByteVector&) { return true; };
  expect_whole_archive();
}

TEST_F(Backfill, RestartAfterAnExpiryOnAFullDiskFetchesTheGap) {
  run_backfill();
  // No file can be replaced meanwhile.
  const std::filesystem::path& directory = replicas[0].options.data_directory;
  const std::array temporary_paths{directory / "archive-gaps.tmp", directory / "manifest.tmp"};
  for (const auto& path : temporary_paths) std::filesystem::create_directories(path / "child");
  expire_damaged_segments({1});
  replicas[0].start();
  for (const auto& path : temporary_paths) std::filesystem::remove_all(path);
  filter_response = [](std::size_t, std::uint64_t, ByteVector&) { return true; };
  expect_whole_archive();
}

TEST_F(Backfill, DoesNotListTheDirectoryForEachSegment) {
  get_storage().poll_maintenance(now);
  const FileDescriptor events(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  const std::filesystem::path directory = get_segment_directory(replicas[0].options.data_directory);
  ASSERT_GE(inotify_add_watch(events.get(), directory.c_str(), IN_ACCESS), 0);
  run_backfill();
  // An event without a name is a read of the directory itself.
  std::size_t listing_count = 0;
  ByteVector buffer(kMebibyte);
  const ssize_t size = read(events.get(), buffer.data(), buffer.size());
  for (ssize_t offset = 0; offset < size;) {
    std::uint32_t name_size = 0;
    std::memcpy(&name_size, buffer.data() + offset + offsetof(inotify_event, len),
                sizeof(name_size));
    listing_count += name_size == 0 ? 1 : 0;
    offset += static_cast<ssize_t>(sizeof(inotify_event) + name_size);
  }
  EXPECT_EQ(listing_count, 0U);
  std::uint64_t closed_bytes = 0;
  const std::vector<std::filesystem::path> paths = replicas[0].list_segment_paths();
  for (std::size_t index = 0; index + 1 < paths.size(); ++index)
    closed_bytes += file_size(paths[index]);
  get_storage().poll_maintenance(now += std::chrono::seconds(1));
  EXPECT_EQ(get_storage().get_status().retention.segment_bytes, closed_bytes);
  expect_whole_log();
}

// Expected to fail: the replica cannot tell this from a slow peer 1 beside a false denial.
TEST_F(Backfill, EndsIfOnlyAFaultyPeerNamesARange) {
  filter_response = [](std::size_t source, std::uint64_t batch_number, ByteVector& records) {
    if (source == 2) records.clear();
    return batch_number == 0;
  };
  run_backfill();
  EXPECT_EQ(get_storage().get_status().backfill_source, protocol::ReplicaId{1});
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(get_storage().is_backfilling()), "is_backfilling");
}

TEST_F(Backfill, ArchiveIsCompletedAfterATrimAndRestarts) {
  trim_during_stall();
  for (int range_count : {0, 1, 2}) {
    EXPECT_EQ(replicas[0].start().damage, "");
    now = std::chrono::steady_clock::now();
    filter_response = [&](std::size_t, std::uint64_t batch_number, ByteVector&) {
      return batch_number != 0 || --range_count >= 0;
    };
    run_until([&] { return range_count < 0; });
  }
  EXPECT_EQ(replicas[0].start().damage, "");
  filter_response = [](std::size_t source, std::uint64_t, ByteVector&) { return source == 2; };
  expect_whole_archive();
}

TEST_F(Backfill, ArchiveIsCompletedDespiteFalseBatchesAndTimestamps) {
  trim_during_stall();
  int response_count = 0;
  filter_response = [&](std::size_t source, std::uint64_t batch_number, ByteVector& records) {
    if (source != 1) return true;
    if (batch_number == 0) std::fill_n(records.rbegin(), 8, std::byte{0});
    if (batch_number != 0 && ++response_count % 2 == 0) records.back() ^= std::byte{1};
    return true;
  };
  expect_whole_archive();
}

TEST_F(Backfill, PermanentArchiveGapIsNotPendingBesideASilentPeer) {
  trim_during_stall();
  filter_response = [](std::size_t source, std::uint64_t, ByteVector& records) {
    records.clear();
    return source == 1;
  };
  replicas[0].start();
  run_backfill();
  for (int step = 0; step < 500; ++step) {
    ASSERT_FALSE(get_storage().is_backfilling());
    run_step();
  }
}

TEST_F(Backfill, ContinuesAfterARestartWithOnePeerDown) {
  int range_count = 0;
  filter_response = [&](std::size_t source, std::uint64_t batch_number, ByteVector&) {
    return source == 2 && (batch_number != 0 || ++range_count <= 3);
  };
  run_backfill();
  EXPECT_EQ(replicas[0].start().damage, "");
  EXPECT_TRUE(get_storage().is_backfilling());
  range_count = -100;
  run_backfill();
  expect_whole_log();
}

TEST_F(Backfill, AlteredBatchesAreRefused) {
  filter_response = [](std::size_t source, std::uint64_t batch_number, ByteVector& records) {
    if (source == 1 && batch_number != 0) records.back() ^= std::byte{1};
    return true;
  };
  run_backfill();
  expect_whole_log();
}

TEST_F(Backfill, FalseTimestampOfARangeIsCorrected) {
  filter_response = [](std::size_t source, std::uint64_t batch_number, ByteVector& records) {
    if (source == 1 && batch_number == 0) std::fill_n(records.rbegin(), 8, std::byte{0});
    return true;
  };
  run_backfill();
  expect_whole_log();
}

TEST_F(Backfill, SmallRangesWithFalseTimestampsDoNotStarveTheCorrectPeer) {
  int false_range_count = 0;
  filter_response = [&](std::size_t source, std::uint64_t batch_number, ByteVector& records) {
    if (source != 1 || batch_number != 0) return true;
    const LogTip start = read_log_start(replicas[0].options.data_directory);
    LogTip begin = log.get_tip(start.position.batch_number - 1);
    begin.timestamp_ns = 0;
    records.clear();
    append_value(records, begin);
    ++false_range_count;
    return true;
  };
  run_backfill();
  EXPECT_LE(false_range_count, 2 * std::ssize(replicas[2].list_segment_paths()));
  expect_whole_log();
}

TEST_F(Backfill, SmallTrueRangesDoNotReplaceThoseOfAPeerThatFailedOnce) {
  int small_range_count = 0;
  filter_response = [&](std::size_t source, std::uint64_t batch_number, ByteVector& records) {
    if (batch_number != 0) return true;
    if (source == 2) {
      // Its first range has a false digest.
      if (small_range_count == 1) records[sizeof(std::uint64_t)] ^= std::byte{1};
      return true;
    }
    const LogTip start = read_log_start(replicas[0].options.data_directory);
    records.clear();
    append_value(records, log.get_tip(start.position.batch_number - 1));
    ++small_range_count;
    return true;
  };
  run_backfill();
  EXPECT_LE(small_range_count, 2 * std::ssize(replicas[2].list_segment_paths()) + 2);
  expect_whole_log();
}

TEST_F(Backfill, SlowProposerOfAnExclusiveRangeLosesItsTurn) {
  const std::uint64_t first_batch_number =
      list_segments(replicas[2].options.data_directory).at(1).first_batch_number;
  // Replica 2 has trimmed its first segment. Replica 1 names the whole log, and sends single bytes.
  filter_response = [&, send_time = now](std::size_t source, std::uint64_t batch_number,
                                         ByteVector& records) mutable {
    if (source == 1 && batch_number != 0) {
      records.resize(1);
      return std::exchange(send_time, now) != now;
    }
    if (source == 1 || (batch_number != 0 && batch_number < first_batch_number)) records.clear();
    if (source == 1) append_value(records, LogTip{});
    return true;
  };
  for (int step = 0; step < 2000; ++step) run_step();
  EXPECT_EQ(get_storage().get_transfer_store().get_first_batch_number(), first_batch_number);
}

TEST_F(Backfill, FalseTimestampOfARangeDoesNotDateAGap) {
  int range_count = 1;
  filter_response = [&](std::size_t, std::uint64_t batch_number, ByteVector& records) {
    if (batch_number == 0) std::fill_n(records.rbegin(), 8, std::byte{0});
    if (batch_number == 0 && --range_count < 0) records.clear();
    return true;
  };
  run_backfill();
  const std::filesystem::path& directory = replicas[0].options.data_directory;
  const LogTip start = log.get_tip(read_log_start(directory).position.batch_number);
  EXPECT_GE(Archive(directory).read_timestamp(get_last_index(start)), start.timestamp_ns);
}

// The first pass ends at a false start that nothing corrects. The second fetches what precedes it.
TEST_F(Backfill, FalseTimestampOfARangeLeavesTheArchiveReadable) {
  const std::filesystem::path path = replicas[0].options.data_directory / "archive";
  std::filesystem::create_directory(path);
  replicas[0].options.retention.archive_command = "cp \"$1\" " + path.string();
  const LogIndex last_index = get_last_index(log.get_tip(kBatchCount));
  for (int range_count : {1, 1000}) {
    filter_response = [&](std::size_t source, std::uint64_t batch_number, ByteVector& records) {
      if (source == 1 && batch_number == 0) std::fill_n(records.rbegin(), 8, std::byte{0});
      if (batch_number == 0 && --range_count < 0) records.clear();
      return true;
    };
    replicas[0].start();
    run_backfill();
    get_storage().close_day(last_index);
    replicas[0].run_retention_until([&] {
      const auto status = get_storage().get_status();
      const ArchivedRange range = status.retention.archived_range.value();
      return range.first <= status.first_index && range.last == last_index;
    });
  }
  Archive archive(path);
  EXPECT_TRUE(verify_archive(archive, 1).damage.empty());
  std::uint64_t batch_count = 0;
  archive.visit_batches(LogIndex{1}, [&](const DigestedBatch&) { return ++batch_count != 0; });
  EXPECT_EQ(batch_count, kBatchCount);
}

TEST_F(Backfill, CursorOfAnEarlierReleaseDoesNotCoverFetchedEntries) {
  struct Cursor {
    ClusterId cluster;
    LogIndex first_index;
    LogIndex end_index;
  };
  const Options& options = replicas[0].options;
  const Cursor cursor{options.owner.cluster, log.get_tip(kBatchCount).next_index,
                      log.get_tip(kBatchCount + 1).next_index};
  replace_file_durably(options.data_directory / "archived",
                       encode_envelope(EnvelopeType::kArchiveCursor, cursor));
  migrate::convert_archive_record(options.data_directory);
  replicas[0].start();
  run_backfill();
  EXPECT_FALSE(ArchiveRecord(options, LogIndex{1}).contains_range({LogIndex{1}, LogIndex{1}}));
}

TEST_F(Backfill, ConcurrentVerificationFindsNoDamage) {
  const PerReplica<Options> options{
      {replicas[0].options, replicas[1].options, replicas[2].options}};
  std::atomic<int> verification_count = 0;
  std::jthread verifier([&](const std::stop_token& token) {
    for (; !token.stop_requested(); ++verification_count, verification_count.notify_one()) {
      EXPECT_TRUE(verify_replicas(options, 1).has_passed());
    }
  });
  // Each range then arrives early in a verification.
  filter_response = [&](std::size_t, std::uint64_t, ByteVector&) {
    verification_count.wait(verification_count);
    return true;
  };
  run_backfill();
  EXPECT_EQ(get_storage().get_status().first_index, LogIndex{1});
}

// The peers' ranges start at different batches, and either may be the first to fail.
TEST_F(Backfill, ContinuesAfterAFailedWriteOfTheLogStart) {
  const auto path = get_log_start_path(replicas[0].options.data_directory);
  const auto saved_path = replicas[0].options.data_directory / "saved-start";
  for (const std::size_t first_source : {1, 2}) {
    replicas[0].start();
    std::filesystem::rename(path, saved_path);
    std::filesystem::create_directory(path);
    for (const std::size_t peer : {first_source, 3 - first_source}) {
      filter_response = [=](std::size_t source, std::uint64_t, ByteVector&) {
        return source == peer;
      };
      run_backfill();
      EXPECT_TRUE(get_storage().is_backfilling());
    }
    std::filesystem::remove(path);
    std::filesystem::rename(saved_path, path);
  }
  run_backfill();
  expect_whole_log();
}

}  // namespace
}  // namespace slotlog::storage
