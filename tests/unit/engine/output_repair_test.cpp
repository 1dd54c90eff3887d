#define XXH_STATIC_LINKING_ONLY
#include <gtest/gtest-spi.h>
#include <xxhash.h>

#include "base/whole_file.h"
#include "engine/output_repairer.h"
#include "engine/output_scrubber.h"
#include "engine/output_vote_collector.h"
#include "storage/format/checksum.h"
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
    for (Host& host : hosts_) {
      host.engine.reset();
      host.first_index = 301;
    }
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

TEST_F(OutputRepairTest, ADamagedBlockWithoutADigestLosesNoOtherBlock) {
  flip_bit(get_output_path(0, 1), 100);
  std::filesystem::remove(get_output_path(0, 1, ".digests"));
  remove_output_votes(1);
  wipe_host(2, 300);
  start_engines();
  commit_up_to(350);
  ASSERT_NO_FATAL_FAILURE(run_until([&] { return list_output_indexes(2).size() == 3; }));
  // Expected to fail: nothing proves the only intact copy.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(read_first_records(2) == expected_records_),
                          "expected_records_");
  flip_bit(get_output_path(0, 1), 100);
  ASSERT_NO_FATAL_FAILURE(run_until([&] { return read_first_records(2) == expected_records_; }));
  hosts_[0].engine.reset();
  for (const std::uint32_t firm : {0, 1}) read_to_end(reader_->open_stream({.firm = firm}));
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
  flip_bit(get_output_path(0, 101), 100);
  for (const std::uint64_t index : {1, 201})
    std::filesystem::remove(get_output_path(0, index, ".index"));
  start_engine(0);
  run_until([&] { return list_output_indexes(0).size() == 3; });
}

TEST_F(OutputRepairTest, ScrubbingRestoresTheDigestsOfIntactBlocks) {
  const std::filesystem::path path = get_output_path(0, 1, ".digests");
  const ByteVector expected_bytes = read_whole_file(path).value();
  std::filesystem::remove(path);
  start_engine(0);
  run_until([&] { return read_whole_file(path) == expected_bytes; });
}

TEST_F(OutputRepairTest, ADeletedSegmentIsFetchedFromPeersWithOtherBoundaries) {
  start_engines();
  options_.snapshot_interval = 300;
  start_engine(0);
  last_index_ = 650;
  commit_up_to(650);
  for (const std::string_view extension : {".index-copy", ".index", ".output", ".digests"}) {
    std::filesystem::remove(get_output_path(0, 301, extension));
  }
  ASSERT_NO_FATAL_FAILURE(run_until([&] { return exists(get_output_path(0, 301)); }));
  wait_until_healthy(0);
  hosts_[1].engine.reset();
  read_to_end(reader_->open_stream({.firm = 0}));
  start_engine(0);
  read_to_end(reader_->open_stream({.firm = 1}));
}

// Engine 0 is only an OutputRepairer, so no scrubber reports its damaged first block again.
class OutputRepairerTest : public OutputRepairTest {
 protected:
  OutputRepairerTest() {
    flip_bit(get_output_path(0, 1), 100);
    context_.damaged_blocks.push_value(load_output_segment(context_, 1).value().blocks.front());
  }

  void expect_repair() {
    start_engine(1);
    run_until([&] {
      const MonotonicTime now = MonotonicTime::clock::now();
      for (SnapshotPeer& peer : peers_) peer.poll_peer(now, read_buffer_);
      repairer_.poll_repair(now, 300);
      return read_first_records(0) == expected_records_;
    });
    EXPECT_FALSE(exists(get_engine_directory(0) / "damaged-output"));
  }

  Context context_{{.cluster_directory = config_.directory}};
  link::Poller poller_;
  ring::ReadBuffer read_buffer_{link::kMaxRecordBytes};
  std::array<SnapshotPeer, 2> peers_{SnapshotPeer(context_, protocol::ReplicaId{1}, poller_),
                                     SnapshotPeer(context_, protocol::ReplicaId{2}, poller_)};
  OutputRepairer repairer_{context_, peers_};
};

TEST_F(OutputRepairerTest, RemembersDamageAcrossARestart) {
  OutputRepairer(context_, peers_).poll_repair(MonotonicTime::clock::now(), 300);
  expect_repair();
}

TEST_F(OutputRepairerTest, RemembersDamageInTheOpenSegment) {
  const ByteVector index = read_whole_file(get_output_path(0, 1, ".index")).value();
  for (const std::string_view extension : {".index", ".index-copy"}) {
    std::filesystem::remove(get_output_path(0, 1, extension));
  }
  repairer_.poll_repair(MonotonicTime::clock::now(), 0);
  replace_file_durably(get_output_path(0, 1, ".index"), index);
  expect_repair();
}

// An engine polls its scrubber only 100 times per second.
TEST_F(OutputRepairerTest, TheScrubberComputesMissingDigestsFirstAndInBatches) {
  constexpr std::uint64_t kBlockCount = 1000;
  const std::filesystem::path blocks_path = get_engine_directory(0) / "incomplete-output";
  for (const std::uint64_t first_index : {301, 401}) {
    const ByteVector records(64);
    OutputSegment segment{first_index, first_index + 99, {}};
    std::vector<BlockDigest> digests;
    for (std::uint64_t number = 0; number < kBlockCount; ++number) {
      segment.blocks.push_back({0, 64, number + 1, number + 2, first_index, segment.get_size(),
                                storage::compute_checksum(records)});
      digests.push_back(compute_block_digest(segment.blocks.back(), records));
    }
    replace_file_durably(blocks_path, ByteVector(segment.get_size()));
    install_output_segment(context_, segment, digests, blocks_path);
  }
  ASSERT_TRUE(std::filesystem::remove(get_output_path(0, 301, ".digests")));
  OutputFetcher fetcher(context_, peers_);
  OutputScrubber scrubber(context_, fetcher);
  const MonotonicTime time = MonotonicTime::clock::now() + std::chrono::hours(1);
  for (std::uint64_t count = 0; count < kBlockCount; ++count) scrubber.poll_scrub(time);
  EXPECT_EQ(load_block_digests(context_, 301).size(), kBlockCount);
}

// 0.3.0 wrote neither votes nor digests, and no vote can be stored without the digests.
TEST_F(OutputRepairerTest, AStartAwaitsOnlyTheVotesOfSegmentsWithDigests) {
  start_engine(1);
  MonotonicTime now;
  run_until([&] {
    now = MonotonicTime::clock::now();
    peers_[0].poll_peer(now, read_buffer_);
    return static_cast<bool>(peers_[0].get_output_offer(now));
  });
  context_.expected_segments = {{1, 100}};
  remove_output_votes(0);
  const auto has_pending_segment = [&] {
    OutputVoteCollector collector(context_, peers_[0]);
    collector.add_unsigned_segments();
    return collector.has_pending_fetched_segment(now);
  };
  EXPECT_TRUE(has_pending_segment());
  ASSERT_TRUE(std::filesystem::remove(get_output_path(0, 1, ".digests")));
  EXPECT_FALSE(has_pending_segment());
}

TEST_F(OutputRepairerTest, ToleratesADamagedList) {
  ByteVector bytes;
  protocol::append_value(bytes, BlockLocation{.size = UINT32_MAX, .segment = 0});
  bytes.resize(bytes.size() + 5);
  replace_file_durably(get_engine_directory(0) / "damaged-output", bytes);
  expect_repair();
}

}  // namespace
}  // namespace slotlog::engine
