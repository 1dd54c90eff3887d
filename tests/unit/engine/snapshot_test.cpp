#include <fstream>

#include "base/whole_file.h"
#include "config/config_file.h"
#include "config/layout.h"
#include "config/link_setup.h"
#include "engine/snapshot_server.h"
#include "engine_store/indexed_files.h"
#include "link/handshake/connector.h"
#include "unit/engine/engine_fixture.h"

namespace slotlog::engine {
namespace {

using namespace protocol;
using testing::ElementsAre;

class SnapshotTest : public EngineTest {
 protected:
  std::filesystem::path get_snapshot_path(std::uint32_t replica, std::uint64_t index) const {
    return make_indexed_path(get_engine_directory(replica) / "snapshots", index, ".snapshot");
  }

  std::uint64_t read_retain_from_index(std::uint8_t replica) const {
    std::uint64_t index = 0;
    std::ifstream(config::get_retain_from_path(config_, ReplicaId{replica})) >> index;
    return index;
  }
};

TEST_F(SnapshotTest, IsAcceptedOnlyWithASecondMatchingDigest) {
  start_engine(0);
  start_engine(1);
  hosts_[1].machine.sum = 1;
  last_index_ = 450;
  // An engine passes a snapshot's index only after it has signed the one two intervals earlier.
  run_until([&] { return get_status(0).applied_index + get_status(1).applied_index == 900; });
  EXPECT_EQ(get_status(0).accepted_snapshot_index + get_status(1).accepted_snapshot_index, 0U);
  EXPECT_EQ(read_retain_from_index(0), 1U);

  hosts_[1].engine.reset();
  start_engine(2);
  commit_up_to(450);
  EXPECT_EQ(get_status(0).accepted_snapshot_digest, get_status(2).accepted_snapshot_digest);
}

TEST_F(SnapshotTest, KeepsTwoAndHoldsTheLogAtTheOlder) {
  start_engines();
  for (const std::uint64_t index : {100, 200, 300}) commit_up_to(index);
  EXPECT_THAT(list_file_indexes(get_engine_directory(0) / "snapshots", ".snapshot"),
              ElementsAre(0, 200, 300));
  EXPECT_EQ(read_retain_from_index(0), 200U);
  EXPECT_EQ(get_status(0).accepted_snapshot_digest, hosts_[1].engine->compute_state_digest());
}

TEST_F(SnapshotTest, EveryEngineRestartsFromItsOwnAfterTheLogWasTrimmed) {
  start_engines();
  commit_up_to(250);
  for (Host& host : hosts_) host.first_index = 201;
  start_engines();
  commit_up_to(270);
  expect_equal_states();
  EXPECT_EQ(get_status(1).restored_snapshot_index, 200U);
  EXPECT_EQ(get_status(1).fetched_snapshot_count, 0U);
}

TEST_F(SnapshotTest, AWipedEngineFetchesFromTheOnlyRunningPeer) {
  start_engines();
  commit_up_to(250);
  hosts_[0].engine.reset();
  wipe_host(2, 200);
  start_engine(2);
  commit_up_to(350);
  EXPECT_EQ(get_status(2).restored_snapshot_index, 200U);
  read_to_end(reader_->open_stream({0, 101}));
  start_engine(0);
  commit_up_to(370);
  expect_equal_states();
}

TEST_F(SnapshotTest, OutputSurvivesWipingTheHostsInTurn) {
  start_engines();
  commit_up_to(350);
  for (const std::uint32_t replica : {0, 1, 2}) {
    wipe_host(replica, 300);
    for (Host& host : hosts_) host.first_index = 301;
    start_engine(replica);
    ASSERT_NO_FATAL_FAILURE(run_until([&] { return list_output_indexes(replica).size() == 3; }));
  }
  for (const std::uint32_t firm : {0, 1}) read_to_end(reader_->open_stream({.firm = firm}));
}

TEST_F(SnapshotTest, AnOpenStreamGetsFetchedOutput) {
  // The output exceeds the window that the paused stream buffers.
  for (Host& host : hosts_) host.machine.message_size = 4096;
  start_engines();
  commit_up_to(350);
  hosts_[0].engine.reset();
  wipe_host(2, 300);
  for (Host& host : hosts_) host.first_index = 301;
  start_engine(2);
  commit_up_to(350);
  const OutputStreamHandle stream = reader_->open_stream({.firm = 0});
  reader_->set_stream_paused(stream, true);
  run_until([&] {
    return std::ranges::count_if(reader_->get_statistics(),
                                 [](const auto& engine) { return engine.is_connected; }) == 2;
  });
  start_engine(0);
  ASSERT_NO_FATAL_FAILURE(run_until([&] { return list_output_indexes(2).size() == 3; }));
  hosts_[0].engine.reset();
  reader_->set_stream_paused(stream, false);
  read_to_end(stream);
}

TEST_F(SnapshotTest, AGapBetweenStoredOutputIsFetched) {
  start_engines();
  commit_up_to(150);
  run_until([&] { return list_output_indexes(2).size() == 1; });
  hosts_[2].engine.reset();
  commit_up_to(350);
  for (Host& host : hosts_) host.first_index = 301;
  start_engine(2);
  commit_up_to(450);
  ASSERT_NO_FATAL_FAILURE(run_until([&] { return list_output_indexes(2).size() == 4; }));
  commit_up_to(550);
  hosts_[0].engine.reset();
  for (const std::uint32_t firm : {0, 1}) read_to_end(reader_->open_stream({.firm = firm}));
}

TEST_F(SnapshotTest, OutputThatDiffersBetweenThePeersIsNotFetched) {
  hosts_[0].machine.false_output_index = 190;
  start_engine(0);
  last_index_ = 200;
  run_until([&] { return list_output_indexes(0).size() == 2; });
  hosts_[0].engine.reset();
  const std::filesystem::path false_directory = config_.directory / "false-output";
  std::filesystem::rename(get_engine_directory(0) / "output", false_directory);
  hosts_[0].machine.false_output_index = 0;
  start_engines();
  commit_up_to(350);
  run_until([&] { return list_output_indexes(0).size() == 3; });
  std::filesystem::copy(
      false_directory, get_engine_directory(0) / "output",
      std::filesystem::copy_options::overwrite_existing | std::filesystem::copy_options::recursive);

  wipe_host(2, 300);
  for (Host& host : hosts_) host.first_index = 301;
  remove_output_votes(1);
  start_engine(1);
  start_engine(2);
  run_until([&] {
    const std::vector<std::uint64_t> indexes = list_output_indexes(2);
    return !indexes.empty() && indexes.front() == 1 && indexes.back() == 201;
  });
  EXPECT_THAT(list_output_indexes(2), ElementsAre(1, 201));
}

TEST_F(SnapshotTest, ABlockThatIsDamagedAtOnePeerIsFetched) {
  start_engines();
  commit_up_to(350);
  run_until([&] { return list_output_indexes(0).size() == 3; });
  std::fstream(make_indexed_path(get_engine_directory(0) / "output", 101, ".output")) << "damaged";
  for (const std::uint32_t replica : {1, 0}) {
    wipe_host(replica, 300);
    for (Host& host : hosts_) host.first_index = 301;
    start_engine(replica);
    ASSERT_NO_FATAL_FAILURE(run_until([&] { return list_output_indexes(replica).size() == 3; }));
  }
  for (const std::uint32_t firm : {0, 1}) read_to_end(reader_->open_stream({.firm = firm}));
}

TEST_F(SnapshotTest, SegmentsWithDifferentBoundariesAreFetched) {
  for (Host& host : hosts_) host.machine.message_size = 4096;
  start_engines();
  options_.snapshot_interval = 150;
  start_engine(0);
  last_index_ = 350;
  commit_up_to(350);
  // Signed segments would be fetched instead of slices.
  remove_output_votes(2);
  for (const std::uint32_t replica : {1, 0}) {
    wipe_host(replica, 300);
    for (Host& host : hosts_) host.first_index = 301;
    start_engine(2);
    start_engine(replica);
    ASSERT_NO_FATAL_FAILURE(run_until([&] { return list_output_indexes(replica).size() == 4; }));
    EXPECT_THAT(list_output_indexes(replica), ElementsAre(1, 101, 151, 201));
  }
  for (const std::uint32_t firm : {0, 1}) read_to_end(reader_->open_stream({.firm = firm}));
}

TEST_F(SnapshotTest, ScrubRepairsOutputFromTwoPeersWithOtherBoundaries) {
  start_engines();
  options_.snapshot_interval = 150;
  start_engine(0);
  last_index_ = 350;
  commit_up_to(350);
  hosts_[0].engine.reset();
  hosts_[1].engine.reset();
  std::map<std::filesystem::path, std::optional<ByteVector>> expected_files;
  for (const auto& path :
       {get_output_path(0, 1), get_output_path(0, 151), get_output_path(0, 1, ".index"),
        get_output_path(0, 151, ".index-copy")}) {
    expected_files[path] = read_whole_file(path);
    std::filesystem::resize_file(path, 50);
  }
  for (const std::uint64_t index : {1, 151})
    std::filesystem::remove(get_output_path(0, index, ".digests"));
  start_engine(0);
  // The only running peer may lie, and no stored digest verifies its copy.
  const MonotonicTime end_time = MonotonicTime::clock::now() + std::chrono::seconds(1);
  run_until([&] { return MonotonicTime::clock::now() > end_time; });
  EXPECT_EQ(file_size(get_output_path(0, 1)), 50U);
  start_engine(1);
  run_until([&] {
    return std::ranges::all_of(expected_files, [](const auto& file) {
      // The padding behind the last block is arbitrary.
      const ByteVector actual = read_whole_file(file.first).value();
      const std::size_t size = file.second->size();
      return actual.size() == size && std::memcmp(actual.data(), file.second->data(),
                                                  std::min<std::size_t>(size, 150'000)) == 0;
    });
  });
  for (const std::uint32_t firm : {0, 1}) read_to_end(reader_->open_stream({.firm = firm}));
}

TEST_F(SnapshotTest, AnEngineLagsUntilASlowPeerHasSuppliedItsOutput) {
  hosts_[2].max_sent_index = 150;
  start_engine(0);
  start_engine(1);
  commit_up_to(350);
  start_engine(2);
  run_until([&] { return get_status(2).applied_index == 150; });
  wipe_host(1, 300);
  for (const std::uint32_t replica : {0, 1}) hosts_.at(replica).first_index = 301;
  remove_output_votes(0);
  start_engine(0);
  start_engine(1);
  const auto is_healthy = [&] {
    return hosts_[1].report.state == EngineState::kRunning && hosts_[1].report.peer_count == 2;
  };
  last_index_ = 360;
  run_until([&] { return hosts_[1].report.applied_index == LogIndex{360}; });
  const MonotonicTime end_time = MonotonicTime::clock::now() + kEngineStallTimeout * 3 / 2;
  run_until([&] { return is_healthy() || MonotonicTime::clock::now() > end_time; });
  ASSERT_FALSE(is_healthy());
  hosts_[2].max_sent_index = last_index_;
  run_until(is_healthy);
  EXPECT_THAT(list_output_indexes(1), ElementsAre(1, 101, 201));
}

TEST_F(SnapshotTest, TwoWipedEnginesReplayALogThatIsNotTrimmed) {
  start_engines();
  for (std::uint64_t index = 100; index <= 600; index += 100) commit_up_to(index);
  for (const std::uint32_t replica : {1, 2}) {
    wipe_host(replica, 0);
    hosts_.at(replica).max_sent_index = 150;
  }
  for (const std::uint32_t replica : {1, 2}) start_engine(replica);
  const MonotonicTime end_time = MonotonicTime::clock::now() + std::chrono::milliseconds(500);
  run_until([&] { return MonotonicTime::clock::now() > end_time; });
  for (Host& host : hosts_) host.max_sent_index = last_index_;
  commit_up_to(600);
  read_to_end(reader_->open_stream({.firm = 0}));
}

TEST_F(SnapshotTest, AWipedEngineReplaysTheGapInAPeersOutput) {
  start_engines();
  commit_up_to(100);
  hosts_[1].engine.reset();
  for (std::uint64_t index = 200; index <= 600; index += 100) commit_up_to(index);
  wipe_host(2, 0);
  hosts_[1].max_sent_index = 100;
  start_engine(1);
  commit_up_to(600);
  hosts_[2].max_sent_index = 150;
  start_engine(2);
  const MonotonicTime end_time = MonotonicTime::clock::now() + std::chrono::milliseconds(500);
  run_until([&] { return MonotonicTime::clock::now() > end_time; });
  for (Host& host : hosts_) host.max_sent_index = last_index_;
  commit_up_to(600);
  ASSERT_EQ(get_status(2).restored_snapshot_index, 0U);
  read_to_end(reader_->open_stream({.firm = 0}));
}

TEST_F(SnapshotTest, AnOpenStreamGetsARepairedBlock) {
  start_engines();
  commit_up_to(350);
  for (const std::uint32_t replica : {1, 2}) hosts_.at(replica).engine.reset();
  flip_bit(get_output_path(1, 101), 100);
  start_engine(1);
  commit_up_to(350);
  const std::array streams{reader_->open_stream({.firm = 0}), reader_->open_stream({.firm = 1})};
  run_until([&] { return message_counts_[streams[0]] != 0 && message_counts_[streams[1]] != 0; });
  const MonotonicTime end_time = MonotonicTime::clock::now() + std::chrono::milliseconds(200);
  run_until([&] { return MonotonicTime::clock::now() > end_time; });
  // Engine 2 does not catch up, so it serves its peers but no firm.
  hosts_[2].max_sent_index = 300;
  start_engine(2);
  for (const OutputStreamHandle stream : streams) read_to_end(stream);
}

TEST_F(SnapshotTest, DivergentOutputIsDeletedAfterAFailedRestore) {
  start_engines();
  commit_up_to(100);
  hosts_[2].machine.false_output_index = 150;
  for (const std::uint32_t replica : {0, 1}) {
    hosts_.at(replica).machine.state_version = 1;
    start_engine(replica);
  }
  last_index_ = 250;
  ASSERT_THROW(run_until([] { return false; }), InputError);
  hosts_[2].machine.state_version = 1;
  start_engine(2);
  commit_up_to(250);
  const auto read_index = [&](std::uint32_t replica) {
    return read_whole_file(get_output_path(replica, 101, ".index"));
  };
  ASSERT_NO_FATAL_FAILURE(run_until([&] { return read_index(2) == read_index(1); }));
  hosts_[0].engine.reset();
  read_to_end(reader_->open_stream({.firm = 0}));
}

TEST_F(SnapshotTest, UnverifiedOutputIsReplacedWhenALaggingEngineRestores) {
  start_engine(0);
  start_engine(1);
  commit_up_to(400);
  hosts_[2].machine.false_output_index = 50;
  hosts_[2].max_sent_index = 150;
  // It stays less than four intervals behind until it has stored its first segment.
  for (const std::uint32_t replica : {0, 1}) hosts_.at(replica).engine.reset();
  start_engine(2);
  run_until([&] { return list_output_indexes(2).size() == 1; });
  start_engine(0);
  start_engine(1);
  last_index_ = 600;
  commit_up_to(600);
  run_until([&] {
    return read_whole_file(get_output_path(2, 1, ".index")) ==
           read_whole_file(get_output_path(1, 1, ".index"));
  });
}

TEST_F(SnapshotTest, ALeadingEngineDetectsADivergenceAtADroppedCandidate) {
  hosts_[2].machine.false_output_index = 50;
  last_index_ = 800;
  start_engine(2);
  run_until([&] { return get_status(2).applied_index == 800; });
  for (Host& host : hosts_) host.max_sent_index = 150;
  start_engine(0);
  start_engine(1);
  ASSERT_NO_FATAL_FAILURE(run_until([&] { return get_status(2).divergence_count == 1; }));
  for (Host& host : hosts_) host.max_sent_index = last_index_;
  commit_up_to(800);
  run_until([&] {
    const auto expected_bytes = read_whole_file(get_output_path(1, 1, ".index"));
    return read_whole_file(get_output_path(2, 1, ".index")) == expected_bytes;
  });
}

TEST_F(SnapshotTest, ALowerDivergenceIndexReplacesTheStoredOne) {
  const Context context(options_);
  std::filesystem::create_directories(context.directory);
  for (const std::uint64_t index : {200, 100, 300})
    SnapshotStore(context).store_divergence_index(index);
  EXPECT_EQ(SnapshotStore(context).get_divergence_index(), 100U);
  SnapshotStore(context).clear_divergence_index();
  EXPECT_FALSE(SnapshotStore(context).get_divergence_index());
}

// Such a directory results if an engine of 0.3.0 fetches a snapshot.
TEST_F(SnapshotTest, ASnapshotOfRelease03BoundsAnUnknownLegacyIndex) {
  start_engines();
  for (const std::uint64_t index : {100, 200}) commit_up_to(index);
  for (Host& host : hosts_) host.engine.reset();
  std::filesystem::remove_all(get_engine_directory(0) / "output");
  std::filesystem::create_directory(get_engine_directory(0) / "output");
  ASSERT_TRUE(std::filesystem::remove(get_engine_directory(0) / "snapshots" / "unknown.legacy"));
  options_.replica = 0;
  const Context context(options_);
  for (int start_count = 0; start_count < 2; ++start_count) {
    const SnapshotStore store(context);
    EXPECT_FALSE(store.get_last_legacy_index());
    EXPECT_FALSE(store.is_past_legacy_entries(99));
    EXPECT_TRUE(store.is_past_legacy_entries(100));
  }
}

// The mock replicas refuse the new keys, so only its lag makes the wiped engine fetch a snapshot.
TEST_F(SnapshotTest, CertificatesAreRenewedAfterEveryKeyIsReplaced) {
  start_engines();
  commit_up_to(450);
  for (Host& host : hosts_) host.engine.reset();
  const auto older_file = read_whole_file(get_snapshot_path(0, 300));
  const auto newer_file = read_whole_file(get_snapshot_path(0, 400));
  for (std::uint32_t id = 0; id < hosts_.size(); ++id) replace_engine_key(id);
  start_engines();
  run_until([&] {
    return read_whole_file(get_snapshot_path(0, 300)) != older_file &&
           read_whole_file(get_snapshot_path(0, 400)) != newer_file;
  });
  wipe_host(1, 400);
  wipe_host(2, 400);
  start_engine(1);
  run_until([&] { return get_status(1).restored_snapshot_index == 400; });
}

TEST_F(SnapshotTest, AnOlderOneWithADamagedHeaderIsFetchedAgain) {
  start_engines();
  commit_up_to(250);
  hosts_[0].engine.reset();
  for (const std::uint64_t index : {100, 200}) flip_bit(get_snapshot_path(0, index), 12);
  hosts_[0].first_index = hosts_[1].first_index = 100;
  start_engine(0);
  run_until([&] { return get_status(0).fetched_snapshot_count == 2; });

  for (Host& host : hosts_) host.engine.reset();
  EXPECT_EQ(read_retain_from_index(0), 100U);
  flip_bit(get_snapshot_path(0, 200), 12);
  start_engine(0);
  run_until([&] { return get_status(0).applied_index == 250; });
  EXPECT_EQ(get_status(0).restored_snapshot_index, 100U);
}

class DamagedSnapshotTest : public SnapshotTest, public testing::WithParamInterface<int> {};

TEST_P(DamagedSnapshotTest, IsReplacedAtStartUp) {
  start_engines();
  commit_up_to(250);
  hosts_[0].engine.reset();
  hosts_[0].first_index = 201;
  flip_bit(get_snapshot_path(0, 200), GetParam());
  start_engine(0);
  commit_up_to(270);
  expect_equal_states();
  EXPECT_EQ(get_status(0).damaged_snapshot_count, 1U);
  EXPECT_EQ(get_status(0).fetched_snapshot_count, 1U);
}

TEST_P(DamagedSnapshotTest, IsNotSpreadAndIsRepaired) {
  start_engines();
  commit_up_to(250);
  hosts_[1].engine.reset();
  flip_bit(get_snapshot_path(0, 200), GetParam());
  wipe_host(2, 200);
  start_engine(2);
  run_until([&] { return get_status(0).damaged_snapshot_count == 1; });
  EXPECT_EQ(get_status(2).applied_index, 0U);

  start_engine(1);
  commit_up_to(270);
  expect_equal_states();
  EXPECT_EQ(read_whole_file(get_snapshot_path(0, 200))->size(),
            read_whole_file(get_snapshot_path(1, 200))->size());
  EXPECT_EQ(get_status(0).restored_snapshot_index, 0U);
}

// In the envelope, in a signature, and in the state.
INSTANTIATE_TEST_SUITE_P(Offsets, DamagedSnapshotTest, testing::Values(12, 150, 200'000));

TEST_F(SnapshotTest, AnEngineWithAWrongStateOrOutputRestoresTheAcceptedOne) {
  hosts_[1].machine.false_output_index = 150;
  start_engines();
  commit_up_to(250);
  run_until([&] { return get_status(1).restored_snapshot_index == 200; });
  commit_up_to(260);
  ++hosts_[2].machine.sum;
  commit_up_to(350);
  run_until([&] { return get_status(2).restored_snapshot_index == 300; });
  commit_up_to(370);
  expect_equal_states();
  EXPECT_EQ(get_status(0).divergence_count, 0U);
  EXPECT_EQ(get_status(1).divergence_count, 1U);
  EXPECT_EQ(get_status(2).divergence_count, 1U);
  read_to_end(reader_->open_stream({.firm = 0}));
}

TEST_F(SnapshotTest, AnEngineFarBehindTakesTheSnapshotInsteadOfReplaying) {
  start_engine(0);
  start_engine(1);
  commit_up_to(400);
  // Its replica has nothing to replay yet.
  hosts_[2].is_replica_silent = true;
  start_engine(2);
  commit_up_to(400);
  EXPECT_EQ(get_status(2).restored_snapshot_index, 400U);
  expect_equal_states();
}

TEST_F(SnapshotTest, AnEngineThatLagsAtAnUpgradeKeepsItsOutputAndReportsNoDivergence) {
  start_engine(0);
  start_engine(1);
  commit_up_to(250);
  hosts_[1].engine.reset();
  hosts_[0].machine.state_version = hosts_[2].machine.state_version = 1;
  start_engine(0);
  start_engine(2);
  run_until([&] { return get_status(2).restored_snapshot_index == 200; });
  commit_up_to(350);
  ASSERT_EQ(get_status(2).divergence_count, 0U);
  read_to_end(reader_->open_stream({.firm = 0}));
}

TEST_F(SnapshotTest, ASecondEngineOfOneReplicaIsRefused) {
  start_engine(0);
  SumMachine machine;
  EXPECT_THAT([&] { Engine(options_, machine); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("already running")));
  options_.snapshot_interval = 0;
  EXPECT_THROW(start_engine(1), InputError);
}

// The test takes the role of replica 0's engine, toward a wiped engine of replica 2.
class LyingPeerTest : public SnapshotTest {
 protected:
  LyingPeerTest() {
    options_.report_event = [this](std::string_view text) {
      if (text.find("do not have the accepted digest") != text.npos) ++failed_download_count_;
    };
    start_engines();
    commit_up_to(250);
    for (Host& host : hosts_) host.engine.reset();
    wipe_host(2, 200);
    listener_.emplace(config::load_credentials(config_, {link::Role::kEngine, 0}),
                      link::ListenerOptions{.endpoints = {config::get_engine_endpoint(
                                                config_, config::Transport::kSharedMemory, {})},
                                            .allowed_roles = {link::Role::kEngine}});
    start_engine(2);
    run_until([&] { return (link_ = listener_->take_link()) != nullptr; });
  }

  SnapshotSignature sign_snapshot(std::uint8_t signer, const SnapshotDescriptor& snapshot) const {
    return {ReplicaId{signer}, config::load_credentials(config_, {link::Role::kEngine, signer})
                                   .secret_key.sign_message(make_snapshot_statement(
                                       config_.get_cluster_id(), snapshot))};
  }

  // Offers `certificate`, and answers each read with `bytes_`. Returns the number of reads.
  std::size_t serve_snapshot(const SnapshotCertificate& certificate) {
    cluster_.send_message<SnapshotResponse>(*link_, SnapshotStatus{certificate, {}});
    std::size_t read_count = 0;
    for (; link_->receive(read_buffer_); ++read_count) {
      cluster_.send_message<SnapshotResponse>(*link_,
                                              SnapshotChunk{certificate.snapshot.index, 0, bytes_});
    }
    return read_count;
  }

  void expect_recovery_from_correct_peer() {
    EXPECT_EQ(get_status(2).accepted_snapshot_index, 0U);
    start_engine(1);
    commit_up_to(270);
    EXPECT_EQ(hosts_[2].engine->compute_state_digest(), hosts_[1].engine->compute_state_digest());
  }

  ~LyingPeerTest() override { hosts_ = {}; }

  const ByteVector bytes_ = ByteVector(100);
  std::atomic<int> failed_download_count_ = 0;
  std::optional<link::Listener> listener_;
  std::unique_ptr<link::Link> link_;
  ring::ReadBuffer read_buffer_{link::kMaxRecordBytes};
};

TEST_F(LyingPeerTest, OneReplicasSignaturesCertifyNothing) {
  const SnapshotDescriptor snapshot{LogIndex{900}, bytes_.size(), crypto::compute_digest({bytes_})};
  const SnapshotSignature own = sign_snapshot(0, snapshot);
  for (const SnapshotSignature& second : {own, SnapshotSignature{ReplicaId{1}, own.signature}}) {
    const MonotonicTime end_time = MonotonicTime::clock::now() + std::chrono::milliseconds(200);
    run_until([&] {
      EXPECT_EQ(serve_snapshot({snapshot, config_.generation, {own, second}}), 0U);
      return MonotonicTime::clock::now() > end_time;
    });
  }
  expect_recovery_from_correct_peer();
}

// A start would take the output that is replayed up to a stored snapshot for verified.
TEST_F(LyingPeerTest, ADueRestoreStartsNoDownloadOfALaterSnapshot) {
  options_.replica = 1;
  const Context context(options_);
  SnapshotStore store(context);
  const std::deque<SnapshotCertificate> certificates = store.list_certificates();
  ASSERT_EQ(certificates.size(), 2U);
  const ByteVector bytes = store.load_snapshot(LogIndex{100}).value();
  hosts_[2].machine.false_output_index = 50;
  hosts_[2].max_sent_index = 150;
  hosts_[2].first_index = 1;
  ASSERT_NO_FATAL_FAILURE(run_until([&] { return get_status(2).applied_index == 150; }));

  cluster_.send_message<SnapshotResponse>(*link_, SnapshotStatus{certificates.front(), {}});
  const auto serve_reads = [&] {
    while (const auto record = link_->receive(read_buffer_)) {
      const auto read = std::get<SnapshotRead>(decode_message<SnapshotRequest>(*record).value());
      ASSERT_EQ(get_value(read.index), 100U);
      // Snapshot 200 is accepted during the download.
      cluster_.send_message<SnapshotResponse>(*link_, SnapshotStatus{certificates.back(), {}});
      const ByteSpan rest = ByteSpan(bytes).subspan(read.offset);
      cluster_.send_message<SnapshotResponse>(
          *link_, SnapshotChunk{read.index, read.offset,
                                rest.first(std::min(rest.size(), kSnapshotChunkBytes))});
    }
  };
  run_until([&] {
    serve_reads();
    return get_status(2).divergence_count == 1;
  });
  wait_for_reports(2, 3);
  serve_reads();
  EXPECT_EQ(get_status(2).accepted_snapshot_index, 100U);
}

TEST_F(LyingPeerTest, LinksOfAReplacedKeyAreClosed) {
  link::Connector connector(config::load_credentials(config_, {link::Role::kEngine, 0}),
                            {.endpoint = config::get_engine_endpoint(
                                 config_, config::Transport::kSharedMemory, ReplicaId{2}),
                             .peer = {link::Role::kEngine, 2}});
  std::unique_ptr<link::Link> dialed_link;
  run_until([&] { return (dialed_link = connector.take_link()) != nullptr; });
  config_.public_keys[get_value(link::Role::kEngine)].at(0) =
      crypto::SecretKey::generate_key().get_public_key();
  config::save_cluster_config(config_);

  link::Poller poller;
  poller.add_link(*link_);
  poller.add_link(*dialed_link);
  run_until([&] {
    poller.arm();
    poller.sleep_until(MonotonicTime::clock::now());
    return link_->is_closed() && dialed_link->is_closed();
  });
}

TEST_F(LyingPeerTest, BytesWithAnotherDigestAreDiscarded) {
  const SnapshotDescriptor snapshot{LogIndex{900}, bytes_.size(), {}};
  const SnapshotCertificate certificate{
      snapshot, config_.generation, {sign_snapshot(0, snapshot), sign_snapshot(1, snapshot)}};
  run_until([&] {
    serve_snapshot(certificate);
    return failed_download_count_ > 0;
  });
  expect_recovery_from_correct_peer();
}

}  // namespace
}  // namespace slotlog::engine
