#include "storage/maintenance/segment_ages.h"

#include "protocol/codec.h"
#include "storage/format/manifest.h"
#include "unit/storage/test_replica.h"

namespace slotlog::storage {
namespace {

using namespace std::chrono_literals;
using protocol::LogIndex;

class SegmentAgesTest : public testing::Test {
 protected:
  // Index 100 was reached an hour before `store_time`, and index 200 half an hour before it.
  void store_two_closes(MonotonicTime store_time) {
    SegmentAges ages(options);
    ages.add_close(LogIndex{100}, store_time - 60min);
    ages.add_close(LogIndex{200}, store_time - 30min);
    ages.poll_store(store_time);
  }

  [[nodiscard]] ByteVector read_section() const {
    return read_manifest_section(options.data_directory, ManifestSection::kSegmentAges).value();
  }

  void simulate_reboot() const {
    const ByteVector old_bytes = read_section();
    auto stored = protocol::decode_value<StoredSegmentAges>(old_bytes).value();
    stored.clock_id = std::as_bytes(std::span("another boot"));
    ByteVector bytes;
    protocol::append_value(bytes, stored);
    write_manifest_section(options.data_directory, ManifestSection::kSegmentAges, bytes);
  }

  TestLog log;
  TestReplica replica{log, 0, kMemoryFileSystem};
  Options& options = replica.options;
  const MonotonicTime start_time = MonotonicTime::clock::now();
};

TEST_F(SegmentAgesTest, DowntimeWithinABootCounts) {
  store_two_closes(start_time);
  const SegmentAges ages(options);
  EXPECT_EQ(ages.get_age(LogIndex{100}, start_time + 60min), 120min);
  EXPECT_EQ(ages.get_age(LogIndex{101}, start_time + 60min), 90min);
  EXPECT_EQ(ages.get_age(LogIndex{201}, start_time + 60min), 0min);
}

TEST_F(SegmentAgesTest, RebootKeepsTheAgesAndAddsNoTime) {
  store_two_closes(start_time + 1000h);
  simulate_reboot();
  const SegmentAges ages(options);
  const MonotonicTime now = MonotonicTime::clock::now();
  EXPECT_GE(ages.get_age(LogIndex{100}, now), 60min);
  EXPECT_LE(ages.get_age(LogIndex{100}, now), 60min + (now - start_time));
}

TEST_F(SegmentAgesTest, EntriesThatReplaceVoidOnesHaveTheirOwnAge) {
  store_two_closes(start_time);
  options.first_disputed_indexes[options.owner.cluster.generation++] = LogIndex{150};
  SegmentAges ages(options);
  ages.add_close(LogIndex{180}, start_time);
  EXPECT_EQ(ages.get_age(LogIndex{150}, start_time + 1min), 31min);
  EXPECT_EQ(ages.get_age(LogIndex{151}, start_time + 1min), 1min);
}

TEST_F(SegmentAgesTest, StoreOfAYearIsSmallAndOverstatesNoAge) {
  SegmentAges ages(options);
  const std::uint64_t close_count = 365 * 24 * 60;
  for (std::uint64_t count = 1; count <= close_count; ++count) {
    ages.add_close(LogIndex{10 * count}, start_time + count * 1min);
  }
  const MonotonicTime now = start_time + close_count * 1min;
  ages.poll_store(now);
  EXPECT_LT(read_section().size(), 16U << 10);
  const SegmentAges stored_ages(options);
  for (std::uint64_t count = 1; count <= close_count; count += 97) {
    const Duration age = ages.get_age(LogIndex{10 * count}, now);
    ASSERT_LE(stored_ages.get_age(LogIndex{10 * count}, now), age);
    ASSERT_GE(stored_ages.get_age(LogIndex{10 * count}, now), age - age / 64);
  }
}

}  // namespace
}  // namespace slotlog::storage
