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
#include "gateway/user_directory.h"

namespace slotlog::gateway {

struct LoginCheck {
  LoginRequest request;
  MonotonicTime arrival_time;
  // Valid once `is_finished`. Empty if the credentials could not be checked.
  std::optional<Authentication> result;
  std::atomic<bool> is_finished = false;
};

// Checks passwords on its own thread, since each takes a query and milliseconds of hashing. It
// serves the source addresses round-robin, so that one address's guesses delay another's login by
// one check.
class LoginVerifier {
 public:
  // `on_finished` runs on the verifier's thread after each check.
  LoginVerifier(config::ClusterConfig config, std::function<void()> on_finished);

  // Destroying the result cancels the check.
  [[nodiscard]] std::shared_ptr<const LoginCheck> start_check(const std::string& source,
                                                              const LoginRequest& request);

 private:
  // Blocks. Returns null if the next check was cancelled, there is none, or the thread must stop.
  std::shared_ptr<LoginCheck> take_check(const std::stop_token& stop_token);
  void run_checks(const std::stop_token& stop_token);

  UserDirectory users_;
  std::function<void()> on_finished_;
  std::mutex mutex_;
  std::condition_variable_any has_checks_;
  // No queue is empty.
  std::map<std::string, std::deque<std::weak_ptr<LoginCheck>>> checks_by_source_;
  std::string last_source_;
  std::jthread thread_;
};

}  // namespace slotlog::gateway
