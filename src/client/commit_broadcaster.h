#pragma once

#include <vector>

#include "base/time.h"
#include "protocol/client_messages.h"

namespace slotlog::client {

class LinkedSession;

// A CommittedThrough covers every session of its link. This passes it to the few that have an order
// with some acknowledgments, but not enough.
class CommitBroadcaster {
 public:
  // Each session is listed at most once, so note_acknowledgment() does not allocate.
  void reserve_sessions(std::size_t session_count) { sessions_.reserve(session_count); }
  void remove_session(const LinkedSession& session) { std::erase(sessions_, &session); }

  void record_message(protocol::ReplicaId replica, const protocol::CommittedThrough& committed,
                      MonotonicTime now) {
    if (committed.view > latest_[replica].view) [[unlikely]] {
      broadcast_messages(now);
    }
    latest_[replica] = std::max(latest_[replica], committed);
  }
  // Call when the link to `replica` ends.
  void forget_replica(protocol::ReplicaId replica) { latest_[replica] = {}; }
  // Call after `session` has handled an acknowledgment.
  void note_acknowledgment(LinkedSession& session);
  // Call after reading the links, and before any response that must not overtake a commit.
  void broadcast_messages(MonotonicTime now);

 private:
  protocol::PerReplica<protocol::CommittedThrough> latest_;
  std::vector<LinkedSession*> sessions_;
};

}  // namespace slotlog::client
