#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"
#include "protocol/depth_limit.h"
#include "protocol/memnode_messages.h"

namespace slotlog::consensus {

// How a pair view commits. All replicas use the same value.
enum class PairPath : std::uint8_t {
  kUnsigned,
  // Needs only passive registers on the memory nodes, and takes over 100 us longer per commit.
  // Choose it to audit or replace the nodes' comparison. See journal/pair-paths.md.
  kSigned,
};

struct Settings {
  protocol::ReplicaId id{};
  // Fresh and random for each start.
  protocol::StartNonce start_nonce{};
  // On the clock of Core::set_time().
  std::optional<MonotonicTime> process_start_time;
  // The last epoch that this process stored, if it has restarted its threads since.
  std::optional<protocol::Epoch> process_epoch;
  // From 1 to kMaxLaneCount. All replicas and clients use the same value.
  std::uint32_t lane_count = 1;
  PairPath pair_path = PairPath::kUnsigned;
  // The number of threads that run signature jobs, from 1 to kMaxSignerCount.
  std::uint8_t signer_count = 1;

  // The floors of the failure timeout and the retry timeout, which both grow with round trips and
  // repeated failure.
  Duration min_timeout = std::chrono::milliseconds(3);
  // Threads of many healthy machines pause for milliseconds. That raises the former up to this,
  // which still replaces a hung member within 10 ms.
  Duration max_pause_floor = std::chrono::milliseconds(8);
  Duration min_retry_timeout = std::chrono::microseconds(1250);
  Duration max_timeout = std::chrono::seconds(1);
  // The ping interval while no orders arrive.
  Duration idle_ping_interval = std::chrono::milliseconds(40);
  // The unit of PendingOrder::age.
  Duration expiry_interval = std::chrono::milliseconds(500);
  Duration min_probation = std::chrono::milliseconds(2);
  Duration max_probation = std::chrono::seconds(10);
  // Whether a full view acknowledges orders when they are prepared, which saves one message delay.
  // Off for firms on shared memory, where the added records cost a busy lane more than that delay.
  // See journal/message-delays.md.
  bool acknowledges_early = true;
  // A firm becomes direct after this many echoed orders in a row.
  std::uint32_t direct_order_count = 16;
  // A follower refuses a timestamp further from its own clock.
  Duration max_clock_skew = std::chrono::seconds(1);
  // How long a session must be silent before this replica derives a disconnect; 0 for never.
  Duration disconnect_timeout{};
  // See protocol::Registry::awaits_market_check(). All replicas use the same value.
  std::uint64_t halted_generation = 0;

  // protocol::get_depth_limit() of the cluster. Safety needs one value on all replicas.
  std::size_t depth_limit_bytes = protocol::kMaxDepthLimit;
  // A lower limit for this replica's own votes, if its buffer is too small for the depth limit.
  std::size_t max_uncommitted_bytes = protocol::kMaxDepthLimit;
  // Bounds fetched batches that nothing proves yet. At least twice the checkpoint interval, and
  // twice `depth_limit_bytes`.
  std::size_t max_staged_bytes = std::size_t{256} << 20;

  // The highest floor of the failure timeout.
  [[nodiscard]] Duration get_max_floor() const { return std::max(min_timeout, max_pause_floor); }
  // After a retraction no firm is direct for at least this long, and a replica defers the next one
  // for half as long.
  [[nodiscard]] Duration get_min_direct_backoff() const { return 4 * get_max_floor(); }
};

}  // namespace slotlog::consensus
