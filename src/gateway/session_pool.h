#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "gateway/user_directory.h"
#include "slotlog/client.h"

namespace slotlog::gateway {

// The users that have a session in any order stage. Thread-safe.
class SessionUsers {
 public:
  // Returns false if the user has one already.
  [[nodiscard]] bool try_add_user(const std::string& username) {
    const std::lock_guard lock(mutex_);
    return usernames_.insert(username).second;
  }
  void remove_user(const std::string& username) {
    const std::lock_guard lock(mutex_);
    usernames_.erase(username);
  }
  [[nodiscard]] bool contains_user(const std::string& username) const {
    const std::lock_guard lock(mutex_);
    return usernames_.contains(username);
  }

 private:
  mutable std::mutex mutex_;
  std::set<std::string> usernames_;
};

// At most one session of the log per slot and per user. A slot is free again only after its session
// has ended, so the orders of a user's earlier connection commit before those of its next one.
class SessionPool {
 public:
  SessionPool(Client& client, SessionUsers& users) : client_(&client), users_(&users) {}

  // Whether neither the account's slot nor its user has a session.
  [[nodiscard]] bool is_free(const Account& account) const {
    return !sessions_.contains(account.slot.value()) && !users_->contains_user(account.username);
  }
  // Returns nothing unless is_free(). Throws what Client::open_session() throws.
  [[nodiscard]] std::optional<SessionHandle> try_open_session(const Account& account);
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
  SessionUsers* users_;
  std::map<SessionSlot, UserSession> sessions_;
  std::vector<SessionSlot> closing_slots_;
};

}  // namespace slotlog::gateway
