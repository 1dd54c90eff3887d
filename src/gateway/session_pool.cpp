#include "gateway/session_pool.h"

namespace slotlog::gateway {

SessionHandle SessionPool::open_session(const Account& account) {
  const SessionHandle session = client_->open_session({.firm = account.slot->firm,
                                                       .number = account.slot->number,
                                                       .trading_day = account.day_number});
  sessions_.emplace(*account.slot, UserSession{session, account.username});
  usernames_.insert(account.username);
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
