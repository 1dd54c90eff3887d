#define XXH_STATIC_LINKING_ONLY
#include <xxhash.h>

#include "base/whole_file.h"
#include "engine_store/stored_output.h"
#include "unit/engine/engine_fixture.h"

namespace slotlog::engine {
namespace {

using protocol::EngineState;

// Changes two words of the first block without changing its XXH3 checksum. The words are
// complements in one lane, so swapping their values after the XOR with the secret keeps both sums.
void forge_first_block(const std::filesystem::path& path) {
  constexpr std::size_t kStripeBytes = 64;
  constexpr std::array<std::size_t, 2> kStripes{1, 10};
  std::array<std::uint64_t, XXH3_SECRET_DEFAULT_SIZE / sizeof(std::uint64_t)> secret{};
  XXH3_generateSecret_fromSeed(secret.data(), 0);
  const std::uint64_t mask = secret[kStripes[0]] ^ secret[kStripes[1]];
  ByteVector bytes = read_whole_file(path).value();
  const std::uint64_t checksum = XXH3_64bits(bytes.data(), bytes.size());
  protocol::write_value(&bytes.at(kStripes[0] * kStripeBytes), ~mask);
  protocol::write_value(&bytes.at(kStripes[1] * kStripeBytes), mask);
  ASSERT_EQ(XXH3_64bits(bytes.data(), bytes.size()), checksum);
  replace_file_durably(path, bytes);
}

// The engines are stopped, have three segments each, and cannot replay them.
class OutputRepairTest : public EngineTest {
 protected:
  OutputRepairTest() {
    for (Host& host : hosts_) host.machine.fill_byte = std::byte{0xFF};
    start_engines();
    commit_up_to(350);
    stop_and_trim(300);
    expected_records_ = read_first_records(0);
  }

  // The start of the first block; empty without its file.
  ByteVector read_first_records(std::uint32_t replica) const {
    ByteVector bytes = read_whole_file(get_output_path(replica, 1)).value_or(ByteVector());
    bytes.resize(std::min<std::size_t>(bytes.size(), 1000));
    return bytes;
  }

