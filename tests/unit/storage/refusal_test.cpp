// Undamaged data that is foreign or not understood stops a start, and payloads are never structure.

#include <fstream>
#include <map>

#include "base/errors.h"
#include "base/whole_file.h"
#include "storage/checkpoints/checkpoint_files.h"
#include "storage/format/checksum.h"
#include "storage/format/manifest.h"
#include "storage/format/state_files.h"
#include "storage/segments/segment_appender.h"
#include "storage/segments/segment_reader.h"
#include "unit/storage/test_replica.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;
using namespace protocol;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr EntryType kUnknownType{200};

std::map<fs::path, ByteVector> read_files(const fs::path& directory) {
  std::map<fs::path, ByteVector> files;
  for (const auto& entry : fs::recursive_directory_iterator(directory)) {
    if (entry.is_directory()) continue;
    files[entry.path()] = read_whole_file(entry.path()).value_or(ByteVector{});
  }
  return files;
}

class RefusalTest : public testing::Test {
 protected:
  RefusalTest() {
    replica.start();
    replica.write_blocks(2);
  }

  // Publishes the successor of `tip`, which then becomes its tip.
  BatchHandle publish_order(const Order& order) {
    const ByteVector bytes =
        make_batch_record(tip, tip.timestamp_ns, {&order, 1}, std::array<BlockOrderCount, 1>{1});
    ByteSpan input = bytes;
    const BatchRecord record = read_batch_record(input).value_or(BatchRecord{});
    const Digest digest = compute_block_digest(record.get_orders());
    tip = get_tip(record.header);
    return replica.publish_batch({record, {&digest, 1}});
  }

  void expect_refusal(const std::string& message) {
    const fs::path directory = replica.options.data_directory.parent_path();
    const auto files = read_files(directory);
    EXPECT_THAT([&] { replica.open_storage(); }, ThrowsMessage<InputError>(HasSubstr(message)));
    EXPECT_TRUE(read_files(directory) == files);
  }

  // Writes the stopped `other`, which is of another cluster.
  void write_foreign_files() {
    fs::remove_all(other.options.data_directory);
    other.options.owner.cluster.name[1] = std::byte{1};
    other.start();
    other.get_store().finish_recovery();
    other.write_blocks(2);
    other.write_checkpoint();
    other.shut_down();
  }

  void copy_from_other(const fs::path& name) const {
    fs::copy(other.options.data_directory / name, replica.options.data_directory / name,
             fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  }

  TestLog log;
  TestReplica replica{log, 0, kMemoryFileSystem};
  TestReplica other{log, 0, kMemoryFileSystem};
  LogTip tip = log.get_tip(6);
  const SessionId session = make_session_id(SessionSlot{1}, 1);
  const Order unknown_order{session, 1000, kUnknownType, {}};
};

TEST_F(RefusalTest, UnknownEntryKindInASegment) {
  replica.get_store().commit_batch(publish_order(unknown_order));
  replica.shut_down();
  expect_refusal(".segment has an undamaged entry of kind 200");
}

TEST_F(RefusalTest, UnknownCommandInASegment) {
  const ByteVector payload(kSignedCommandSize, std::byte{0xff});
  replica.get_store().commit_batch(publish_order(
      {kCommandSession, make_event_sequence(1), EntryType::kAdministration, payload}));
  replica.shut_down();
  expect_refusal(".segment has an undamaged entry of kind 4");
}

TEST_F(RefusalTest, CommandWithAMessageIsKnown) {
  const ByteVector message(40, std::byte{1});
  const ByteVector payload = encode_command_payload(
      {{.number = 1,
        .command = {.action = AdminAction::kSendMessage, .key = crypto::compute_digest({message})}},
       message});
  replica.get_store().commit_batch(publish_order(
      {kCommandSession, make_event_sequence(1), EntryType::kAdministration, payload}));
  replica.crash();
  EXPECT_EQ(replica.start().damage, "");
  replica.shut_down();
  EXPECT_EQ(replica.start().damage, "");
  EXPECT_EQ(replica.get_batch_count(), 7U);
}

TEST_F(RefusalTest, UnknownEntryKindCommittedInTheBuffer) {
  replica.get_store().commit_batch(publish_order(unknown_order));
  replica.crash();
  expect_refusal("buffer has an undamaged entry of kind 200");
}

TEST_F(RefusalTest, UnknownEntryKindUncommittedInTheBufferAndInTheShutdownRecord) {
  publish_order(unknown_order);
  replica.save_files("killed");
  replica.shut_down();
  expect_refusal("shutdown record has an undamaged entry of kind 200");
  replica.restore_files("killed");
  expect_refusal("buffer has an undamaged entry of kind 200");
}

TEST_F(RefusalTest, SegmentsOfAnotherHistory) {
  replica.write_checkpoint();
  replica.shut_down();
  TestLog fork(4, 200, 2);
  TestReplica forked(fork, 0, kMemoryFileSystem);
  forked.start();
  forked.write_blocks(4);
  fs::copy_file(forked.list_segment_paths()[0], replica.list_segment_paths()[0],
                fs::copy_options::overwrite_existing);
  expect_refusal("batch 7 does not continue the log");
}

TEST_F(RefusalTest, TableOfALaterRelease) {
  replica.write_checkpoint();
  replica.shut_down();
  ByteVector table = log.make_table(6).encode_table();
  table[0] = std::byte{200};
  write_table_file(replica.options, get_table_path(replica.options.data_directory, 6), table);
  expect_refusal("is of a later release");
}

TEST_F(RefusalTest, EachFileOfAnotherCluster) {
  write_foreign_files();
  replica.shut_down();
  replica.save_files("own");
  for (const char* name : {"state", "shutdown", "segments", "checkpoints"}) {
    SCOPED_TRACE(name);
    copy_from_other(name);
    expect_refusal("belongs to another cluster");
    if (name != std::string_view("state")) fs::remove(replica.options.data_directory / "state");
    expect_refusal("belongs to another cluster");
    replica.restore_files("own");
  }
}

TEST_F(RefusalTest, BufferOfAnotherCluster) {
  write_foreign_files();
  other.start();
  replica.crash();
  fs::copy_file(other.options.buffer_path, replica.options.buffer_path,
                fs::copy_options::overwrite_existing);
  expect_refusal("belongs to another cluster");
}

TEST_F(RefusalTest, ForeignSegmentIsNotRepaired) {
  write_foreign_files();
  replica.write_blocks(20);
  replica.write_checkpoint();
  const fs::path path = replica.list_segment_paths()[0];
  fs::copy_file(other.list_segment_paths()[0], path, fs::copy_options::overwrite_existing);
  EXPECT_THAT([&] { replica.get_storage().poll_maintenance({}); },
              ThrowsMessage<InputError>(HasSubstr("belongs to another cluster")));
  EXPECT_EQ(read_whole_file(path), read_whole_file(other.list_segment_paths()[0]));
}

// Counts the bytes that the process has requested from files.
std::uint64_t count_read_bytes() {
  std::string key;
  std::uint64_t byte_count = 0;
  std::ifstream("/proc/self/io") >> key >> byte_count;
  return byte_count;
}

class ListedSegmentsTest : public RefusalTest {
 protected:
  static constexpr std::size_t kSegmentCount = 40;

