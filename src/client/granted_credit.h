#pragma once

#include "client/availability.h"
#include "protocol/credit.h"

namespace slotlog::client {

// The credit of the sessions that share one link to each replica. It is the median of the three
// replicas' grants, so one faulty replica can neither throttle the sessions nor lift their limit.
class GrantedCredit {
 public:
  GrantedCredit() { grants_.values.fill(protocol::kMaxCredit); }

  // `credit` may be any value.
  void record_grant(protocol::ReplicaId replica, std::uint32_t credit);
  void forget_grant(protocol::ReplicaId replica) { record_grant(replica, protocol::kMaxCredit); }

  [[nodiscard]] bool has_limit() const { return credit_ != protocol::kMaxCredit; }
  // Whether a session with `used_bytes` outstanding may send one more order, of any size. So one
  // with none outstanding always may. `own_delay` is the part of the round trip that is no queue.
  [[nodiscard]] bool permits_order(std::size_t used_bytes, Duration own_delay) const {
    return used_bytes < credit_ ||
           static_cast<double>(used_bytes) <
               credit_ * (1 + Seconds(own_delay) / protocol::kCreditLatency);
  }

 private:
  std::uint32_t credit_ = protocol::kMaxCredit;
  protocol::PerReplica<std::uint32_t> grants_;
};

}  // namespace slotlog::client
