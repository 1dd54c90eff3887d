#include "replica/runtime/node_links.h"

#include <algorithm>

#include "link/network_options.h"

namespace slotlog::replica {

std::size_t NodeLinks::update_links(LinkInbox& inbox) {
  for (const protocol::ReplicaId peer : protocol::kReplicaIds) {
    LinkLease& link = exit_links[peer];
    if (!link || (!link->is_closed() && !link->has_input())) continue;
    link = LinkLease();
    if (replicas[peer]) replicas[peer]->close_link();
  }
  for (auto* leases : {&replicas.values, &memnodes.values}) {
    for (LinkLease& link : *leases) {
      if (link && link->is_closed() && !link->has_input()) link = LinkLease();
    }
  }
  std::size_t link_count = 0;
  while (LinkLease link = inbox.take_lease()) {
    const link::PeerIdentity peer = link->get_peer();
    auto& replica_leases = link->get_link_index() == link::kExitLinkIndex ? exit_links : replicas;
    auto& leases = peer.role == link::Role::kReplica ? replica_leases.values : memnodes.values;
    leases.at(peer.id) = std::move(link);
    ++link_count;
  }
  return link_count;
}

bool NodeLinks::has_distant_peers() const {
  const auto is_distant = [](const LinkLease& link) { return link && link->has_long_path(); };
  const auto is_near = [](const LinkLease& link) { return link && !link->has_long_path(); };
  return std::ranges::any_of(replicas.values, is_distant) &&
         std::ranges::none_of(replicas.values, is_near);
}

void NodeLinks::flush_links() {
  for (auto* leases : {&replicas.values, &memnodes.values}) {
    for (const LinkLease& link : *leases) {
      if (!link) continue;
      if (before_flush) before_flush(*link);
      link->flush();
    }
  }
}

}  // namespace slotlog::replica
