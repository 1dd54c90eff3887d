#pragma once

#include <string_view>

#include <optional>
#include "base/time.h"
#include "consensus/shared/fetch_progress.h"
#include "protocol/position.h"
#include "protocol/time_correction.h"
#include "protocol/view.h"

namespace slotlog::consensus {

enum class Membership : std::uint8_t { kMember, kNonMember, kRecovering };
enum class Path : std::uint8_t { kFast, kFastPair, kSigned, kViewChange, kNone };

// Evidence against one peer, or against its register.
struct PeerCounters {
  std::uint64_t malformed_messages = 0;
  // Well-formed messages that no correct replica sends: a bad signature, proposal or batch.
  std::uint64_t invalid_messages = 0;
  // Timeouts and persistent slowness, which also happen to correct replicas.
  std::uint64_t suspicions = 0;
};

struct ClockStatus {
  // Each peer's wall clock minus this replica's; 0 while it is unknown.
  protocol::PerReplica<Duration> peer_offsets;
  protocol::PerReplica<bool> is_peer_skewed;
  // Since the Unix epoch.
  Duration system_time{};
  // A forward step of the system clock that is not applied yet.
  Duration deferred_step{};
  // Log time minus `system_time`.
  Duration log_time_offset{};
  protocol::TimeCorrection correction;
  // How far log time is ahead of this replica's clock plus the correction's offset, if that exceeds
  // the allowed skew.
  Duration log_time_lead{};
};

// At `time`, no batch above `batch_number` had committed without this replica.
struct CommitBound {
  std::uint64_t batch_number = 0;
  MonotonicTime time{};
};
// The latest from both peers, and the latest from two memory nodes.
using CommitBoundList = std::array<std::optional<CommitBound>, 2>;

// Trivially copyable.
struct Status {
  Membership membership = Membership::kMember;
  Path path = Path::kViewChange;
  protocol::View view{};
  protocol::LogTip committed;
  // This replica knows a view that commits, and acknowledges its commits.
  bool is_live = false;
  // A string literal; empty while `is_live`.
  std::string_view unavailable_reason;
  // Not live, but in contact with a peer with which it can start a view.
  bool is_changing_view = false;
  // Both peers answer pings, but have long served none of the batches that a view change needs.
  bool lacks_certified_batches = false;
  // Two memory nodes have not confirmed this start's epoch yet.
  bool is_starting = true;
  // Another process runs as this replica, so this one must end.
  bool is_superseded = false;
  std::uint64_t view_change_count = 0;
  // Since the start, and in this view.
  std::uint64_t retraction_count = 0;
  std::uint64_t attempt = 0;
  Duration timeout{};
  protocol::PerReplica<PeerCounters> peers;
  ClockStatus clock;
  // How far the highest position that a peer reports committed is ahead.
  std::uint64_t lag_batch_count = 0;
  // This recovering replica's log is as long as both peers last reported theirs.
  bool has_longest_log = false;
  FetchProgress fetch;
  // Of the last vote, which may precede this start.
  std::uint64_t voted_batch_number = 0;
  CommitBoundList commit_bounds;
  // The present time of the TimerClock, which is the base of their times.
  MonotonicTime timer_time{};
  protocol::PerMemnode<bool> is_memnode_answering;
  protocol::PerMemnode<std::uint64_t> malformed_memnode_messages;
  std::uint64_t invalid_client_signatures = 0;
};

// The replica without which the view commits, if there is one.
constexpr std::optional<protocol::ReplicaId> find_unneeded_peer(const Status& status) {
  if (!status.is_live || is_full_view(status.view)) return std::nullopt;
  return get_non_member(status.view);
}

}  // namespace slotlog::consensus
