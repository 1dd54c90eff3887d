#include "client/commit_broadcaster.h"

#include "client/linked_session.h"

namespace slotlog::client {

void CommitBroadcaster::note_acknowledgment(LinkedSession& session) {
  if (session.get_session().has_partial_acknowledgment() && !session.exchange_is_listed(true)) {
    sessions_.push_back(&session);
  }
}

void CommitBroadcaster::broadcast_messages(MonotonicTime now) {
  std::erase_if(sessions_, [&](LinkedSession* linked) {
    Session& session = linked->get_session();
    if (session.has_partial_acknowledgment()) {
      session.handle_committed_through(latest_, now);
      linked->publish_status();
    }
    return !session.has_partial_acknowledgment() && linked->exchange_is_listed(false);
  });
}

}  // namespace slotlog::client
