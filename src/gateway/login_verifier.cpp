#include "gateway/login_verifier.h"

#include <spdlog/spdlog.h>

namespace slotlog::gateway {
namespace {

// A query is repeated at this interval until its check is cancelled.
constexpr Duration kQueryTimeout = std::chrono::seconds(1);

}  // namespace

LoginVerifier::LoginVerifier(UserDirectory& users, std::size_t thread_count,
                             std::function<void()> on_finished)
    : users_(&users), on_finished_(std::move(on_finished)) {
  while (threads_.size() < thread_count) {
    threads_.emplace_back([this](const std::stop_token& stop_token) { run_checks(stop_token); });
    ::pthread_setname_np(threads_.back().native_handle(), "login");
  }
}

LoginVerifier::~LoginVerifier() {
  for (std::jthread& thread : threads_) thread.request_stop();
}

LoginVerifier::Results LoginVerifier::take_results() {
  const std::lock_guard lock(mutex_);
  return std::exchange(results_, {});
}

void LoginVerifier::start_check(const std::string& source,
                                const std::shared_ptr<const LoginCheck>& check) {
  const std::lock_guard lock(mutex_);
  auto& queue = checks_by_source_[source];
  // Bounds the queue by the number of open connections.
  std::erase_if(queue, [](const auto& queued_check) { return queued_check.expired(); });
  queue.push_back(check);
  has_checks_.notify_one();
}

std::shared_ptr<const LoginCheck> LoginVerifier::take_check(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  if (!has_checks_.wait(lock, stop_token, [&] { return !checks_by_source_.empty(); })) return {};
  auto position = checks_by_source_.upper_bound(last_source_);
  if (position == checks_by_source_.end()) position = checks_by_source_.begin();
  auto& [source, queue] = *position;
  last_source_ = source;
  std::shared_ptr<const LoginCheck> check = queue.front().lock();
  queue.pop_front();
  if (queue.empty()) checks_by_source_.erase(position);
  return check;
}

void LoginVerifier::run_checks(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    const std::shared_ptr<const LoginCheck> check = take_check(stop_token);
    std::optional<Authentication> result;
    try {
      while (!result && check.use_count() > 1 && !stop_token.stop_requested()) {
        result = users_->authenticate_user(check->attempt, kQueryTimeout);
      }
    } catch (const std::exception& error) {
      spdlog::error("cannot check a login: {}", error.what());
      result = Disconnection{Cause::kSessionUnavailable,
                             "the gateway cannot look up the user; its log has the cause"};
    }
    if (!result) continue;
    const std::lock_guard lock(mutex_);
    results_.emplace_back(check->connection, std::move(*result));
    on_finished_();
  }
}

}  // namespace slotlog::gateway
