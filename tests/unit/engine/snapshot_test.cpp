#include <gtest/gtest-spi.h>

#include "base/whole_file.h"
#include "config/config_file.h"
#include "config/link_setup.h"
#include "engine_store/engine_mirror.h"
#include "link/handshake/connector.h"
#include "unit/engine/engine_fixture.h"

namespace slotlog::engine {
namespace {

using namespace protocol;
using testing::ElementsAre;

using SnapshotTest = EngineTest;

TEST_F(SnapshotTest, IsAcceptedOnlyWithASecondMatchingDigest) {
  start_engine(0);
  start_engine(1);
  hosts_[1].machine.sum = 1;
  last_index_ = 450;
  run_until([&] {
    return std::ranges::all_of(list_peers(ReplicaId{2}), [&](ReplicaId engine) {
      return ledger_.engines[engine].digests[0].index == LogIndex{400};
    });
  });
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
  run_until([&] { return read_retain_from_index(0) == 200; });
  EXPECT_THAT(list_snapshots(0), ElementsAre(200, 300));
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
    ASSERT_NO_FATAL_FAILURE(wait_until_healthy(replica));
  }
  for (const std::uint32_t firm : {0, 1}) read_to_end(reader_->open_stream({.firm = firm}));
}

TEST_F(SnapshotTest, AnOpenStreamGetsFetchedOutput) {
  start_engines();
  commit_up_to(350);
  stop_and_trim(300);
  std::filesystem::remove(get_output_path(2, 101));
  start_engine(2);
  const OutputStreamHandle stream = reader_->open_stream({.firm = 0});
  run_until([&] { return reader_->get_statistics()[2].is_connected; });
  wait_for_reports(2, 5);
  start_engine(1);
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
  ASSERT_NO_FATAL_FAILURE(wait_until_healthy(2));
  commit_up_to(550);
  hosts_[0].engine.reset();
  for (const std::uint32_t firm : {0, 1}) read_to_end(reader_->open_stream({.firm = firm}));
}

TEST_F(SnapshotTest, ABlockThatIsDamagedAtOnePeerIsFetched) {
  start_engines();
  commit_up_to(350);
  run_until([&] { return list_output_indexes(0).size() == 3; });
  flip_bit(get_output_path(0, 101), 100);
  for (const std::uint32_t replica : {1, 0}) {
    wipe_host(replica, 300);
    for (Host& host : hosts_) host.first_index = 301;
    start_engine(replica);
    ASSERT_NO_FATAL_FAILURE(wait_until_healthy(replica));
  }
  for (const std::uint32_t firm : {0, 1}) read_to_end(reader_->open_stream({.firm = firm}));
}

TEST_F(SnapshotTest, AnEngineLagsUntilAPeerHasSuppliedItsOutput) {
  start_engines();
  commit_up_to(350);
  stop_and_trim(300);
  wipe_host(1, 300);
  std::filesystem::remove(get_output_path(0, 101));
  start_engine(0);
  start_engine(1);
  commit_up_to(360);
  wait_for_reports(1, 1);
  for (int count = 0; count < 30; ++count) {
    wait_for_reports(1, 1);
    ASSERT_EQ(hosts_[1].report.state, EngineState::kLagging);
  }
  start_engine(2);
  wait_until_healthy(1);
  EXPECT_THAT(list_damaged_files(get_engine_directory(1)), ElementsAre());
}

TEST_F(SnapshotTest, TwoWipedEnginesFetchTheOnlyCopy) {
  start_engines();
  commit_up_to(350);
  stop_and_trim(300);
  for (const std::uint32_t replica : {1, 2}) wipe_host(replica, 300);
  // The keys are new, too.
  for (const ReplicaId engine : kReplicaIds) ledger_.retire_engine(engine);
  start_engines();
  for (const std::uint32_t replica : {1, 2}) wait_until_healthy(replica);
  read_output_without(0);
}

class UntrimmedLogTest : public EngineTest {
 protected:
  UntrimmedLogTest() {
    start_engines();
    for (std::uint64_t index = 100; index <= 600; index += 100) commit_up_to(index);
    hosts_[0].engine.reset();
  }

