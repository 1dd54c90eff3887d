#include "engine/snapshot_schedule.h"

#include <gmock/gmock.h>

#include "protocol/command.h"

namespace slotlog::engine {
namespace {

using namespace protocol;
using testing::ElementsAre;
using testing::IsEmpty;

// Feeds a log to a schedule, as an engine does.
class SnapshotScheduleTest : public testing::Test {
 protected:
  void add_entry(Entry entry) {
    entry.index = ++index_;
    const bool needs_snapshot = schedule_.needs_snapshot(entry);
    if (const auto record = decode_record_payload(entry.engine_record)) {
      ledger_.apply_record(*record, LogIndex{index_});
    }
    if (!needs_snapshot && !schedule_.add_entry(entry, ledger_)) return;
    snapshot_indexes_.push_back(index_);
    schedule_.restart_schedule(index_, ledger_);
  }
  void add_orders(int count, std::size_t size = 1) {
    const ByteVector payload(size);
    for (int number = 0; number < count; ++number) add_entry({.payload = payload});
  }
  void add_record(std::uint8_t engine, const EngineRecord& record) {
    const ByteVector payload = encode_record_payload({ReplicaId{engine}, record});
    add_entry({.kind = EntryKind::kTick, .engine_record = payload});
  }
  void add_declaration(std::uint8_t engine, std::uint64_t interval, std::uint64_t byte_count = 0) {
    add_record(engine, EngineDeclaration{.snapshot_interval = interval,
                                         .snapshot_interval_bytes = byte_count});
  }
  void add_command(AdminAction action) {
    const ByteVector payload = encode_command_payload({{.command = {action}}});
    add_entry({.kind = EntryKind::kAdministration, .signed_command = payload});
  }

  SnapshotSchedule schedule_;
  EngineLedger ledger_;
  std::uint64_t index_ = 0;
  std::vector<std::uint64_t> snapshot_indexes_;
};

TEST_F(SnapshotScheduleTest, OneEngineDoesNotChooseTheInterval) {
  add_declaration(0, 1, 1);
  add_orders(20);
  EXPECT_THAT(snapshot_indexes_, IsEmpty());
  add_declaration(1, 10);
  add_declaration(2, 10);
  add_orders(20);
  EXPECT_THAT(snapshot_indexes_, ElementsAre(22, 30, 40));
}

TEST_F(SnapshotScheduleTest, RequestsCauseAtMostOneSnapshotPerDefaultInterval) {
  add_declaration(0, 1'000'000'000);
  add_declaration(1, 1'000'000'000);
  add_orders(5);
  add_record(2, EngineSnapshotRequest{LogIndex{7}});
  add_orders(5);
  add_record(2, EngineSnapshotRequest{LogIndex{13}});
  add_record(2, EngineSnapshotRequest{LogIndex{20'000'000}});
  EXPECT_THAT(snapshot_indexes_, ElementsAre(8));
  index_ = 10'000'008;
  add_record(2, EngineSnapshotRequest{LogIndex{index_}});
  EXPECT_THAT(snapshot_indexes_, ElementsAre(8, 10'000'009));
}

TEST_F(SnapshotScheduleTest, BytesCountFromTheLatestSnapshot) {
  add_declaration(0, 10, 4000);
  add_declaration(1, 10, 4000);
  add_orders(13, 1000);
  EXPECT_THAT(snapshot_indexes_, ElementsAre(6, 10, 14));
}

TEST_F(SnapshotScheduleTest, DigestsCauseNoSnapshotOnAnIdleLog) {
  add_declaration(0, 1, 1);
  add_declaration(1, 1, 1);
  add_orders(1);
  for (std::uint8_t engine = 0; engine < 3; ++engine) {
    add_record(engine, EngineDigest{.index = LogIndex{3}});
  }
  add_orders(1);
  EXPECT_THAT(snapshot_indexes_, ElementsAre(3, 7));
}

TEST_F(SnapshotScheduleTest, FloodOfRecordsCausesSnapshotsOnAnIdleLog) {
  for (std::uint64_t interval = 1; interval <= 10'000; ++interval) add_declaration(0, interval);
  EXPECT_THAT(snapshot_indexes_, ElementsAre(4096, 8192));
}

TEST_F(SnapshotScheduleTest, RecordAtAMultipleEndsAnIntervalWithOrders) {
  add_declaration(0, 4);
  add_declaration(1, 4);
  add_orders(1);
  add_declaration(2, 4);
  EXPECT_THAT(snapshot_indexes_, ElementsAre(4));
}

TEST_F(SnapshotScheduleTest, CommandsRequestSnapshots) {
  for (const AdminAction action : {AdminAction::kHalt, AdminAction::kCloseDay,
                                   AdminAction::kTakeSnapshot, AdminAction::kAcceptBuild}) {
    add_command(action);
  }
  EXPECT_THAT(snapshot_indexes_, ElementsAre(2, 3, 4));
}

}  // namespace
}  // namespace slotlog::engine
