#pragma once

#include <list>

#include "engine/context.h"
#include "engine_store/object_client.h"
#include "engine_store/object_server.h"

namespace slotlog::engine {

// An engine's links to its peers, and those from its peers and from standbys.
class PeerLinks {
 public:
  // The references must outlive this object.
  PeerLinks(Context& context, const EngineStore& store, link::Poller& poller);

  // Any thread may call it.
  void add_link(std::unique_ptr<link::Link> link) { new_links_.push_value(std::move(link)); }
  // Returns a work count.
  std::size_t poll_links(MonotonicTime now, ring::ReadBuffer& read_buffer);
  // Sends this engine's marks, and drops the links of replaced keys. Throws std::runtime_error if
  // this engine's key is replaced.
  void maintain_links(MonotonicTime now);
  // Whether a new link waits, or a transfer in either direction runs.
  [[nodiscard]] bool has_pending_work() const;
  [[nodiscard]] ObjectClient& get_client() { return client_; }
  // Whether the output of `peer` differed at the latest index for which both have had a mark.
  [[nodiscard]] bool compare_marks(const ObjectClient::Source& peer);

 private:
  Context* context_;
  const EngineStore* store_;
  link::Poller* poller_;
  Mailbox<std::unique_ptr<link::Link>> new_links_;
  // Oldest first.
  std::list<ObjectServer> servers_;
  ObjectClient client_;
  protocol::PerReplica<protocol::LogIndex> compared_indexes_{};
  protocol::PerReplica<bool> has_other_output_{};
  MonotonicTime key_check_time_{};
};

}  // namespace slotlog::engine
