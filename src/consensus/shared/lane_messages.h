#pragma once

#include "protocol/command.h"
#include "protocol/store.h"

// The only interface between a replica's core and its lanes. Both directions are lossless and
// ordered. Neither side trusts the other to be prompt.
namespace slotlog::consensus {

// A replica's relation to the highest view whose seal certificate it knows.
enum class Phase : std::uint8_t {
  // Raising its epoch; it sends nothing to peers or clients.
  kStarting,
  // A member that must not act in the view, because it restarted or is recovering.
  kDetached,
  kViewChange,
  kActive,
  kNonMember,
};

// Sent when it changes. A new view is preceded by SuspendBlocks.
struct CoreState {
  protocol::View view{};
  Phase phase = Phase::kStarting;
  bool is_recovering = false;
  // A member of an active view that waits for no stalled member, or a non-member.
  bool is_working = false;
  // Those of Context.
  bool is_overloaded = false;
  bool is_blocked = false;
  // FailureDetector::get_round_trip() and the timeouts of BasicContext, each to within an eighth.
  std::int64_t round_trip_ns = 0;
  std::int64_t timeout_ns = 0;
  std::int64_t failure_timeout_ns = 0;
  std::int64_t delay_threshold_ns = 0;
  // A non-member for which CatchUp::is_far_behind(). It will fetch the orders that arrive now.
  bool is_far_behind = false;

  bool operator==(const CoreState&) const = default;
};

// The lane forgets its uncommitted blocks, and builds none until ResumeBlocks. Its later reports
// name `run_number`.
struct SuspendBlocks {
  std::uint64_t run_number = 0;
  // The lane's last block that a stored batch may refer to.
  protocol::BlockHandle last_kept{};
};

// A log entry without its payload.
struct LaneEntry {
  protocol::SessionId session{};
  std::uint64_t sequence = 0;
  protocol::EntryType type = protocol::EntryType::kOrder;
};

// Consecutive entries of one committed batch.
struct LaneRun {
  protocol::LogIndex first_index{};
  // protocol::has_order_digests().
  bool has_order_digests = false;
  // Encoded Orders, at most kMaxBlockSize bytes.
  ByteSpan entries;
};

// Precedes ResumeBlocks: the lane's next entries in the uncommitted log that its blocks will
// extend.
struct VotedEntries {
  // Encoded LaneEntries.
  ByteSpan entries;
};

struct ResumeBlocks {
  std::uint64_t next_number = 0;
  std::uint64_t attempt = 0;
};

// The lane's oldest `block_count` unprepared blocks are durably prepared in the current view, at
// consecutive indexes.
struct PrepareBlocks {
  protocol::LogIndex first_index{};
  std::uint8_t block_count = 0;
};

// The lane's oldest `block_count` blocks have committed, at consecutive indexes.
struct CommitBlocks {
  protocol::LogIndex first_index{};
  std::uint8_t block_count = 0;
};

// The lane's entries of committed batches that do not consist of its present blocks.
struct CommitEntries {
  // Encoded LaneRuns.
  ByteSpan runs;
};

// An entry of kCommandSession. To every lane, after the other entries of its batch. Unless it is a
// tick, the lane is suspended.
struct CommitCommand {
  protocol::Order entry;
  protocol::LogIndex index{};
};

// The leader of `view` may have lost echoes.
struct RepeatEchoes {
  protocol::View view{};
};

// To lane 0: the engine has applied the log, which ends at `last_index`, and needs a later
// timestamp.
struct RequestTick {
  protocol::LogIndex last_index{};
};

using LaneInput =
    std::variant<PrepareBlocks, CommitBlocks, CoreState, SuspendBlocks, VotedEntries, ResumeBlocks,
                 CommitEntries, CommitCommand, RepeatEchoes, RequestTick>;

// The lane has stored its next block.
struct BlockReport {
  std::uint64_t run_number = 0;
  protocol::StoredBlock block;
  // It has an entry of kCommandSession: a tick or a command.
  bool has_command = false;
  // Its last entry is an operator's command. No other entry can be one.
  bool ends_batch = false;
  protocol::Digest digest{};
  // ProposeBlock::is_direct.
  bool is_direct = false;
  // The lane has left it to the core to compute `digest`, and to store it with the block.
  bool needs_digest = false;
};

// The lane has waited in vain for an order of a direct block. Repeated while that lasts.
struct MissingOrder {
  std::uint64_t run_number = 0;
};

// Sent when it has changed, at a bounded rate. The counts are totals since the start.
struct LaneStatus {
  // The last view that the lane saw start.
  protocol::View started_view{};
  // A resend that the lane held at that start has not committed.
  bool has_inherited_resend = false;
  // The same for an operator's command or a tick that it timed.
  bool has_inherited_command = false;
  // The region had no space for the lane's last block.
  bool has_failed_append = false;
  // LoadMeter::is_saturated().
  bool is_saturated = false;
  // LaneEnvironment::has_peer_link() is false for a peer.
  bool lacks_peer_link = false;
  // Of orders and resends.
  std::uint64_t arrival_count = 0;
  std::uint64_t committed_count = 0;
  // Entries that the lane did not hold when they committed.
  std::uint64_t unheld_count = 0;
  // Open sessions whose client has returned on a new link.
  std::uint64_t returned_session_count = 0;
  std::uint64_t invalid_signature_count = 0;
  // TimerClock::get_paused_time().
  std::uint64_t paused_time_ns = 0;

  bool operator==(const LaneStatus&) const = default;
};

// A reason to leave `view`.
struct LaneSuspicion {
  protocol::View view{};
  // The replica's own id if the lane cannot name one.
  protocol::ReplicaId suspect{};
  std::int64_t duration_ns = 0;
  ByteSpan reason;
};

// `peer` sent the lane a message that no correct replica sends.
struct PeerFault {
  protocol::ReplicaId peer{};
  bool is_malformed = false;
};

// The delay score of `member` has reached its limit.
struct SlowMember {
  protocol::View view{};
  // The replica's own id for the member whose vote is missing.
  protocol::ReplicaId member{};
  bool is_signed = false;
  std::int64_t duration_ns = 0;
};

using LaneReport =
    std::variant<BlockReport, LaneStatus, LaneSuspicion, PeerFault, SlowMember, MissingOrder>;

// A list of entries is sent before it would exceed this.
inline constexpr std::size_t kMaxLaneInputSize = 62 * 1024;
inline constexpr std::size_t kMaxLaneReportSize = 1024;

}  // namespace slotlog::consensus
