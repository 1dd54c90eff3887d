#include "gateway/session_pool.h"

namespace slotlog::gateway {

std::optional<SessionHandle> SessionPool::try_open_session(const Account& account) {
  const SessionSlot slot = account.slot.value();
  if (sessions_.contains(slot) || !users_->try_add_user(account.username)) return std::nullopt;
  try {
    const SessionHandle session = client_->open_session(
        {.firm = slot.firm, .number = slot.number, .trading_day = account.day_number});
    sessions_.emplace(slot, UserSession{session, account.username});
    return session;
  } catch (...) {
    users_->remove_user(account.username);
    throw;
  }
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
    users_->remove_user(session.username);
    sessions_.erase(slot);
    return true;
  });
}

}  // namespace slotlog::gateway
