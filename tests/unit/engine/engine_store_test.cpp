#include "engine_store/engine_store.h"

#include "engine/day_history.h"
#include "engine_store/replica_reserve.h"
#include "unit/engine/engine_fixture.h"

namespace slotlog::engine {
namespace {

using namespace protocol;
using testing::ElementsAre;

class EngineStoreTest : public EngineTest {
 protected:
  EngineStoreTest() { open_store(); }

  void open_store() {
    store_.emplace(get_engine_directory(0), config_, [](std::string_view /*text*/) {});
  }

  // The hundred entries up to `last_index` have one message, which is its `last_index / 100`th.
  void store_interval(std::uint64_t last_index, std::byte fill_byte = {}) {
    SegmentWriter writer(store_->get_directory(), last_index - 99);
    const ByteVector payload(1000, fill_byte);
    writer.append_block(0, {last_index / 100, last_index / 100 + 1,
                            encode_list(std::vector{OutputRecord{LogIndex{last_index}, payload}})});
    const WrittenSegment segment = writer.append_tables(last_index, false, {});
    writer.write_buffer();
    store_->add_computed_segment(segment);
    store_->add_snapshot({LogIndex{last_index}, compute_object_digest(payload), {}}, payload);
    store_->save_manifest();
  }

  void certify_snapshot(std::uint64_t index, std::uint64_t certificate_index) {
    store_->confirm_snapshot({store_->find_snapshot(index)->digest, LogIndex{certificate_index}});
    store_->save_manifest();
  }

