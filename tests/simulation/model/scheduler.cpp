#include "simulation/model/scheduler.h"

#include <algorithm>

namespace slotlog::simulation {

void Scheduler::schedule_event(Duration delay, std::function<void()> action) {
  heap_.push_back({now_ + delay, scheduled_count_++, std::move(action)});
  std::push_heap(heap_.begin(), heap_.end(), std::greater{});
}

bool Scheduler::run_next_event(MonotonicTime limit) {
  if (heap_.empty() || heap_.front().time > limit) {
    now_ = std::max(now_, limit);
    return false;
  }
  std::pop_heap(heap_.begin(), heap_.end(), std::greater{});
  const Event event = std::move(heap_.back());
  heap_.pop_back();
  now_ = event.time;
  event.action();
  return true;
}

}  // namespace slotlog::simulation
