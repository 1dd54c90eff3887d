#pragma once

#include <variant>

#include "base/bytes.h"
#include "protocol/engine_state.h"
#include "protocol/extract.h"
#include "protocol/registry.h"

// Messages on subscriber and operator links.
namespace slotlog::protocol {

// What a replica can show about the state that it reports, as of the time when the link opened.
enum class Freshness : std::uint8_t {
  // It includes all that the cluster had committed.
  kCurrent,
  // It includes all that this replica had voted for.
  kVotesCommitted,
  // The same, but the replica is recovering, so it may have lost votes.
  kRecovering,
  // It may lack a batch that this replica had voted for.
  kVotePending,
};

constexpr bool is_valid(Freshness freshness) { return freshness <= Freshness::kVotePending; }

// Starts a stream at the batch that holds `from_index`, and ends the link's previous stream. A
// subscriber that lost a message subscribes again with a new `stream_id`. With the id of the
// current stream, it acts as a Credit.
struct Subscribe {
  std::uint64_t stream_id = 0;
  LogIndex from_index{};
  std::uint64_t byte_limit = 0;
  // The replica sends a batch only once its own disk has it.
  bool is_durable = false;
};

// The replica sends LogData while the stream's total record bytes are below `byte_limit`.
struct Credit {
  std::uint64_t stream_id = 0;
  std::uint64_t byte_limit = 0;
};

// From an engine whose timer is due: asks for a tick, unless an entry follows `applied_index`.
struct TimerDue {
  LogIndex applied_index{};
};

// What an engine tells its replica periodically.
struct EngineReport {
  static constexpr std::size_t kMaxErrorSize = 640;

