#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "gateway/soupbintcp.h"
#include "gateway/user_store.h"

namespace slotlog::gateway {

struct LoginCheck {
  LoginRequest request;
  // Valid once `is_finished`. Empty if the credentials are wrong.
  std::optional<SessionSlot> slot;
  // The credentials could not be checked.
  bool has_io_error = false;
  std::atomic<bool> is_finished = false;
};

// Checks passwords on its own thread, since each takes milliseconds. It serves the source addresses
// round-robin, so that one address's guesses delay another's login by one check.
class LoginVerifier {
 public:
  // `on_finished` runs on the verifier's thread after each check.
  LoginVerifier(UserStore users, std::function<void()> on_finished);

  // Destroying the result cancels the check.
  [[nodiscard]] std::shared_ptr<const LoginCheck> start_check(const std::string& source,
                                                              const LoginRequest& request);

 private:
  // Blocks. Returns null if the next check was cancelled or the thread must stop.
  std::shared_ptr<LoginCheck> take_check(const std::stop_token& stop_token);
  void run_checks(const std::stop_token& stop_token);

  UserStore users_;
  std::function<void()> on_finished_;
  std::mutex mutex_;
  std::condition_variable_any has_checks_;
  // No queue is empty.
  std::map<std::string, std::deque<std::weak_ptr<LoginCheck>>> checks_by_source_;
  std::string last_source_;
  std::jthread thread_;
};

}  // namespace slotlog::gateway
