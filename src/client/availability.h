#pragma once

#include <algorithm>

#include "base/time.h"
#include "protocol/ids.h"

namespace slotlog::client {

// The highest value that two replicas have reached. At least one of the two is correct.
template <class Value>
constexpr Value get_quorum_value(const protocol::PerReplica<Value>& per_replica) {
  const auto& [first, second, third] = per_replica.values;
  return std::max(std::min(first, second), std::min(std::max(first, second), third));
}

// Tracks whether two replicas have reported a live view within the grace period.
class Availability {
 public:
  explicit Availability(Duration grace_period) : grace_period_(grace_period) {}

  void record_live_report(protocol::ReplicaId replica, MonotonicTime now) {
    expiry_times_[replica] = now + grace_period_;
  }

  [[nodiscard]] bool is_live(protocol::ReplicaId replica, MonotonicTime now) const {
    return now < expiry_times_[replica];
  }
  [[nodiscard]] bool is_available(MonotonicTime now) const { return now < get_expiry_time(); }
  // When is_available() turns false unless more reports arrive.
  [[nodiscard]] MonotonicTime get_expiry_time() const { return get_quorum_value(expiry_times_); }

 private:
  Duration grace_period_;
  protocol::PerReplica<MonotonicTime> expiry_times_;
};

}  // namespace slotlog::client
