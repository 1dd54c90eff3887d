#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>
#include <vector>

#include "consensus/state/status.h"
#include "protocol/client_messages.h"
#include "replica/runtime/message_queue.h"
#include "replica/status/latency_sampler.h"

namespace slotlog::replica {

// Why a lane dropped a valid record of a firm.
enum class DropReason : std::uint8_t {
  kMalformed,    // Not a ClientRequest.
  kUnattached,   // Its session slot is not attached to the link, or it is a refused Attach.
  kRateLimited,  // Its session slot has exceeded a rate limit.
};
inline constexpr std::size_t kDropReasonCount = 3;

// What the polling stages publish for each other and for operators. No call makes the ordering
// stage or a lane wait.
class SharedStatus {
 public:
  // The ordering stage publishes at least this often unless it is stalled.
  static constexpr Duration kMaxPublishInterval = std::chrono::milliseconds(50);

  // While `is_disk_full` returns true the replica is not live, so clients refuse new orders.
  explicit SharedStatus(
      std::uint32_t firm_count, std::function<bool()> is_disk_full = [] { return false; })
      : drop_counts_(firm_count), is_disk_full_(std::move(is_disk_full)) {}

  // Ordering stage. Returns whether the liveness changed. A concurrent reader defers the update of
  // get_core_status() to the next call.
  bool publish_core_status(consensus::Status status, MonotonicTime now);

  // The latest published status. It is not live if the ordering stage is stalled.
  [[nodiscard]] consensus::Status get_core_status(MonotonicTime now) const;
  // Its `durable_index` is 0, so that it compares equal until a flag changes.
  [[nodiscard]] protocol::Liveness get_liveness() const {
    const LivenessFlags flags = liveness_.load(std::memory_order_relaxed);
    return {flags.is_live, flags.is_recovering, flags.is_changing_view, {}, flags.leader};
  }
  // Writer stage.
  void publish_durable_index(protocol::LogIndex index) { durable_index_.store(index); }
  [[nodiscard]] protocol::LogIndex get_durable_index() const { return durable_index_.load(); }
  [[nodiscard]] bool is_ordering_stalled(MonotonicTime now) const;

  // Rounded down to kTimeoutResolution.
  [[nodiscard]] Duration get_failure_timeout() const {
    return liveness_.load(std::memory_order_relaxed).timeout_step_count * kTimeoutResolution;
  }

  // Whether the view commits without `peer`.
  [[nodiscard]] bool is_unneeded(protocol::ReplicaId peer) const {
    return liveness_.load(std::memory_order_relaxed).unneeded_peer == get_value(peer);
  }

  // One per lane, before its thread starts.
  LatencySampler& add_latency_sampler();
  [[nodiscard]] LatencyCounts get_latency_counts() const;

  void count_drop(protocol::FirmId firm, DropReason reason);
  [[nodiscard]] std::uint64_t get_drop_count(protocol::FirmId firm, DropReason reason) const;
  [[nodiscard]] std::size_t get_firm_count() const { return drop_counts_.size(); }

 private:
  static constexpr Duration kTimeoutResolution = std::chrono::milliseconds(20);

  struct alignas(8) LivenessFlags {
    bool is_live;
    bool is_recovering;
    bool is_changing_view;
    // kReplicaCount if there is none.
    std::uint8_t unneeded_peer;
    protocol::ReplicaId leader{};
    std::uint16_t timeout_step_count = 0;

    bool operator==(const LivenessFlags&) const = default;
  };

  // Lanes read this line in every pass, so it is written only on a change.
  alignas(kCacheLineSize) std::atomic<LivenessFlags> liveness_{
      LivenessFlags{false, false, false, protocol::kReplicaCount}};
  std::vector<std::array<std::atomic<std::uint64_t>, kDropReasonCount>> drop_counts_;
  std::function<bool()> is_disk_full_;

  alignas(kCacheLineSize) std::atomic<MonotonicTime> publish_time_{};
  // A reader gives up on this one if the ordering thread stalls while it holds it.
  mutable std::mutex publish_mutex_;
  consensus::Status core_status_;

  // The delivery stage polls it, so it shares no line with what the ordering stage writes.
  alignas(kCacheLineSize) std::atomic<protocol::LogIndex> durable_index_{};
  alignas(kCacheLineSize) mutable std::mutex mutex_;
  mutable consensus::Status last_read_status_;
  std::deque<LatencySampler> latency_samplers_;
};

}  // namespace slotlog::replica