  // Their replicas are slow at first, so they restore a snapshot before their replay ends.
  void wipe_and_restart_two_engines() {
    for (const std::uint32_t replica : {1, 2}) {
      wipe_host(replica, 0);
      hosts_.at(replica).max_sent_index = 50;
    }
    start_engines();
    for (const std::uint32_t replica : {1, 2}) {
      run_until([&] { return get_status(replica).restored_snapshot_index == 600; });
    }
    for (Host& host : hosts_) host.max_sent_index = UINT64_MAX;
    commit_up_to(600);
  }
};

TEST_F(UntrimmedLogTest, TwoWipedEnginesLoseNoOutput) {
  wipe_and_restart_two_engines();
  for (const std::uint32_t replica : {1, 2}) wait_until_healthy(replica);
  read_output_without(0);
}

TEST_F(UntrimmedLogTest, TwoWipedEnginesRecomputeASegmentThatTheThirdHasLost) {
  std::filesystem::remove(get_output_path(0, 101));
  wipe_and_restart_two_engines();
  for (const std::uint32_t replica : {0, 1, 2}) wait_until_healthy(replica);
  commit_up_to(720);
  expect_equal_states();
  read_output_without(0);
}

TEST_F(UntrimmedLogTest, AStreamWaitsForTheRecomputationOfSegmentsWhoseIndexIsLost) {
  std::filesystem::remove(get_output_path(0, 301, ".index"));
  for (const std::uint64_t first_index : {1, 101}) {
    std::filesystem::remove(get_output_path(0, first_index));
  }
  wipe_and_restart_two_engines();
  read_to_end(reader_->open_stream({.firm = 1}));
  for (const std::uint32_t replica : {1, 2}) wait_until_healthy(replica);
  read_output_without(0);
}

TEST_F(UntrimmedLogTest, AProgramWithOtherOutputRecomputesNoSegment) {
  // The first is listed with its digest. The index of the second names the others.
  std::filesystem::remove(get_output_path(0, 501));
  std::filesystem::remove(get_output_path(0, 401, ".index"));
  for (Host& host : hosts_) host.machine.false_output_index = 150;
  wipe_and_restart_two_engines();
  const OutputStreamHandle stream = reader_->open_stream({.firm = 0});
  run_until([&] { return reader_->get_status(stream) == OutputStreamStatus::kNotRetained; });
  for (const std::uint32_t replica : {1, 2}) {
    EXPECT_FALSE(MessageReader(get_engine_directory(replica)).find_message(0, 75));
  }
  commit_up_to(720);
  expect_equal_states();
}

TEST_F(UntrimmedLogTest, TheSegmentAfterAStoredSnapshotIsRecomputedFromATrimmedLog) {
  stop_and_trim(500);
  for (const std::uint32_t replica : {0, 1, 2}) flip_bit(get_output_path(replica, 501), 100);
  start_engines();
  read_output_without(0);
}

TEST_F(UntrimmedLogTest, SegmentsOnBothSidesOfAStoredSnapshotAreRecomputed) {
  stop_and_trim(0);
  for (const std::uint32_t replica : {0, 1, 2}) {
    for (const std::uint64_t first_index : {101, 501}) {
      std::filesystem::remove(get_output_path(replica, first_index));
    }
  }
  start_engines();
  read_output_without(0);
}

TEST_F(SnapshotTest, AWipedEngineRecoversTheGapInAPeersOutput) {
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
  wait_for_reports(2, 20);
  for (Host& host : hosts_) host.max_sent_index = last_index_;
  commit_up_to(600);
  read_to_end(reader_->open_stream({.firm = 0}));
}

TEST_F(SnapshotTest, AWipedEngineFetchesOnlyWhatItRetains) {
  start_engines();
  commit_up_to(550);
  wipe_host(2, 500);
  for (Host& host : hosts_) host.first_index = 501;
  options_.output_retention_bytes = 250'000;
  start_engine(2);
  wait_until_healthy(2);
  run_until([&] { return list_output_indexes(2) == std::vector<std::uint64_t>{301, 401}; });
}

TEST_F(SnapshotTest, AWipedEngineAwaitsNoOutputThatThePeersHaveDeleted) {
  options_.output_retention_bytes = 250'000;
  start_engines();
  commit_up_to(550);
  for (const std::uint32_t replica : {0, 1})
    run_until([&] { return list_output_indexes(replica).size() == 2; });
  wipe_host(2, 500);
  for (Host& host : hosts_) host.first_index = 501;
  options_.output_retention_bytes = kRetainOutputByDay;
  start_engine(2);
  wait_until_healthy(2);
  EXPECT_THAT(list_output_indexes(2), ElementsAre(301, 401));
}

TEST_F(SnapshotTest, AWipedEngineRecomputesNoExpiredOutput) {
  options_.output_retention_bytes = 250'000;
  start_engines();
  commit_up_to(550);
  for (const std::uint32_t replica : {0, 1})
    run_until([&] { return list_output_indexes(replica).size() == 2; });
  wipe_host(2, 0);
  int restore_count = 0;
  hosts_[2].machine.on_restore = [&] { ++restore_count; };
  start_engine(2);
  wait_until_healthy(2);
  EXPECT_THAT(list_output_indexes(2), ElementsAre(301, 401));
  EXPECT_EQ(restore_count, 1);
}

TEST_F(SnapshotTest, RemovedDirectoriesAreRepaired) {
  start_engines();
  commit_up_to(250);
  for (const char* name : {"snapshots", "output"}) {
    std::filesystem::rename(get_engine_directory(2) / name, config_.directory / name);
  }
  commit_up_to(350);
  run_until([&] { return exists(get_snapshot_path(2, 300)) && exists(get_output_path(2, 1)); });
  wait_until_healthy(2);
  read_output_without(0);
}

TEST_F(SnapshotTest, ASubscriberMirrorsTheCertifiedFiles) {
  start_engines();
  commit_up_to(350);
  wait_until_healthy(0);
  for (const std::uint32_t replica : {1, 2}) hosts_.at(replica).engine.reset();
  const ReportEvent ignore_event = [](std::string_view /*text*/) {};
  EngineStore store(config_.directory / "copy", config_, ignore_event);
  link::Poller poller;
  ObjectClient client(config_,
                      config::redirect_to_engines(
                          config_, config::load_credentials(config_, {link::Role::kSubscriber, 0})),
                      poller, ignore_event);
  EngineMirror mirror(store, client);
  run_until([&] {
    const MonotonicTime now = MonotonicTime::clock::now();
    client.poll_sources(now);
    mirror.expect_snapshot(ledger_, 300);
    mirror.poll_mirror(ledger_, now);
    return mirror.is_complete();
  });
  store.save_manifest();
  EXPECT_THAT(list_damaged_files(store.get_directory()), ElementsAre());
  MessageReader reader(store.get_directory());
  for (const std::uint64_t sequence : {1, 75, 150}) {
    EXPECT_EQ(get_value(reader.find_message(0, sequence).value().index), 2 * sequence);
  }
  EXPECT_FALSE(reader.find_message(0, 151));
}

TEST_F(SnapshotTest, ARestoreThatOutlastsFourIntervalsIsNotRepeated) {
  start_engine(0);
  start_engine(1);
  commit_up_to(400);
  std::optional<Engine> engine;
  int restore_count = 0;
  Host& host = hosts_[2];
  host.machine.on_restore = [&] {
    if (++restore_count == 1) commit_up_to(last_index_ + 6 * kSnapshotInterval);
  };
  host.max_sent_index = 0;
  options_.replica = 2;
  // The fixture must not run it from within restore_state().
  engine.emplace(options_, host.machine);
  const auto run_engine_until = [&](const auto& condition) {
    run_until([&] {
      engine->run_for(std::chrono::seconds(0));
      return condition();
    });
  };
  run_engine_until([&] { return restore_count == 1; });
  const std::uint64_t end_count = host.report_count + 40;
  run_engine_until([&] { return host.report_count >= end_count; });
  host.max_sent_index = UINT64_MAX;
  run_engine_until([&] { return engine->get_status().applied_index == last_index_; });
  EXPECT_EQ(restore_count, 1);
}

TEST_F(SnapshotTest, ASecondDivergenceStopsTheEngine) {
  // An engine that starts late fetches the first snapshot, and applies no entry below it.
  hosts_[2].machine.false_output_index = 150;
  start_engines();
  commit_up_to(210);
  run_until([&] { return get_status(2).restored_snapshot_index == 200; });
  EXPECT_EQ(get_status(2).divergence_count, 1U);
  hosts_[2].machine.false_output_index = 250;
  last_index_ = 300;
  EXPECT_THAT([&] { run_until([&] { return get_status(2).restored_snapshot_index == 300; }); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("at index 300 differs")));
}

// As after a failover to wiped engines that run another program.
TEST_F(SnapshotTest, EnginesThatContradictAnAbsentStateServeNothingAndStop) {
  start_engines();
  commit_up_to(150);
  for (const std::uint32_t replica : {0, 1, 2}) {
    wipe_host(replica, 0);
    hosts_.at(replica).machine.false_output_index = 50;
  }
  last_index_ = 250;
  start_engines();
  const OutputStreamHandle stream = reader_->open_stream({.firm = 0});
  EXPECT_THAT([&] { run_until([] { return false; }); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("at index 100 contradicts")));
  EXPECT_EQ(message_counts_[stream], 0U);
  EXPECT_EQ(ledger_.certificates[0].digest.index, LogIndex{100});
}

TEST_F(SnapshotTest, AnEngineServesNothingBeforeItsReplayIsConfirmed) {
  start_engines();
  commit_up_to(150);
  for (const std::uint32_t replica : {0, 1, 2}) wipe_host(replica, 0);
  // The replay reaches the end of the log, but cannot store its snapshot.
  for (const std::uint32_t replica : {0, 1}) {
    start_engine(replica);
    // The engine would delete an empty directory when it abandons the fetch of that snapshot.
    std::filesystem::create_directories(get_snapshot_path(replica, 100) / "child");
  }
  const OutputStreamHandle stream = reader_->open_stream({.firm = 0});
  run_until([&] { return get_status(0).applied_index + get_status(1).applied_index == 300; });
  wait_for_reports(0, 20);
  EXPECT_EQ(message_counts_[stream], 0U);
  for (const std::uint32_t replica : {0, 1})
    std::filesystem::remove_all(get_snapshot_path(replica, 100));
  read_to_end(stream);
}

TEST_F(SnapshotTest, ARestartReplaysASnapshotThatAPeerDisputes) {
  hosts_[0].machine.false_output_index = 40;
  hosts_[1].machine.false_output_index = 50;
  start_engine(0);
  start_engine(1);
  last_index_ = 150;
  run_until([&] {
    return std::ranges::all_of(list_peers(ReplicaId{2}), [&](ReplicaId engine) {
      return ledger_.engines[engine].digests[0].index == LogIndex{100} &&
             hosts_.at(get_value(engine)).report.state == EngineState::kDiverged;
    });
  });
  for (const std::uint32_t replica : {0, 1}) {
    hosts_.at(replica).machine.false_output_index = 0;
    start_engine(replica);
  }
  commit_up_to(250);
  read_output_without(2);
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
  commit_up_to(600);
  hosts_[2].machine.false_output_index = 50;
  hosts_[2].max_sent_index = 150;
  // It gets no snapshot until it has stored its first segment.
  for (const std::uint32_t replica : {0, 1}) hosts_.at(replica).engine.reset();
  start_engine(2);
  run_until([&] { return list_output_indexes(2).size() == 1; });
  start_engine(0);
  start_engine(1);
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

TEST_F(SnapshotTest, AnOlderDamagedOneIsFetchedAgain) {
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
  run_until([&] { return get_status(2).restored_snapshot_index == 100; });
  start_engine(0);
  run_until([&] { return get_status(0).damaged_snapshot_count == 1; });
  EXPECT_EQ(get_status(2).applied_index, 100U);

  start_engine(1);
  commit_up_to(270);
  expect_equal_states();
  run_until([&] {
    return read_whole_file(get_snapshot_path(0, 200)) == read_whole_file(get_snapshot_path(1, 200));
  });
}

// In the engine's header, and in the state.
INSTANTIATE_TEST_SUITE_P(Offsets, DamagedSnapshotTest, testing::Values(12, 200'000));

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

TEST_F(SnapshotTest, LinksOfAReplacedKeyAreClosed) {
  const link::Credentials credentials = config::load_credentials(config_, {link::Role::kEngine, 0});
  const auto get_endpoint = [&](ReplicaId engine) {
    return config::get_engine_endpoint(config_, config::Transport::kSharedMemory, engine);
  };
  start_engine(2);
  link::Listener listener(
      credentials, {.endpoints = {get_endpoint({})}, .allowed_roles = {link::Role::kEngine}});
  link::Connector connector(
      credentials, {.endpoint = get_endpoint(ReplicaId{2}), .peer = {link::Role::kEngine, 2}});
  std::array<std::unique_ptr<link::Link>, 2> links;
  run_until([&] { return (links[0] = listener.take_link()) != nullptr; });
  run_until([&] { return (links[1] = connector.take_link()) != nullptr; });
  config_.public_keys[get_value(link::Role::kEngine)].at(0) =
      crypto::SecretKey::generate_key().get_public_key();
  config::save_cluster_config(config_);

  link::Poller poller;
  for (const auto& link : links) poller.add_link(*link);
  run_until([&] {
    poller.arm();
    poller.sleep_until(MonotonicTime::clock::now());
    return links[0]->is_closed() && links[1]->is_closed();
  });
}

}  // namespace
}  // namespace slotlog::engine
