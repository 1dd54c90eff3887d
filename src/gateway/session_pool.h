#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "gateway/user_directory.h"
#include "slotlog/client.h"

namespace slotlog::gateway {

// At most one session of the log per slot and per user. A slot is free again only after its session
// has ended, so the orders of a user's earlier connection commit before those of its next one.
class SessionPool {
 public:
  explicit SessionPool(Client& client) : client_(&client) {}

  // Returns nothing while `slot` or `username` has a session. Throws what Client::open_session()
  // throws.
  [[nodiscard]] std::optional<SessionHandle> try_open_session(const SessionSlot& slot,
                                                              const std::string& username,
                                                              std::uint32_t day_number);
  // `slot` must have a session that was not closed before.
  void close_session(const SessionSlot& slot);
  void release_ended_sessions();
  [[nodiscard]] bool has_session(const SessionSlot& slot) const { return sessions_.contains(slot); }
  [[nodiscard]] bool is_empty() const { return sessions_.empty(); }

 private:
  struct UserSession {
    SessionHandle handle;
    std::string username;
  };

  Client* client_;
  std::map<SessionSlot, UserSession> sessions_;
  std::set<std::string> usernames_;
  std::vector<SessionSlot> closing_slots_;
};

}  // namespace slotlog::gateway
