#pragma once

#include <map>

#include "config/cluster_config.h"

namespace slotlog::membership {

// Measures for how long a node has not reached the holder of each seat. It has no I/O or clock.
//
// Silence counts only while the node hears from two replicas and two memory nodes, itself included.
// So neither its own pause or isolation, nor an outage of the whole network, costs a spare.
class SilenceTracker {
 public:
  // A message counts for this long.
  static constexpr Duration kContactTimeout = std::chrono::seconds(1);
  // The hosts of a cluster start at different times. A holder that the node has not heard since its
  // own start gets this multiple of the timeout.
  static constexpr int kStartTimeoutFactor = 6;

  explicit SilenceTracker(const crypto::PublicKey& own_key) : own_key_(own_key) {}

  // The owner of `key` was running at `time`.
  void add_contact(const crypto::PublicKey& key, MonotonicTime time);
  // Call it several times per kContactTimeout.
  protocol::Reachability update_reachability(const config::ClusterConfig& config,
                                             MonotonicTime now);

 private:
  struct Peer {
    MonotonicTime contact_time = MonotonicTime::min();
    Duration silence{};
    bool may_be_starting = false;
  };

  [[nodiscard]] bool has_contact(const crypto::PublicKey& key, MonotonicTime now) const;

  crypto::PublicKey own_key_;
  std::map<crypto::PublicKey, Peer> peers_;
  std::optional<MonotonicTime> update_time_;
};

}  // namespace slotlog::membership