  ByteVector expected_records_;
};

TEST_F(OutputRepairTest, ADamagedPeerConfirmsNoForgedBlock) {
  forge_first_block(get_output_path(0, 1));
  flip_bit(get_output_path(1, 1), 100);
  wipe_host(2, 300);
  start_engines();
  commit_up_to(350);
  ASSERT_NO_FATAL_FAILURE(run_until([&] { return list_output_indexes(2).size() == 3; }));
  EXPECT_NE(read_first_records(2), read_first_records(0));
  const OutputStreamHandle stream = reader_->open_stream({.firm = 1});
  run_until([&] {
    return reader_->get_status(stream) == OutputStreamStatus::kNotRetained ||
           message_counts_[stream] != 0;
  });
  EXPECT_EQ(message_counts_[stream], 0U);
}

TEST_F(OutputRepairTest, OneIntactCopyOfABlockSuffices) {
  flip_bit(get_output_path(0, 1), 100);
  wipe_host(2, 300);
  start_engines();
  wait_until_healthy(2);
  EXPECT_EQ(read_first_records(2), expected_records_);
  read_output_without(0);
}

TEST_F(OutputRepairTest, ABlockIsRepairedBesideAForgedCopy) {
  forge_first_block(get_output_path(0, 1));
  flip_bit(get_output_path(1, 1), 100);
  start_engine(0);
  start_engine(1);
  wait_for_reports(1, 20);
  start_engine(2);
  run_until([&] { return read_first_records(1) == expected_records_; });
}

TEST_F(OutputRepairTest, ABlockIsRepairedFromTheOnlyRunningPeer) {
  flip_bit(get_output_path(1, 1), 100);
  start_engine(0);
  start_engine(1);
  run_until([&] { return read_first_records(1) == expected_records_; });
}

TEST_F(OutputRepairTest, AnEngineLagsWhileABlockIsDamaged) {
  for (const std::uint32_t replica : {0, 1, 2}) flip_bit(get_output_path(replica, 1), 100);
  start_engines();
  commit_up_to(350);
  const OutputStreamHandle stream = reader_->open_stream({.firm = 1});
  run_until([&] { return reader_->get_status(stream) == OutputStreamStatus::kNotRetained; });
  std::uint64_t last_running_count = hosts_[0].report_count;
  ASSERT_NO_FATAL_FAILURE(run_until([&] {
    if (hosts_[0].report.state == EngineState::kRunning)
      last_running_count = hosts_[0].report_count;
    return hosts_[0].report_count > last_running_count + 20;
  }));
  flip_bit(get_output_path(2, 1), 100);
  for (const std::uint32_t replica : {0, 1, 2}) wait_until_healthy(replica);
  EXPECT_EQ(read_first_records(0), expected_records_);
}

TEST_F(OutputRepairTest, ScrubbingPassesADamagedBlockWithoutAPeer) {
  for (const std::uint64_t index : {1, 201}) flip_bit(get_output_path(0, index), 100);
  start_engine(0);
  run_until([&] {
    const Manifest manifest = read_manifest(get_engine_directory(0)).value();
    return std::ranges::count(manifest.segments, false, &StoredSegment::is_complete) == 2;
  });
}

TEST_F(OutputRepairTest, ADeletedSegmentIsFetched) {
  for (const std::string_view extension : {".index", ".output"}) {
    std::filesystem::remove(get_output_path(0, 101, extension));
  }
  start_engines();
  wait_until_healthy(0);
  read_output_without(1);
}

TEST_F(OutputRepairTest, AStreamWaitsForOutputThatTwoEnginesAreFetching) {
  for (const std::uint32_t replica : {0, 1}) {
    std::filesystem::remove_all(get_engine_directory(replica) / "output");
  }
  // The third engine is stopped, so these two cannot know that the output is lost.
  start_engine(0);
  commit_up_to(350);
  const OutputStreamHandle stream = reader_->open_stream({.firm = 0});
  run_until([&] { return reader_->get_statistics()[0].is_connected; });
  wait_for_reports(0, 5);
  start_engine(1);
  wait_for_reports(1, 20);
  EXPECT_LE(reader_->get_status(stream), OutputStreamStatus::kOpen);
  start_engine(2);
  read_to_end(stream);
}

TEST_F(OutputRepairTest, TwoDamagedCopiesCompleteEachOther) {
  flip_bit(get_output_path(0, 1), 100);
  flip_bit(get_output_path(1, 1), 40'000);
  wipe_host(2, 300);
  start_engines();
  wait_until_healthy(2);
  EXPECT_THAT(list_damaged_files(get_engine_directory(2)), testing::IsEmpty());
}

TEST_F(OutputRepairTest, APeerWithFalseFilesPreventsNoFetch) {
  start_engine(0);
  run_until([&] { return get_status(0).restored_snapshot_index == 300; });
  const ByteVector false_bytes(400'000, std::byte{7});
  for (const std::uint64_t index : {200, 300})
    replace_file_durably(get_snapshot_path(0, index), false_bytes);
  for (const std::uint64_t index : {1, 101, 201})
    replace_file_durably(get_output_path(0, index), false_bytes);
  wipe_host(2, 300);
  const auto is_refuted = std::make_shared<std::atomic<bool>>();
  options_.report_event = [is_refuted](std::string_view text) {
    if (text.starts_with("the bytes from engine-0 do not have")) *is_refuted = true;
  };
  start_engine(2);
  run_until([&] { return is_refuted->load(); });
  EXPECT_EQ(get_status(2).applied_index, 0U);
  start_engine(1);
  wait_until_healthy(2);
  read_output_without(0);
}

}  // namespace
}  // namespace slotlog::engine
