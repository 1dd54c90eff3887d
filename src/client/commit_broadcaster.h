#pragma once

#include <vector>

#include "client/session.h"

namespace slotlog::client {

// A CommittedThrough covers every session of its link. This passes it to the few that have an order
// with some acknowledgments, but not enough.
class CommitBroadcaster {
 public:
  // Each session is listed at most once, so note_acknowledgment() does not allocate.
  void reserve_session() {
    if (++session_count_ > sessions_.capacity()) sessions_.reserve(2 * session_count_);
  }
  void remove_session(const Session& session) {
    --session_count_;
    std::erase(sessions_, &session);
  }

  // Call after `session` has handled an acknowledgment.
  void note_acknowledgment(Session& session) {
    if (session.has_partial_acknowledgment() && !session.exchange_is_listed(true)) {
      sessions_.push_back(&session);
    }
  }
  void broadcast_reports(const CommitReports& reports, MonotonicTime now) {
    std::erase_if(sessions_, [&](Session* session) {
      if (session->has_partial_acknowledgment()) session->handle_committed_through(reports, now);
      return !session->has_partial_acknowledgment() && session->exchange_is_listed(false);
    });
  }

 private:
  std::vector<Session*> sessions_;
  std::size_t session_count_ = 0;
};

}  // namespace slotlog::client