  EngineState state = EngineState::kUnreachable;
  LogIndex applied_index{};
  // The newest accepted snapshot.
  LogIndex snapshot_index{};
  std::uint32_t state_version = 0;
  // How many of the other two engines it hears from.
  std::uint8_t peer_count = 0;
  std::uint64_t divergence_count = 0;
  // Of the engine's files.
  std::uint64_t snapshot_bytes = 0;
  std::uint64_t output_bytes = 0;
  // It serves firms, and is kLagging only because it fetches stored output.
  bool is_backfilling = false;
  // See StateMachine::checks_routing_keys().
  bool checks_routing_keys = false;
  // The exception's text if the state is kFailed, or else what the engine waits for.
  ByteSpan error;
};

constexpr bool is_valid(const EngineReport& report) {
  return report.error.size() <= EngineReport::kMaxErrorSize;
}

// An engine or a standby sends it periodically, and gets a ProgressAnswer.
struct ProgressQuery {
  // The engine's monotonic clock.
  std::uint64_t time_ns = 0;
};

// What an engine has refused from one source since its start, each of which proves a fault.
struct EngineRefusals {
  // Otherwise the source is a firm.
  bool is_from_engine = false;
  std::uint32_t source_id = 0;
  std::uint64_t malformed_message_count = 0;
  std::uint64_t malformed_slot_count = 0;
  std::uint64_t stale_slot_count = 0;
};

constexpr bool is_valid(const EngineRefusals& refusals) {
  return refusals.source_id < (refusals.is_from_engine ? kReplicaCount : kMaxFirmCount);
}

// A subscriber repeats an ExtractQuery until its ExtractAnswer is signed. The replica abandons one
// that is not repeated for this long, and only then accepts another from that subscriber.
inline constexpr std::chrono::seconds kExtractQueryTimeout{3};

// Asks for an EngineLedgerAnswer. It needs no subscription.
struct EngineLedgerQuery {
  std::uint64_t request_id = 0;
};

// From an engine to its own replica, which has it logged. The engine repeats it while
// EngineLedger::is_new() holds. The replica ignores it while an earlier record is pending.
struct RecordSubmission {
  // An encoded EngineRecord.
  ByteSpan record;
};

// From a durable subscriber, or an engine with durable readers. For kDuration, the replica syncs
// its segments more often.
struct SyncDemand {
  static constexpr std::chrono::seconds kDuration{1};
};

// A standby sends it periodically, from when its copy has first caught up.
struct StandbyReport {
  // The last entry on the standby's disk.
  LogIndex durable_index{};
  // This is the last report before a clean stop.
  bool is_stopping = false;
};

using SubscriberRequest =
    std::variant<Subscribe, Credit, ExtractQuery, TimerDue, EngineReport, ProgressQuery,
                 EngineRefusals, EngineLedgerQuery, RecordSubmission, SyncDemand, StandbyReport>;

// Whole batch records, at most kMaxBatchRecordSize bytes. Sent without records at the start of a
// stream, periodically while it is idle, and to an engine when the disk has more of its entries.
struct LogData {
  std::uint64_t stream_id = 0;
  // The total record bytes of the stream before this message.
  std::uint64_t stream_offset = 0;
  LogIndex committed_index{};
  ByteSpan records;
  // The last entry on this replica's disk.
  LogIndex durable_index{};
  // Of `committed_index`.
  Freshness freshness = Freshness::kCurrent;
};

// Ends a stream whose next entry is trimmed.
struct LogError {
  std::uint64_t stream_id = 0;
  // The oldest entry that the replica has.
  LogIndex first_index{};
};

enum class ExtractState : std::uint8_t { kScanning, kBusy, kTrimmed, kSigned };

constexpr bool is_valid(ExtractState state) { return state <= ExtractState::kSigned; }

struct ExtractAnswer {
  ExtractState state = ExtractState::kScanning;
  // The next index to scan, with kBusy for the requester's other query, or with kTrimmed the oldest
  // entry that the replica has.
  LogIndex index{};
  // Without kSigned, only its query is set.
  ExtractClaim claim;
  crypto::Signature signature{};
};

struct ProgressAnswer {
  // On the clock of the query. The cluster had committed nothing above `committed_index` at this
  // time. It is 0 until the replica has caught up after its start.
  std::uint64_t caught_up_time_ns = 0;
  LogIndex committed_index{};
};

struct EngineLedgerAnswer {
  std::uint64_t request_id = 0;
  Freshness freshness = Freshness::kCurrent;
  // The last entry on this replica's disk.
  LogIndex durable_index{};
  EngineLedger ledger;
};

using SubscriberResponse =
    std::variant<LogData, LogError, ExtractAnswer, ProgressAnswer, EngineLedgerAnswer>;

struct StatusRequest {
  std::uint64_t request_id = 0;
};

// Asks a replica for a RegistryAnswer about `owner`.
struct RegistryQuery {
  std::uint64_t request_id = 0;
  KeyOwner owner;
  // Selects RegistryState::earlier_entry.
  AdminCommand command{};
};

// Asks for a RegistryAnswer with `is_day_used`.
struct DayQuery {
  std::uint64_t request_id = 0;
};

// Asks for the RegistryAnswer as of the command with this number, without an owner. A replica
// answers only for a command that it has committed recently.
struct CommandQuery {
  std::uint64_t request_id = 0;
  std::uint64_t command_number = 0;
};

// Asks for a RegistryAnswer without an owner, whose key is `key` if a command has retired that.
struct RetiredKeyQuery {
  std::uint64_t request_id = 0;
  crypto::PublicKey key{};
};

// Asks for a RegistryAnswer with the gateway key, the user `name`, the sessions of `firm` and the
// first disconnection after `disconnection_index`. A gateway may send only this and GatewayReport.
struct GatewayUserQuery {
  std::uint64_t request_id = 0;
  // If it exceeds the link's earlier values, the Freshness of all further answers refers to this
  // query's arrival instead of the link's opening.
  std::uint64_t round = 0;
  GatewayUserName name{};
  FirmId firm{};
  LogIndex disconnection_index{};
};

// Asks for a RegistryAnswer with the first active user whose name follows `previous_name`.
struct NextGatewayUserQuery {
  std::uint64_t request_id = 0;
  GatewayUserName previous_name{};
};

enum class GatewayState : std::uint8_t { kRunning, kOutputStalled, kStopped };

constexpr bool is_valid(GatewayState state) { return state <= GatewayState::kStopped; }

// A gateway's row of `slotlog status`. It has no answer.
struct GatewayReport {
  // Padded with zeros.
  std::array<std::byte, 96> name{};
  GatewayState state = GatewayState::kRunning;
  std::uint64_t user_count = 0;
  std::uint64_t order_count = 0;
  std::uint64_t message_count = 0;
  // The gateway has applied every GatewayDisconnection through this index.
  LogIndex disconnection_index{};
};

// A CommandRequest has no answer. Its sender repeats it until two replicas report it committed.
using OperatorRequest =
    std::variant<StatusRequest, RegistryQuery, CommandRequest, CommandQuery, RetiredKeyQuery,
                 GatewayUserQuery, DayQuery, NextGatewayUserQuery, GatewayReport, RouteQuery>;

// `json` is the node's element of the output of `slotlog status --json`.
struct StatusResponse {
  std::uint64_t request_id = 0;
  ByteSpan json;
};

// Equal on correct replicas that have committed the same commands.
struct RegistryState {
  SignedCommand last_command;
  LogIndex last_index{};
  // Meaningful if the owner is a firm.
  FirmRecord firm;
  // The owner's key; zero if it has none.
  crypto::PublicKey key{};
  TradingDay day;
  // See CommandHistory::find_entry().
  EarlierEntry earlier_entry;
  bool is_history_full = false;
  // See EngineLedger.
  bool answers_halted_orders = false;
  // In the answer to a DayQuery: the current day has an order or a resume.
  bool is_day_used = false;
  // In the answer to a GatewayUserQuery.
  GatewayUser gateway_user;
  GatewaySessions gateway_sessions{};
  GatewayDisconnection gateway_disconnection;
  // With `gateway_user`, in the answer to a NextGatewayUserQuery. Zero after the last user.
  GatewayUserName gateway_user_name{};
  // This generation's changes of the membership.
  std::uint64_t change_count = 0;
  // In the answer to a RegistryQuery. See Registry::count_partitions().
  std::uint32_t partition_count = 0;
  // Also in the answer to a GatewayUserQuery.
  AddedPartition added_partition;
  // In the answer to a RegistryQuery. See Registry::is_routing_unsettled().
  bool is_routing_unsettled = false;

  bool operator==(const RegistryState&) const = default;
};

struct RegistryAnswer {
  std::uint64_t request_id = 0;
  RegistryState state;
  std::uint32_t firm_capacity = 0;
  // The last entry on this replica's disk.
  LogIndex durable_index{};
  Freshness freshness = Freshness::kCurrent;
  // The last entry that a standby has reported. The highest possible index if none is expected.
  LogIndex standby_index{UINT64_MAX};
};

struct RouteAnswer {
  std::uint64_t request_id = 0;
  std::uint64_t day = 0;
  // See Registry::count_partitions().
  std::uint32_t partition_count = 0;
  // The partition may have missed a close at which keys moved.
  bool may_be_outdated = false;
  // Of encode_routes().
  ByteSpan routes;
  Freshness freshness = Freshness::kCurrent;
};

using OperatorResponse = std::variant<StatusResponse, RegistryAnswer, RouteAnswer>;

}  // namespace slotlog::protocol
