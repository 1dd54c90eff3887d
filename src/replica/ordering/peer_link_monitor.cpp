#include "replica/ordering/peer_link_monitor.h"

namespace slotlog::replica {

using consensus::LinkEvent;
using protocol::ReplicaId;

void PeerLinkMonitor::report_closed_links(const NodeLinks& links, consensus::Core& core) {
  for (const ReplicaId peer : protocol::kReplicaIds) {
    const LinkLease& link = links.replicas[peer];
    const bool is_open = link && !link->is_closed() && !link->has_peer_exited();
    if (std::exchange(is_open_[peer], is_open) && !is_open) {
      core.handle_link_event(peer, LinkEvent::kClosed);
    }
  }
}

void PeerLinkMonitor::report_forged_records(const NodeLinks& links, consensus::Core& core) {
  for (const ReplicaId peer : protocol::kReplicaIds) {
    if (!links.replicas[peer]) continue;
    const ring::RefusalCounts counts = links.replicas[peer]->get_refusal_counters().get_counts();
    const std::uint64_t forged_count = counts.malformed + counts.stale;
    if (std::exchange(forged_counts_[peer], forged_count) != forged_count) {
      core.handle_link_event(peer, LinkEvent::kForgedRecord);
    }
  }
}

bool PeerLinkMonitor::update_retired_peers(const NodeLinks& links, bool has_new_link,
                                           const SharedRegistry& registry) {
  const bool has_new_command = registry.has_replaced(*registry_);
  if (!has_new_command && !has_new_link) return false;
  bool has_retired_peer = false;
  registry_ = registry.get_registry();
  for (const ReplicaId peer : peers_) {
    const LinkLease& link = links.replicas[peer];
    if (!link && !has_new_command) continue;
    const bool is_retired = !link || is_link_void(*registry_, *link);
    has_retired_peer |= !std::exchange(is_retired_[peer], is_retired) && is_retired;
  }
  return has_retired_peer;
}

}  // namespace slotlog::replica