  void write_listed_segments() {
    while (replica.list_segment_paths().size() < kSegmentCount) replica.write_blocks(4);
    replica.write_checkpoint();
    for (std::size_t count = 0; count < kSegmentCount; ++count) {
      replica.get_storage().poll_maintenance({});
    }
    replica.crash();
  }

  std::uint64_t measure_start_reads() {
    const std::uint64_t initial_count = count_read_bytes();
    EXPECT_EQ(replica.start().damage, "");
    replica.crash();
    return count_read_bytes() - initial_count;
  }
};

TEST_F(ListedSegmentsTest, StartReadsOnlyTheEndsOfListedSegments) {
  write_listed_segments();
  const std::uint64_t listed_count = measure_start_reads();
  remove_manifest_section(replica.options.data_directory, ManifestSection::kSegmentLinks);
  EXPECT_GT(measure_start_reads(),
            listed_count + kSegmentCount / 2 * replica.options.segment_bytes);
}

TEST_F(ListedSegmentsTest, ForeignSegmentWithTheSameSizeAndTimeIsRefused) {
  write_foreign_files();
  write_listed_segments();
  const fs::path path = replica.list_segment_paths()[0];
  const auto write_time = fs::last_write_time(path);
  File(path, O_WRONLY).write_at(0, read_whole_file(other.list_segment_paths()[0]).value());
  fs::last_write_time(path, write_time);
  expect_refusal("belongs to another cluster");
}

TEST_F(ListedSegmentsTest, SegmentOfAnotherHistoryIsRefused) {
  write_listed_segments();
  TestLog other_log(8, 2000, 1);
  const SegmentId second_id = list_segments(replica.options.data_directory)[1];
  SegmentAppender appender(replica.options.owner.cluster);
  appender.create_segment(replica.list_segment_paths()[0], {});
  for (std::uint64_t number = 1; number < second_id.first_batch_number; ++number) {
    appender.stage_record(other_log.get_batch(number).record);
  }
  appender.flush_records();
  expect_refusal("another history");
}

TEST_F(RefusalTest, DirectoryOfAnotherReplicaEvenWithADamagedState) {
  replica.shut_down();
  replica.options.owner.replica = ReplicaId{1};
  fs::remove(get_shutdown_record_path(replica.options.data_directory));
  flip_bit(get_disk_state_path(replica.options.data_directory), 20);
  expect_refusal("belongs to replica-0");
}

// The forged header has a valid checksum and offset, and would hide the rest of its frame.
TEST_F(RefusalTest, PayloadThatImitatesABlockHeaderIsNotDecoded) {
  const fs::path path = replica.list_segment_paths()[0];
  const std::uint64_t block_offset = fs::file_size(path);
  const std::uint64_t forged_offset = block_offset + kBlockAlignment;
  ByteVector forged(kFrameSize - forged_offset);
  finish_block({.cluster = replica.options.owner.cluster, .offset = forged_offset}, kNoSalt,
               forged);
  ByteVector payload(kMaxPayloadSize, std::byte{1});
  const std::size_t prefix_size = kBlockRecordsOffset + get_orders_offset(1) + kOrderHeaderSize;
  std::copy_n(forged.begin(), kBlockRecordsOffset, payload.end() - prefix_size);
  for (std::uint64_t sequence = 1000; sequence < 1002; ++sequence) {
    replica.get_store().commit_batch(
        publish_order({session, sequence, EntryType::kOrder, payload}));
    replica.flush();
  }
  SegmentReader reader;
  reader.open_segment(path);
  ASSERT_TRUE(reader.read_header(forged_offset));
  // The first two blocks have the salt too, and either is enough.
  flip_bit(path, 0);
  flip_bit(path, block_offset);
  reader.open_segment(path);
  const auto block = reader.find_block({.batch_number = 8}).block;
  EXPECT_EQ(block.value_or(Block{}).header.tip, tip);
}

}  // namespace
}  // namespace slotlog::storage
