#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <future>
#include <mutex>
#include <thread>

#include "base/time.h"
#include "config/cluster_config.h"

namespace slotlog::config {

// A process's thread for the checks of cluster.toml, whose volume may hang. Get it with
// link::get_process_service(). Thread-safe.
class ConfigReader {
 public:
  static constexpr Duration kTimeout = std::chrono::milliseconds(500);

  // Of the file, and the number of membership changes with those that are stored beside it.
  using Version = std::pair<std::optional<FileVersion>, std::size_t>;
  // Returns the version that the directory has.
  using Check = std::function<Version()>;

  ConfigReader();

  // Waits for `check` for at most kTimeout, after which it still runs. Does nothing while such an
  // overdue check has not returned, so that a hung volume costs one timeout, or if a check that
  // began within `max_age` found `known_version`.
  void run_check(const Version& known_version, Duration max_age, Check check);
  // At exit. Later checks do nothing, and a hung one is abandoned.
  void stop_thread();

 private:
  void run_thread();

  std::mutex mutex_;
  std::condition_variable has_checks_;
  std::deque<std::packaged_task<void()>> checks_;
  std::future<void> overdue_check_;
  std::optional<Version> last_version_;
  MonotonicTime last_check_time_{};
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace slotlog::config
