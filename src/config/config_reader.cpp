#include "config/config_reader.h"

#include <utility>

#include "link/os/background_thread.h"

namespace slotlog::config {

ConfigReader::ConfigReader()
    : thread_(link::start_background_thread("config-reader", [this] { run_thread(); })) {}

void ConfigReader::stop_thread() {
  std::unique_lock lock(mutex_);
  if (std::exchange(is_stopping_, true)) return;
  const std::future<void> last_check = checks_.emplace_back([] {}).get_future();
  lock.unlock();
  has_checks_.notify_one();
  last_check.wait_for(kTimeout) == std::future_status::ready ? thread_.join() : thread_.detach();
}

void ConfigReader::run_check(const Version& known_version, Duration max_age, Check check) {
  const MonotonicTime now = MonotonicTime::clock::now();
  std::unique_lock lock(mutex_);
  if (is_stopping_ || (last_version_ == known_version && now < last_check_time_ + max_age)) return;
  if (overdue_check_.valid() &&
      overdue_check_.wait_for(Duration::zero()) != std::future_status::ready) {
    return;
  }
  const auto run_and_record = [this, now, check = std::move(check)] {
    const Version version = check();
    const std::lock_guard result_lock(mutex_);
    last_version_ = version;
    last_check_time_ = now;
  };
  std::future<void> result = checks_.emplace_back(run_and_record).get_future();
  lock.unlock();
  has_checks_.notify_one();
  if (result.wait_for(kTimeout) == std::future_status::ready) return result.get();
  lock.lock();
  overdue_check_ = std::move(result);
}

void ConfigReader::run_thread() {
  while (true) {
    std::unique_lock lock(mutex_);
    has_checks_.wait(lock, [this] { return !checks_.empty() || is_stopping_; });
    if (checks_.empty()) return;
    std::packaged_task<void()> check = std::move(checks_.front());
    checks_.pop_front();
    lock.unlock();
    check();
  }
}

}  // namespace slotlog::config
