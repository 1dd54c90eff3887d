#pragma once

#include "protocol/ids.h"

namespace slotlog::client {

// A PerReplica<bool> in one register. Reading three stored bytes as one value stalls the processor.
class ReplicaSet {
 public:
  [[nodiscard]] bool contains(protocol::ReplicaId replica) const {
    return (bits_ >> get_value(replica) & 1) != 0;
  }
  void set_replica(protocol::ReplicaId replica, bool is_member = true) {
    bits_ = (bits_ & ~(1U << get_value(replica))) | unsigned{is_member} << get_value(replica);
  }
  bool operator==(const ReplicaSet&) const = default;

 private:
  unsigned bits_ = 0;
};

}  // namespace slotlog::client
