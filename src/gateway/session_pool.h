#pragma once

#include <map>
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

  // Whether neither the account's slot nor its user has a session.
  [[nodiscard]] bool is_free(const Account& account) const {
    return !sessions_.contains(account.slot.value()) && !usernames_.contains(account.username);
  }
  // Requires is_free(). Throws what Client::open_session() throws.
  [[nodiscard]] SessionHandle open_session(const Account& account);
  // `slot` must have a session that was not closed before.
  void close_session(const SessionSlot& slot);
  void release_ended_sessions();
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