  std::optional<EngineStore> store_;
};

TEST_F(EngineStoreTest, ReaderFindsTheSameBlockFromEveryPreviousSegment) {
  for (const std::uint64_t index : {200, 300, 500}) store_interval(index);
  const std::array<std::uint64_t, 7> expected_segments{0, 101, 101, 201, 401, 401, 0};
  for (std::uint64_t previous = 1; previous <= 6; ++previous) {
    for (std::uint64_t sequence = 1; sequence <= 6; ++sequence) {
      TableCache cache;
      static_cast<void>(store_->get_output().read_block(0, previous, UINT64_MAX, cache));
      const auto read = store_->get_output().read_block(0, sequence, UINT64_MAX, cache);
      EXPECT_EQ(read ? read->segment : 0, expected_segments.at(sequence));
    }
  }
}

TEST_F(EngineStoreTest, NoByteLimitCutsIntoThePreviousDay) {
  DayHistory days;
  const auto trim_output = [&] {
    store_->trim_output(1, days.get_previous_day_first_index());
    store_->save_manifest();
  };
  for (const std::uint64_t index : {100, 200, 300, 400, 500}) store_interval(index);
  certify_snapshot(500, 501);
  days.close_day(200, {});
  trim_output();
  EXPECT_THAT(list_output_indexes(0), ElementsAre(1, 101, 201, 301, 401));
  days.close_day(400, {});
  trim_output();
  EXPECT_THAT(list_output_indexes(0), ElementsAre(201, 301, 401));
}

// A clean stop lists such a successor.
TEST_F(EngineStoreTest, AnUncertifiedSegmentDoesNotDisplaceTheNewestCertifiedOne) {
  for (const std::uint64_t index : {100, 200, 300}) store_interval(index);
  certify_snapshot(200, 201);
  store_->trim_output(1, UINT64_MAX);
  store_->save_manifest();
  EXPECT_THAT(list_output_indexes(0), ElementsAre(101, 201));
}

TEST_F(EngineStoreTest, AStartFreesPartialFilesAndWritesNoNewOne) {
  store_interval(100);
  const std::filesystem::path partial_path = get_snapshot_path(0, 200) += ".tmp";
  std::filesystem::copy_file(get_snapshot_path(0, 100), partial_path);
  const std::filesystem::path link_path = get_engine_directory(0) / "marker";
  std::filesystem::create_hard_link(get_snapshot_path(0, 0), link_path);
  open_store();
  EXPECT_FALSE(exists(partial_path));
  EXPECT_TRUE(equivalent(get_snapshot_path(0, 0), link_path));
}

TEST_F(EngineStoreTest, ASnapshotLeavesHalfOfTheReplicasReserve) {
  const std::filesystem::path directory = get_engine_directory(0);
  std::filesystem::create_directories(directory.parent_path() / "data");
  const std::uint64_t available_bytes = std::filesystem::space(directory).available;
  check_reserve_for_snapshot(directory, available_bytes, 1);
  EXPECT_THROW(check_reserve_for_snapshot(directory, available_bytes, available_bytes),
               std::system_error);
}

TEST_F(EngineStoreTest, SnapshotsThatTheReplicaMayYetLinkAreKept) {
  for (const std::uint64_t index : {100, 200, 300, 400, 500}) {
    store_interval(index);
    certify_snapshot(index, index + 1);
  }
  EXPECT_EQ(store_->trim_snapshots(LogIndex{1000}, 100), 200U);
  store_->save_manifest();
  EXPECT_THAT(list_snapshots(0), ElementsAre(200, 300, 400, 500));
}

TEST_F(EngineStoreTest, ADamagedBlockIsNotRead) {
  for (const std::uint64_t index : {100, 200}) store_interval(index);
  flip_bit(get_output_path(0, 1), 500);
  MessageReader reader(store_->get_directory());
  EXPECT_FALSE(reader.find_message(0, 1));
  EXPECT_TRUE(reader.find_message(0, 2));
  EXPECT_THAT(list_damaged_files(store_->get_directory()), ElementsAre(get_output_path(0, 1)));
}

// The failed write of the manifest stops the replacement halfway.
TEST_F(EngineStoreTest, ReadersAwaitASegmentThatIsBeingReplaced) {
  const StoredOutput& output = store_->get_output();
  store_interval(100);
  EXPECT_FALSE(output.awaits_index());
  const std::filesystem::path path = storage::get_manifest_path(store_->get_directory());
  std::filesystem::remove(path);
  std::filesystem::create_directory(path);
  EXPECT_THROW(store_interval(100), std::exception);
  TableCache cache;
  EXPECT_TRUE(output.read_block(0, 1, UINT64_MAX, cache) || output.awaits_index());
}

TEST_F(EngineStoreTest, AReplayNeverReplacesCertifiedFiles) {
  store_interval(100);
  certify_snapshot(100, 101);
  store_interval(100, std::byte{1});
  MessageReader reader(store_->get_directory());
  EXPECT_EQ(reader.find_message(0, 1).value().payload[0], std::byte{});
  EXPECT_EQ(store_->load_snapshot(100).value()[0], std::byte{});
}

TEST_F(EngineStoreTest, AnotherUncertifiedResultReplacesAllLaterOnes) {
  for (const std::uint64_t index : {100, 200, 300}) store_interval(index);
  store_interval(100);
  EXPECT_EQ(store_->get_manifest().segments.size(), 3U);
  EXPECT_THAT(list_snapshots(0), ElementsAre(100, 200, 300));
  store_interval(200, std::byte{1});
  EXPECT_EQ(store_->get_manifest().segments.size(), 2U);
  EXPECT_THAT(list_snapshots(0), ElementsAre(100, 200));
}

TEST_F(EngineStoreTest, ARecoveryVoidsLaterFilesAndCertificates) {
  for (const std::uint64_t index : {100, 200, 300}) {
    store_interval(index);
    certify_snapshot(index, index + 60);
  }
  ++config_.generation;
  config_.generation_first_indexes = {251};
  open_store();
  EXPECT_THAT(list_snapshots(0), ElementsAre(100, 200));
  EXPECT_THAT(list_output_indexes(0), ElementsAre(1, 101));
  EXPECT_EQ(store_->trim_snapshots(LogIndex{1000}), 100U);
  EXPECT_FALSE(store_->find_snapshot(200)->is_certified());
}

}  // namespace
}  // namespace slotlog::engine
