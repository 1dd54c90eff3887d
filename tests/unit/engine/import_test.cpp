#include <gtest/gtest-spi.h>

#include "base/whole_file.h"
#include "engine_store/engine_store.h"
#include "engine_store/indexed_files.h"
#include "engine_store/stored_output.h"
#include "migrate/engine_directory.h"
#include "storage/format/checksum.h"
#include "storage/format/envelope.h"
#include "unit/engine/engine_fixture.h"

namespace slotlog::engine {
namespace {

namespace fs = std::filesystem;
using namespace protocol;
using storage::EnvelopeType;

using Ranges = std::vector<std::pair<std::uint64_t, std::uint64_t>>;

// The log ends at index 350, and has no digest. Each test writes the files of format 2.
class ImportTest : public EngineTest {
 protected:
  ImportTest() {
    start_engines();
    commit_up_to(350);
    stop_and_trim(200);
    for (const std::uint64_t index : {200, 300}) {
      snapshots_[index] = read_whole_file(get_snapshot_path(0, index)).value();
    }
    for (const ReplicaId engine : kReplicaIds) {
      fs::remove_all(get_engine_directory(get_value(engine)));
      ledger_.retire_engine(engine);
    }
    ledger_.certificates = {};
  }

  template <class... Fields>
  static ByteVector encode_old_envelope(EnvelopeType type, const Fields&... fields) {
    ByteVector bytes(sizeof(std::uint64_t));
    append_value(bytes, type);
    append_value(bytes, std::uint32_t{2});
    (append_value(bytes, fields), ...);
    write_value(bytes.data(),
                storage::compute_checksum(ByteSpan(bytes).subspan(sizeof(std::uint64_t))));
    return bytes;
  }

  void write_old_snapshot(std::uint32_t replica, std::uint64_t index) {
    const ByteVector& snapshot = snapshots_[index];
    ByteVector bytes = encode_old_envelope(EnvelopeType::kSnapshotHeader, config_.cluster_id, index,
                                           compute_object_digest(snapshot), config_.generation,
                                           std::array<std::byte, 130>{});
    bytes.insert(bytes.end(), snapshot.begin(), snapshot.end());
    replace_file_durably(get_snapshot_path(replica, index), bytes);
  }

  // Each message is a block of its own.
  void write_old_segment(std::uint32_t replica, std::uint64_t first_index,
                         std::uint64_t last_index) {
    ByteVector output;
    ByteVector blocks;
    for (std::uint64_t index = first_index; index <= last_index; ++index) {
      ByteVector payload(hosts_[0].machine.message_size);
      write_value(payload.data(), index == false_index_ ? 0 : index * (index + 1) / 2);
      const ByteVector record = encode_list(std::vector{OutputRecord{LogIndex{index}, payload}});
      const std::uint64_t sequence = (index + 1) / kActiveFirmCount;
      append_value(blocks, std::array{static_cast<std::uint32_t>(index % kActiveFirmCount),
                                      static_cast<std::uint32_t>(record.size())});
      append_value(blocks, std::array{sequence, sequence + 1, first_index, output.size(),
                                      storage::compute_checksum(record)});
      output.insert(output.end(), record.begin(), record.end());
    }
    replace_file_durably(get_output_path(replica, first_index), output);
    replace_file_durably(get_output_path(replica, first_index, ".index"),
                         encode_old_envelope(EnvelopeType::kOutputIndex, config_.cluster_id,
                                             last_index, ByteSpan(blocks)));
  }

  // Its newest snapshot is at the end of the last segment.
  void write_old_directory(std::uint32_t replica, const Ranges& segments) {
    for (const char* name : {"snapshots", "output"}) {
      fs::create_directories(get_engine_directory(replica) / name);
    }
    write_old_snapshot(replica, 0);
    write_old_snapshot(replica, segments.back().second);
    for (const auto& [first_index, last_index] : segments) {
      write_old_segment(replica, first_index, last_index);
    }
  }

  // As `wait-healthy` does.
  void wait_until_all_healthy() {
    for (const std::uint32_t replica : {0, 1, 2}) wait_for_reports(replica, 2);
    run_until([&] {
      return std::ranges::all_of(hosts_, [](const Host& host) {
        return host.report.state == EngineState::kRunning && host.report.peer_count == 2;
      });
    });
  }

  void wait_until_reported_as_unshared() {
    for (const std::uint32_t replica : {1, 2}) wait_until_healthy(replica);
    run_until([&] { return hosts_[0].reason.find("the entries 1 to 200") != std::string::npos; });
  }

