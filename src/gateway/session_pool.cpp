#include "gateway/session_pool.h"

namespace slotlog::gateway {

std::optional<SessionHandle> SessionPool::try_open_session(const SessionSlot& slot,
                                                           const std::string& username,
                                                           std::uint32_t day_number) {
  if (has_session(slot) || usernames_.contains(username)) return std::nullopt;
  const SessionHandle session =
      client_->open_session({.firm = slot.firm, .number = slot.number, .trading_day = day_number});
  sessions_.emplace(slot, UserSession{session, username});
  usernames_.insert(username);
  return session;
}

void SessionPool::close_session(const SessionSlot& slot) {
  client_->abort_session(sessions_.at(slot).handle);
  closing_slots_.push_back(slot);
}

void SessionPool::release_ended_sessions() {
  std::erase_if(closing_slots_, [&](const SessionSlot& slot) {
    const UserSession& session = sessions_.at(slot);
    if (client_->get_status(session.handle) == SessionStatus::kClosing) return false;
    client_->release_session(session.handle);
    usernames_.erase(session.username);
    sessions_.erase(slot);
    return true;
  });
}

}  // namespace slotlog::gateway
