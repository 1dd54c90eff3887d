#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "gateway/queues.h"
#include "gateway/soupbintcp.h"
#include "gateway/user_directory.h"

namespace slotlog::gateway {

struct LoginCheck {
  ConnectionId connection{};
  LoginAttempt attempt;
};

// Checks passwords on its own threads, since each takes a query and milliseconds of hashing. It
// serves the source addresses round-robin, so that one address's guesses delay another's login by
// one check.
class LoginVerifier {
 public:
  using Results = std::vector<std::pair<ConnectionId, Authentication>>;

  // `on_finished` runs on one of the verifier's threads after each check.
  LoginVerifier(UserDirectory& users, std::size_t thread_count, std::function<void()> on_finished);
  ~LoginVerifier();

  // Releasing `check` cancels it.
  void start_check(const std::string& source, const std::shared_ptr<const LoginCheck>& check);
  [[nodiscard]] Results take_results();

 private:
  // Blocks. Returns null if the next check was cancelled, or the thread must stop.
  std::shared_ptr<const LoginCheck> take_check(const std::stop_token& stop_token);
  void run_checks(const std::stop_token& stop_token);

  UserDirectory* users_;
  std::function<void()> on_finished_;
  std::mutex mutex_;
  std::condition_variable_any has_checks_;
  // No queue is empty.
  std::map<std::string, std::deque<std::weak_ptr<const LoginCheck>>> checks_by_source_;
  std::string last_source_;
  Results results_;
  std::vector<std::jthread> threads_;
};

}  // namespace slotlog::gateway
