#pragma once

#include "consensus/state/status.h"
#include "replica/runtime/rate_limiter.h"

namespace slotlog::replica {

// Bounds a polling thread's time that one peer can take without helping to commit, by deciding
// when its links are read.
class PeerLimiter {
 public:
  [[nodiscard]] MonotonicTime get_resume_time() const { return resume_time_; }

  // A correct non-member sends little, so all of its records count as waste.
  void charge_records(MonotonicTime now, std::size_t record_count, std::size_t byte_count);
  void charge_failed_read(MonotonicTime now);
  // Whether the view commits without the peer.
  void set_unneeded(bool is_unneeded) { is_unneeded_ = is_unneeded; }
  // Takes the peer's membership and the core's evidence against it from `status`.
  void apply_status(MonotonicTime now, const consensus::Status& status, protocol::ReplicaId peer);

 private:
  static constexpr int kWasteFactor = 50;

  void pause_until(MonotonicTime time) { resume_time_ = std::max(resume_time_, time); }

  WasteLimiter<kWasteFactor> waste_;
  WasteLimiter<kWasteFactor> faults_;
  MonotonicTime resume_time_{};
  std::uint64_t charged_fault_count_ = 0;
  // The view commits without this peer.
  bool is_unneeded_ = false;
};

}  // namespace slotlog::replica
