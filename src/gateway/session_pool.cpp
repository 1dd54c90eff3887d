#include "gateway/session_pool.h"

#include <algorithm>

namespace slotlog::gateway {

std::optional<SessionHandle> SessionPool::try_open_session(const SessionSlot& slot,
                                                           const std::string& username,
                                                           bool may_supersede) {
  if (sessions_.contains(slot)) return std::nullopt;
  for (const SessionSlot& closing_slot : closing_slots_) {
    if (sessions_.at(closing_slot).username == username) return std::nullopt;
  }
  const SessionHandle session = client_->open_session(
      {.firm = slot.firm, .number = slot.number, .may_supersede = may_supersede});
  sessions_.emplace(slot, UserSession{session, username});
  return session;
}

bool SessionPool::has_live_session(const SessionSlot& slot, const std::string& username) const {
  return std::ranges::any_of(sessions_, [&](const auto& entry) {
    return (entry.first == slot || entry.second.username == username) &&
           std::ranges::count(closing_slots_, entry.first) == 0;
  });
}

MonotonicTime SessionPool::record_open(const SessionSlot& slot, MonotonicTime now) {
  SlotHistory& history = histories_[slot];
  const std::uint64_t generation = client_->get_identity(sessions_.at(slot).handle).generation;
  if (generation > history.last_own_generation + 1) history.foreign_session_time = now;
  history.last_own_generation = std::max(history.last_own_generation, generation);
  return history.foreign_session_time;
}

void SessionPool::close_session(const SessionSlot& slot) {
  client_->abort_session(sessions_.at(slot).handle);
  closing_slots_.push_back(slot);
}

void SessionPool::release_ended_sessions() {
  std::erase_if(closing_slots_, [&](const SessionSlot& slot) {
    const SessionHandle session = sessions_.at(slot).handle;
    if (client_->get_status(session) == SessionStatus::kClosing) return false;
    // The open may have committed after close_session(), and an abort can open a generation.
    record_open(slot, MonotonicTime::clock::now());
    client_->release_session(session);
    sessions_.erase(slot);
    return true;
  });
}

}  // namespace slotlog::gateway
