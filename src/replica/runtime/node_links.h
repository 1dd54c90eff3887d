#pragma once

#include "protocol/ids.h"
#include "replica/runtime/extensions.h"
#include "replica/runtime/link_registry.h"

namespace slotlog::replica {

// One stage's newest link to each replica and memory node. A lease is empty until its node
// connects.
struct NodeLinks {
  // Replaces links with the new ones in `inbox`, and releases those that are closed and drained.
  // Returns the number of new links.
  std::size_t update_links(LinkInbox& inbox);
  // Whether a replica is connected, and each one over a long path.
  [[nodiscard]] bool has_distant_peers() const;
  void flush_links();
  [[nodiscard]] bool has_send_backlog(protocol::ReplicaId replica) const {
    return replicas[replica] && replicas[replica]->has_send_backlog();
  }

  protocol::PerReplica<LinkLease> replicas;
  // Only in the ordering stage, and on the network. When one closes, so does that in `replicas`.
  protocol::PerReplica<LinkLease> exit_links;
  protocol::PerMemnode<LinkLease> memnodes;
  LinkHook before_flush;
};

// A record for a node that is not connected is lost.
inline void send_record(const LinkLease& link, ByteSpan record) {
  if (link) link->send(record);
}

}  // namespace slotlog::replica
