#include "base/whole_file.h"
#include "migrate/node_migration.h"
#include "storage/format/envelope.h"
#include "storage/segments/archived_segments.h"
#include "unit/storage/test_replica.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;
using namespace protocol;

class Archiving : public testing::Test {
 protected:
  Archiving() {
    fs::create_directory(archive);
    replica.options.segment_bytes = 16 * 1024;
    replica.options.retention.archive_command = "cp -n \"$1\" " + archive.string();
  }

  ArchivedRange get_archived_range() {
    return replica.get_storage().get_status().retention.archived_range.value();
  }

  LogIndex close_day() {
    const LogIndex index = replica.get_storage().get_durable_index();
    replica.get_storage().close_day(index);
    replica.flush();
    replica.run_retention_until([&] { return get_archived_range().last == index; });
    return index;
  }

  TestLog log;
  TestReplica replica{log, 0, kMemoryFileSystem};
  fs::path archive = replica.options.lock_path.parent_path() / "archive";
};

TEST_F(Archiving, NeedsNoNewDirectoryOnADiskThatMayBeFull) {
  replica.start();
  replica.write_blocks(1);
  const fs::path path = replica.list_segment_paths().front().replace_filename("archiving");
  const File directory(path, O_RDONLY | O_DIRECTORY);
  close_day();
  EXPECT_TRUE(fs::equivalent(path, "/proc/self/fd/" + std::to_string(directory.get_descriptor())));
  EXPECT_TRUE(fs::is_empty(path));
}

TEST_F(Archiving, RestartDoesNotExtendTheSegmentOfAClosedDay) {
  replica.start();
  replica.write_blocks(1);
  close_day();
  const fs::path closed = replica.list_segment_paths().front();
  replica.commit_batches(1);
  replica.crash();
  replica.start();
  replica.flush();
  EXPECT_EQ(fs::file_size(closed), fs::file_size(list_archived_segments(archive).at(0).path));
  replica.expect_log();
}

TEST_F(Archiving, SegmentThatNoPeerRepairsIsTrimmedAndReportedAsAGap) {
  replica.options.retention.bytes = 1;
  replica.start();
  replica.write_blocks(6);
  replica.write_certified_checkpoint();
  replica.write_blocks(1);
  replica.write_certified_checkpoint();
  fs::remove(replica.list_segment_paths().front());
  close_day();
  EXPECT_EQ(get_archived_range().first, log.get_tip(9).next_index);
}

TEST_F(Archiving, DamagedSegmentDoesNotReplaceItsValidCopy) {
  replica.options.retention.archive_command = "cp \"$1\" " + archive.string();
  replica.start();
  replica.write_blocks(6);
  replica.write_certified_checkpoint();
  close_day();
  replica.shut_down();
  const fs::path path = list_archived_segments(archive).at(0).path;
  const auto expected_bytes = read_whole_file(path);
  fs::remove(replica.options.data_directory / "archived");
  flip_bit(replica.list_segment_paths().front(), kBlockAlignment + 500);
  replica.options.retention.bytes = 1;
  replica.start();
  replica.write_blocks(1);
  replica.write_certified_checkpoint();
  close_day();
  EXPECT_TRUE(read_whole_file(path) == expected_bytes);
}

TEST_F(Archiving, RestoredSegmentWithOtherEntriesGetsAnotherName) {
  replica.start();
  replica.write_blocks(1);
  const fs::path path = replica.list_segment_paths().front();
  const SegmentId id = make_segment_id(LogTip{});
  const std::string name = make_unique_segment_name(path, id);
  // The same file, continued to the same index by another history.
  SegmentReader reader;
  reader.open_segment(path);
  BlockHeader header = reader.find_last_header().value();
  header.tip.position.digest = log.get_tip(2).position.digest;
  ByteVector bytes = read_whole_file(path).value();
  finish_block(header, reader.find_salt(), std::span(bytes).subspan(header.offset));
  replace_file_durably(path, bytes);
  const std::string other_name = make_unique_segment_name(path, id);
  EXPECT_NE(other_name, name);
  EXPECT_TRUE(other_name.starts_with(name.substr(0, name.rfind('-'))));
}

TEST_F(Archiving, RestoredSegmentWithOtherBlocksGetsAnotherName) {
  const SegmentId id = make_segment_id(LogTip{});
  replica.start();
  replica.write_blocks(2);
  const fs::path path = replica.list_segment_paths().front();
  const std::string name = make_unique_segment_name(path, id);
  // The salt and the last block stay.
  SegmentReader reader;
  reader.open_segment(path);
  BlockHeader header = reader.read_next_records(0).value().header;
  ASSERT_NE(header.offset, reader.find_last_header().value().offset);
  ++header.cluster.generation;
  ByteVector bytes = read_whole_file(path).value();
  finish_block(header, reader.find_salt(),
               std::span(bytes).subspan(header.offset, header.block_size));
  replace_file_durably(path, bytes);
  EXPECT_NE(make_unique_segment_name(path, id), name);
}

TEST_F(Archiving, RecoveryKeepsTheRecordOfValidTrimmedEntries) {
  Options options = replica.options;
  ArchiveRecord original(options, LogIndex{1});
  original.add_close_index(LogIndex{20});
  original.add_close_index(LogIndex{100});
  original.add_range({LogIndex{5}, LogIndex{100}});
  options.first_disputed_indexes[options.owner.cluster.generation++] = LogIndex{60};
  for (const auto& [first_index, last_index] : {std::pair(40U, 39U), std::pair(80U, 59U)}) {
    const ArchiveRecord record(options, LogIndex{first_index});
    EXPECT_EQ(record.find_last_range(LogIndex{200}).first, LogIndex{5});
    EXPECT_EQ(record.find_last_range(LogIndex{200}).last, LogIndex{last_index});
    EXPECT_EQ(record.get_close_index(), LogIndex{20});
  }
}

TEST_F(Archiving, CursorOfAnEarlierReleaseIsContinued) {
  struct Cursor {
    ClusterId cluster;
    LogIndex first_index;
    LogIndex end_index;
  };
  replica.start();
  replica.write_blocks(7);
  replica.crash();
  replace_file_durably(
      replica.options.data_directory / "archived",
      encode_envelope(EnvelopeType::kArchiveCursor,
                      Cursor{replica.options.owner.cluster, log.get_tip(9).next_index,
                             log.get_tip(18).next_index}));
  migrate::convert_archive_record(replica.options.data_directory);
  replica.start();
  close_day();
  EXPECT_EQ(get_archived_range().first, LogIndex{1});
  EXPECT_EQ(list_archived_segments(archive).size(), 1U);
}

}  // namespace
}  // namespace slotlog::storage
