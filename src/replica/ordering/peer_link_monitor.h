#pragma once

#include "replica/runtime/node_links.h"
#include "replica/runtime/shared_registry.h"

namespace slotlog::replica {

// Gives the core the evidence against a peer that its link holds, apart from messages.
class PeerLinkMonitor {
 public:
  explicit PeerLinkMonitor(const std::array<protocol::ReplicaId, 2>& peers) : peers_(peers) {}

  // Cheap enough for every pass.
  void report_closed_links(const NodeLinks& links, consensus::Core& core);
  void report_forged_records(const NodeLinks& links, consensus::Core& core);
  // Follows each change of `links`. After a command, a peer counts as retired until it has a link
  // with a valid key. Returns whether a peer has become retired.
  [[nodiscard]] bool update_retired_peers(const NodeLinks& links, bool has_new_link,
                                          const SharedRegistry& registry);
  // The core must get no message of a retired peer, not even a queued one.
  [[nodiscard]] bool is_retired(protocol::ReplicaId peer) const { return is_retired_[peer]; }

 private:
  std::array<protocol::ReplicaId, 2> peers_;
  RegistryPointer registry_ = std::make_shared<const protocol::Registry>();
  protocol::PerReplica<bool> is_retired_;
  protocol::PerReplica<bool> is_open_;
  protocol::PerReplica<std::uint64_t> forged_counts_;
};

}  // namespace slotlog::replica
