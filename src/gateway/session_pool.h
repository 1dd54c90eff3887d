#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/time.h"
#include "gateway/user_store.h"
#include "slotlog/client.h"

namespace slotlog::gateway {

// At most one session of the log per slot. A slot is free again only after its session has ended,
// so the orders of a user's earlier connection commit before those of its next one.
class SessionPool {
 public:
  explicit SessionPool(Client& client) : client_(&client) {}

  // Returns nothing while `slot` is in use or another session of `username` is closing. Throws what
  // Client::open_session() throws.
  [[nodiscard]] std::optional<SessionHandle> try_open_session(const SessionSlot& slot,
                                                              const std::string& username,
                                                              bool may_supersede);
  // Whether `slot` or `username` has a session that is not closing.
  [[nodiscard]] bool has_live_session(const SessionSlot& slot, const std::string& username) const;
  // Call it when the session of `slot` has opened. Returns the latest time at which a skipped
  // generation showed that another process had used `slot`.
  MonotonicTime record_open(const SessionSlot& slot, MonotonicTime now);
  // `slot` must have a session that was not closed before.
  void close_session(const SessionSlot& slot);
  void release_ended_sessions();
  [[nodiscard]] bool is_empty() const { return sessions_.empty(); }

 private:
  struct UserSession {
    SessionHandle handle;
    std::string username;
  };

  struct SlotHistory {
    std::uint64_t last_own_generation = 0;
    MonotonicTime foreign_session_time = MonotonicTime::min();
  };

  Client* client_;
  std::map<SessionSlot, SlotHistory> histories_;
  std::map<SessionSlot, UserSession> sessions_;
  std::vector<SessionSlot> closing_slots_;
};

}  // namespace slotlog::gateway