  // The other two are wiped and get new keys, and then supply all output.
  void expect_output_from_only(std::uint32_t source) {
    stop_and_trim(get_value(ledger_.import_index));
    for (const ReplicaId engine : list_peers(static_cast<ReplicaId>(source))) {
      fs::remove_all(get_engine_directory(get_value(engine)));
      ledger_.retire_engine(engine);
    }
    start_engines();
    wait_until_all_healthy();
    commit_up_to(420);
    read_output_without(source);
  }

  const Ranges whole_output_{{1, 100}, {101, 200}, {201, 300}};
  std::map<std::uint64_t, ByteVector> snapshots_;
  // write_old_segment() writes a false message for this entry.
  std::uint64_t false_index_ = 0;
};

TEST_F(ImportTest, OutputIsCertifiedBeforeTheEnginesAreHealthy) {
  for (const std::uint32_t replica : {0, 1, 2}) write_old_directory(replica, whole_output_);
  start_engines();
  wait_until_all_healthy();
  EXPECT_EQ(migrate::read_last_legacy_index(get_engine_directory(0)), LogIndex{});
  expect_output_from_only(1);
}

TEST_F(ImportTest, EnginesWithDifferentSnapshotsAndGapsCertifyAllOutput) {
  write_old_directory(0, {{1, 100}, {101, 200}});
  write_old_directory(1, {{101, 200}, {201, 300}});
  write_old_directory(2, {{1, 100}, {201, 300}});
  start_engines();
  wait_until_all_healthy();
  expect_output_from_only(2);
}

TEST_F(ImportTest, SegmentsWithDifferentBoundariesAreCertified) {
  write_old_directory(0, whole_output_);
  write_old_directory(1, {{1, 150}, {151, 300}});
  write_old_directory(2, {{251, 300}});
  start_engines();
  wait_until_all_healthy();
  expect_output_from_only(2);
}

// Engines split a segment for a peer while the list that names it whole is being agreed on.
TEST_F(ImportTest, PiecesOfACertifiedSegmentAreJoinedAgain) {
  for (const std::uint32_t replica : {0, 1, 2}) write_old_directory(replica, whole_output_);
  start_engines();
  wait_until_all_healthy();
  stop_and_trim(get_value(ledger_.import_index));
  for (const std::uint32_t replica : {0, 1, 2}) {
    EngineStore store(get_engine_directory(replica), config_, [](std::string_view) {});
    const std::array whole{WrittenSegment{*store.get_output().find_index(std::uint64_t{201}),
                                          get_output_path(replica, 201)}};
    store.add_segments(
        std::array{rewrite_imported_segments(store.get_directory(), 201, 250, whole),
                   rewrite_imported_segments(store.get_directory(), 251, 300, whole)});
  }
  start_engines();
  wait_until_all_healthy();
  expect_output_from_only(2);
}

// A faulty engine can log such a list in any cluster that has no certificate yet.
TEST_F(ImportTest, OneEnginesListDoesNotSplitSegmentsThatTheOthersAgreeOn) {
  Ranges segments;
  for (std::uint64_t index = 1; index < 300; index += 20) segments.emplace_back(index, index + 19);
  write_old_directory(2, segments);
  start_engine(2);
  run_until([&] { return ledger_.import_index != LogIndex{}; });
  // An engine that starts after the first certificate fetches its snapshot, and computes no output.
  logs_digests_ = false;
  for (const std::uint32_t replica : {0, 1}) {
    hosts_[replica].first_index = 1;
    start_engine(replica);
  }
  run_until(
      [&] { return std::min(get_status(0).applied_index, get_status(1).applied_index) > 350; });
  logs_digests_ = true;
  wait_until_all_healthy();
  EXPECT_THAT(list_output_indexes(0), testing::ElementsAre(1, 101, 201, 301));
  expect_output_from_only(2);
}

// Expected to fail: engine 0 cannot wait for engine 1, which may be down, so it follows the only
// list.
TEST_F(ImportTest, OneEnginesListDoesNotSplitSegmentsBeforeTheThirdEngineStarts) {
  Ranges segments;
  for (std::uint64_t index = 1; index < 300; index += 20) segments.emplace_back(index, index + 19);
  write_old_directory(2, segments);
  for (const std::uint32_t replica : {0, 1}) write_old_directory(replica, whole_output_);
  start_engine(2);
  start_engine(0);
  run_until([&] { return ledger_.imported_output != ObjectDigest{}; });
  start_engine(1);
  wait_until_all_healthy();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(list_output_indexes(0).size(), 4U), "list_output_indexes");
}

TEST_F(ImportTest, ABlockThatWasDamagedBeforeTheUpgradeIsReplaced) {
  for (const std::uint32_t replica : {0, 1, 2}) write_old_directory(replica, whole_output_);
  flip_bit(get_output_path(0, 101), 5000);
  start_engines();
  wait_until_all_healthy();
  expect_output_from_only(0);
}

TEST_F(ImportTest, ADamagedBlockAtOneOfTwoHoldersLosesNoOtherBlock) {
  for (const std::uint32_t replica : {0, 1}) write_old_directory(replica, whole_output_);
  write_old_directory(2, {{201, 300}});
  flip_bit(get_output_path(0, 101), 5000);
  start_engines();
  wait_until_all_healthy();
  stop_and_trim(200);
  const auto has_message = [&](std::uint32_t replica, std::uint64_t sequence) {
    return MessageReader(get_engine_directory(replica)).find_message(0, sequence).has_value();
  };
  EXPECT_TRUE(has_message(2, 50));
  EXPECT_TRUE(has_message(0, 100) && has_message(1, 100));
  for (std::uint64_t index = 101; index <= 200; ++index) {
    // The flipped bit is in the fifth block.
    EXPECT_EQ(
        MessageReader(get_engine_directory(2)).find_message(index % 2, (index + 1) / 2).has_value(),
        index != 105);
  }
  EXPECT_TRUE(
      fs::exists(get_engine_directory(1) / "uncertified" / get_output_path(1, 101).filename()));
}

TEST_F(ImportTest, ThreeCopiesWithDifferentDamageGiveAWholeSegment) {
  for (const std::uint32_t replica : {0, 1, 2}) {
    write_old_directory(replica, whole_output_);
    flip_bit(get_output_path(replica, 101), 5000 + 7000 * replica);
  }
  start_engines();
  wait_until_all_healthy();
  expect_output_from_only(0);
}

TEST_F(ImportTest, AMergeTakesNoMessageOnWhichTheHoldersDiffer) {
  write_old_directory(0, whole_output_);
  false_index_ = 150;
  write_old_directory(1, whole_output_);
  write_old_directory(2, {{201, 300}});
  start_engines();
  wait_until_all_healthy();
  stop_and_trim(200);
  MessageReader reader(get_engine_directory(2));
  EXPECT_TRUE(reader.find_message(0, 74) && reader.find_message(0, 76));
  EXPECT_FALSE(reader.find_message(0, 75));
}

TEST_F(ImportTest, AnEngineThatLacksManySegmentsFetchesThemAcrossARestart) {
  Ranges segments;
  for (std::uint64_t index = 1; index < 300; index += 10) segments.emplace_back(index, index + 9);
  for (const std::uint32_t replica : {0, 1}) write_old_directory(replica, segments);
  write_old_directory(2, {segments.back()});
  start_engines();
  run_until([&] { return list_output_indexes(2).size() > 3; });
  start_engine(2);
  wait_until_all_healthy();
  expect_output_from_only(2);
}

TEST_F(ImportTest, OneEnginesOutputIsKeptAndReportedButNotCopied) {
  write_old_directory(0, whole_output_);
  for (const std::uint32_t replica : {1, 2}) write_old_directory(replica, {{201, 300}});
  start_engines();
  wait_until_reported_as_unshared();
  EXPECT_EQ(hosts_[0].report.state, EngineState::kLagging);
  stop_and_trim(200);
  EXPECT_TRUE(MessageReader(get_engine_directory(0)).find_message(0, 1));
  EXPECT_FALSE(MessageReader(get_engine_directory(1)).find_message(0, 1));
  for (const std::uint64_t first_index : {1, 101}) fs::remove(get_output_path(0, first_index));
  start_engines();
  wait_until_all_healthy();
}

// Expected to fail: the log is trimmed, so nothing confirms the only copy, which may be a liar's.
TEST_F(ImportTest, AFirmReadsOutputThatOnlyOneEngineHeld) {
  write_old_directory(0, whole_output_);
  for (const std::uint32_t replica : {1, 2}) write_old_directory(replica, {{201, 300}});
  start_engines();
  wait_until_reported_as_unshared();
  const OutputStreamHandle stream = reader_->open_stream({.firm = 0});
  run_until([&] {
    return message_counts_[stream] > 0 ||
           reader_->get_status(stream) == OutputStreamStatus::kNotRetained;
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(message_counts_[stream], 0U), "message_counts_");
}

TEST_F(ImportTest, AnEngineThatUpgradesLaterAddsItsOutput) {
  write_old_directory(0, whole_output_);
  write_old_directory(1, {{201, 300}});
  write_old_directory(2, {{1, 200}});
  start_engine(0);
  start_engine(1);
  run_until([&] { return ledger_.imported_output != ObjectDigest{}; });
  start_engine(2);
  wait_until_all_healthy();
  expect_output_from_only(1);
}

TEST_F(ImportTest, OutputThatARecoveryMadeVoidIsNotConverted) {
  write_old_directory(0, whole_output_);
  ++config_.generation;
  config_.generation_first_indexes = {151};
  migrate::migrate_engine_directory(get_engine_directory(0), config_, [](std::string_view) {});
  EXPECT_EQ(MessageReader(get_engine_directory(0)).find_sequences(0).second, 76U);
}

// The earlier release also took a snapshot at 250, where this one takes none.
TEST_F(ImportTest, AReplayFromAnOlderSnapshotKeepsTheOutputAfterTheConvertedSegments) {
  snapshots_[250] = snapshots_[300];
  for (const std::uint32_t replica : {0, 1, 2}) {
    write_old_directory(replica, {{1, 200}, {201, 250}});
    write_old_snapshot(replica, 200);
    flip_bit(get_snapshot_path(replica, 250), kOldSnapshotHeaderSize);
  }
  start_engines();
  wait_until_all_healthy();
  expect_output_from_only(0);
}

TEST_F(ImportTest, TheFirstReplayMustReproduceTheStoredOutput) {
  write_old_directory(0, {{1, 200}});
  write_old_segment(0, 201, 300);
  ledger_.engines[ReplicaId{0}].declaration_index = {};
  hosts_[0].machine.false_output_index = 250;
  start_engine(0);
  EXPECT_THAT([&] { run_until([&] { return get_status(0).applied_index > 300; }); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("differs at index 250")));
}

TEST_F(ImportTest, RecomputationAwaitsTheFirstImport) {
  write_old_directory(0, {{1, 150}, {151, 250}, {251, 300}});
  for (const std::uint32_t replica : {1, 2}) write_old_directory(replica, {{251, 300}});
  for (Host& host : hosts_) host.first_index = 1;
  logs_imports_ = false;
  start_engines();
  for (const std::uint32_t replica : {1, 2}) wait_for_reports(replica, 10);
  logs_imports_ = true;
  wait_until_all_healthy();
  read_output_without(0);
}

// Engine 1 plans a segment of the entries 1 to 100, and fetches half of them before it replays.
TEST_F(ImportTest, RecomputationIsRepeatedIfAFetchedSegmentOverlapsItsResult) {
  write_old_directory(0, {{1, 50}, {51, 200}, {201, 300}});
  write_old_directory(1, {{201, 300}});
  write_old_directory(2, {{51, 200}, {201, 300}});
  hosts_[1].first_index = 1;
  start_engine(0);
  start_engine(1);
  run_until([&] { return ledger_.import_index != LogIndex{}; });
  // An engine replays only while it has applied the whole log.
  hosts_[1].max_sent_index = last_index_++;
  run_until([&] { return ledger_.imported_output != ObjectDigest{}; });
  wait_for_reports(1, 5);
  start_engine(2);
  run_until(
      [&] { return MessageReader(get_engine_directory(1)).find_message(0, 100).has_value(); });
  wait_for_reports(1, 5);
  hosts_[1].max_sent_index = UINT64_MAX;
  ASSERT_NO_FATAL_FAILURE(wait_until_all_healthy());
  read_output_without(0);
}

// The event of a damaged block interrupts it between two batches.
TEST_F(ImportTest, AnInterruptedMigrationIsCompleted) {
  write_old_directory(0, whole_output_);
  const fs::path directory = get_engine_directory(0);
  fs::create_directory(directory / "output" / "pending");
  for (const std::string_view extension : {".index", ".output"}) {
    fs::rename(get_output_path(0, 201, extension),
               make_indexed_path(directory / "output" / "pending", 201, extension));
  }
  flip_bit(make_indexed_path(directory / "output" / "pending", 201, ".output"), 100);
  const auto interrupt_at = [&](std::string_view prefix) {
    migrate::migrate_engine_directory(directory, config_, [&](std::string_view text) {
      if (text.starts_with(prefix)) throw std::logic_error("interrupted");
    });
  };
  EXPECT_THROW(interrupt_at("converting"), std::logic_error);
  EXPECT_THROW(interrupt_at("cannot read"), std::logic_error);
  interrupt_at("no such event");
  EXPECT_THAT(list_damaged_files(directory), testing::IsEmpty());
  MessageReader reader(directory);
  for (std::uint64_t index = 1; index <= 300; ++index) {
    EXPECT_EQ(
        reader.find_message(index % kActiveFirmCount, (index + 1) / kActiveFirmCount).has_value(),
        index != 201);
  }
}

}  // namespace
}  // namespace slotlog::engine
