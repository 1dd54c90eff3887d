#include "gateway/login_verifier.h"

#include <spdlog/spdlog.h>

namespace slotlog::gateway {

LoginVerifier::LoginVerifier(UserStore users, std::function<void()> on_finished)
    : users_(std::move(users)),
      on_finished_(std::move(on_finished)),
      thread_([this](const std::stop_token& stop_token) { run_checks(stop_token); }) {}

std::shared_ptr<const LoginCheck> LoginVerifier::start_check(const std::string& source,
                                                             const LoginRequest& request) {
  auto check = std::make_shared<LoginCheck>();
  check->request = request;
  const std::lock_guard lock(mutex_);
  auto& queue = checks_by_source_[source];
  // Bounds the queue by the number of open connections.
  std::erase_if(queue, [](const auto& queued_check) { return queued_check.expired(); });
  queue.push_back(check);
  has_checks_.notify_one();
  return check;
}

std::shared_ptr<LoginCheck> LoginVerifier::take_check(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  if (!has_checks_.wait(lock, stop_token, [&] { return !checks_by_source_.empty(); })) return {};
  auto position = checks_by_source_.upper_bound(last_source_);
  if (position == checks_by_source_.end()) position = checks_by_source_.begin();
  auto& [source, queue] = *position;
  last_source_ = source;
  std::shared_ptr<LoginCheck> check = queue.front().lock();
  queue.pop_front();
  if (queue.empty()) checks_by_source_.erase(position);
  return check;
}

void LoginVerifier::run_checks(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    const std::shared_ptr<LoginCheck> check = take_check(stop_token);
    if (!check) continue;
    try {
      check->slot = users_.authenticate_user(check->request.username, check->request.password);
    } catch (const std::exception& error) {
      spdlog::error("cannot check a login: {}", error.what());
      check->has_io_error = dynamic_cast<const std::system_error*>(&error) != nullptr;
    }
    check->is_finished.store(true, std::memory_order_release);
    on_finished_();
  }
}

}  // namespace slotlog::gateway
