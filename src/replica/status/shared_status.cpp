#include "replica/status/shared_status.h"

#include <thread>

namespace slotlog::replica {
namespace {

constexpr Duration kStallTimeout = 4 * SharedStatus::kMaxPublishInterval;
constexpr Duration kLockRetryInterval = std::chrono::milliseconds(1);

}  // namespace

bool SharedStatus::publish_core_status(consensus::Status status, MonotonicTime now) {
  if (is_disk_full_()) {
    status.is_live = status.is_changing_view = false;
    status.path = consensus::Path::kNone;
    status.unavailable_reason = "the disk is full: only disk_reserve_bytes are left";
  }
  publish_time_.store(now, std::memory_order_relaxed);
  if (const std::unique_lock lock(publish_mutex_, std::try_to_lock); lock) core_status_ = status;

  const auto unneeded_peer =
      find_unneeded_peer(status).value_or(protocol::ReplicaId{protocol::kReplicaCount});
  const LivenessFlags flags{status.is_live,
                            status.membership == consensus::Membership::kRecovering,
                            status.is_changing_view,
                            get_value(unneeded_peer),
                            protocol::get_leader(status.view),
                            static_cast<std::uint16_t>(status.timeout / kTimeoutResolution)};
  if (flags == liveness_.load(std::memory_order_relaxed)) return false;
  liveness_.store(flags, std::memory_order_relaxed);
  return true;
}

consensus::Status SharedStatus::get_core_status(MonotonicTime now) const {
  const std::lock_guard lock(mutex_);
  std::unique_lock publish_lock(publish_mutex_, std::try_to_lock);
  while (!publish_lock && !is_ordering_stalled(now)) {
    std::this_thread::sleep_for(kLockRetryInterval);
    now += kLockRetryInterval;
    static_cast<void>(publish_lock.try_lock());
  }
  if (publish_lock) last_read_status_ = core_status_;
  consensus::Status status = last_read_status_;
  if (is_ordering_stalled(now)) {
    status.is_live = false;
    status.path = consensus::Path::kNone;
    status.unavailable_reason = "the ordering thread is stalled";
  }
  return status;
}

bool SharedStatus::is_ordering_stalled(MonotonicTime now) const {
  return now - publish_time_.load(std::memory_order_relaxed) > kStallTimeout;
}

LatencySampler& SharedStatus::add_latency_sampler() {
  const std::lock_guard lock(mutex_);
  return latency_samplers_.emplace_back();
}

LatencyCounts SharedStatus::get_latency_counts() const {
  const std::lock_guard lock(mutex_);
  LatencyCounts counts;
  for (const LatencySampler& sampler : latency_samplers_) sampler.add_counts(counts);
  return counts;
}

void SharedStatus::count_drop(protocol::FirmId firm, DropReason reason) {
  drop_counts_[get_value(firm)][protocol::get_value(reason)].fetch_add(1,
                                                                       std::memory_order_relaxed);
}

std::uint64_t SharedStatus::get_drop_count(protocol::FirmId firm, DropReason reason) const {
  return drop_counts_[get_value(firm)][protocol::get_value(reason)].load(std::memory_order_relaxed);
}

}  // namespace slotlog::replica
