#include "base/whole_file.h"
#include "storage/archive/archive.h"
#include "storage/archive/log_restoration.h"
#include "storage/segments/log_start.h"
#include "unit/storage/test_replica.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;
using namespace protocol;

constexpr std::uint64_t kForkBatchNumber = 14;

// `other` has the same log before kForkBatchNumber, and a longer one of another history after it.
class Restoration : public testing::Test {
 protected:
  Restoration() {
    for (TestReplica* writer : {&replica, &other}) {
      writer->options.segment_bytes = 16 * 1024;
      writer->start();
      writer->write_blocks(writer == &other ? 14 : 12);
      writer->write_checkpoint();
      writer->shut_down();
    }
    fs::create_directory(archive);
  }

  void copy_to_archive(const TestReplica& source) const {
    for (const fs::path& path : source.list_segment_paths()) {
      fs::copy_file(path, archive / make_unique_segment_name(
                                        path, parse_segment_id(path.filename().string())));
    }
  }

  // Keeps the segments from batch 28 on.
  void trim_replica() {
    write_log_start(replica.options.data_directory, log.get_tip(27));
    for (const fs::path& path : replica.list_segment_paths()) {
      if (parse_segment_id(path.filename().string()).first_batch_number < 28) fs::remove(path);
    }
  }

  TestLog log;
  TestLog other_log{4, 200, kForkBatchNumber};
  TestReplica replica{log, 0, kMemoryFileSystem};
  TestReplica other{other_log, 0, kMemoryFileSystem};
  fs::path archive = replica.options.lock_path.parent_path() / "archive";
};

TEST_F(Restoration, TakesOnlyTheHistoryThatLeadsToTheLog) {
  copy_to_archive(replica);
  copy_to_archive(other);
  trim_replica();
  const RestorationReport report = restore_log(replica.options, archive);
  EXPECT_EQ(report.log.first, LogIndex{1});
  EXPECT_TRUE(report.missing_ranges.empty());
  EXPECT_EQ(replica.start().damage, "");
  replica.expect_log();
}

TEST_F(Restoration, TakesNothingOfAnotherHistory) {
  copy_to_archive(other);
  trim_replica();
  const RestorationReport report = restore_log(replica.options, archive);
  EXPECT_EQ(report.written_segment_count, 0U);
  EXPECT_EQ(report.log.first, log.get_tip(27).next_index);
  EXPECT_EQ(report.missing_ranges.size(), 1U);
}

TEST_F(Restoration, DoesNotExtendTheLogOfAnIntactReplica) {
  TestReplica longer{log, 0, kMemoryFileSystem};
  longer.start();
  longer.write_blocks(14);
  copy_to_archive(longer);
  EXPECT_EQ(restore_log(replica.options, archive).log.last, get_last_index(log.get_tip(36)));
  EXPECT_EQ(replica.start().damage, "");
}

TEST_F(Restoration, ReplicaWithoutALogTakesNoEntryThatTheManifestMakesVoid) {
  copy_to_archive(other);
  Options options = replica.options;
  const std::uint64_t generation = options.owner.cluster.generation++;
  ManifestPart part = make_manifest_part(options);
  const LogTip kept = log.get_tip(kForkBatchNumber - 1);
  part.first_void_indexes = {{generation + 1, LogIndex{UINT64_MAX}}, {generation, kept.next_index}};
  replace_file_durably(archive / make_manifest_part_name(part), encode_manifest_part(part));
  fs::remove_all(options.data_directory);
  fs::create_directory(options.data_directory);
  EXPECT_EQ(restore_log(options, archive).log.last, get_last_index(kept));
  EXPECT_EQ(Archive(options.data_directory).get_tip(), kept);
}

}  // namespace
}  // namespace slotlog::storage
