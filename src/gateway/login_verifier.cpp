#include "gateway/login_verifier.h"

#include <spdlog/spdlog.h>

namespace slotlog::gateway {
namespace {

constexpr Duration kLinkIdleTimeout = std::chrono::milliseconds(500);
// A query is repeated at this interval until its check is cancelled.
constexpr Duration kQueryTimeout = std::chrono::seconds(1);

}  // namespace

LoginVerifier::LoginVerifier(config::ClusterConfig config, std::function<void()> on_finished)
    : users_(std::move(config)),
      on_finished_(std::move(on_finished)),
      thread_([this](const std::stop_token& stop_token) { run_checks(stop_token); }) {}

std::shared_ptr<const LoginCheck> LoginVerifier::start_check(const std::string& source,
                                                             const LoginRequest& request) {
  auto check = std::make_shared<LoginCheck>();
  check->request = request;
  check->arrival_time = MonotonicTime::clock::now();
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
  if (!has_checks_.wait_for(lock, stop_token, kLinkIdleTimeout,
                            [&] { return !checks_by_source_.empty(); })) {
    lock.unlock();
    users_.close_links();
    return {};
  }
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
      while (!check->result && check.use_count() > 1 && !stop_token.stop_requested()) {
        check->result = users_.authenticate_user(check->request, check->arrival_time,
                                                 MonotonicTime::clock::now() + kQueryTimeout);
      }
    } catch (const std::exception& error) {
      spdlog::error("cannot check a login: {}", error.what());
    }
    check->is_finished.store(true, std::memory_order_release);
    on_finished_();
  }
}

}  // namespace slotlog::gateway
