#pragma once

#include <functional>
#include <vector>

#include "base/time.h"

namespace slotlog::simulation {

// The simulated clock and its event queue. Events with equal times run in the order of scheduling.
class Scheduler {
 public:
  static constexpr MonotonicTime kStartTime{std::chrono::hours(1)};

  [[nodiscard]] MonotonicTime get_time() const { return now_; }
  [[nodiscard]] std::uint64_t get_event_count() const { return scheduled_count_; }

  void schedule_event(Duration delay, std::function<void()> action);
  // Runs the next event if it is due by `limit`. Otherwise advances to `limit` and returns false.
  bool run_next_event(MonotonicTime limit);

 private:
  struct Event {
    MonotonicTime time;
    std::uint64_t number = 0;
    std::size_t action_index = 0;

    bool operator>(const Event& other) const {
      return time != other.time ? time > other.time : number > other.number;
    }
  };

  MonotonicTime now_ = kStartTime;
  std::uint64_t scheduled_count_ = 0;
  std::vector<Event> heap_;
  // Kept out of the heap, which then moves only plain values.
  std::vector<std::function<void()>> actions_;
  std::vector<std::size_t> free_action_indexes_;
};

}  // namespace slotlog::simulation
