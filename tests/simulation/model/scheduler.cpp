#include "simulation/model/scheduler.h"

#include <algorithm>

namespace slotlog::simulation {

void Scheduler::schedule_event(Duration delay, std::function<void()> action) {
  if (free_action_indexes_.empty()) {
    free_action_indexes_.push_back(actions_.size());
    actions_.emplace_back();
  }
  const std::size_t action_index = free_action_indexes_.back();
  free_action_indexes_.pop_back();
  actions_[action_index] = std::move(action);
  heap_.push_back({now_ + delay, scheduled_count_++, action_index});
  std::push_heap(heap_.begin(), heap_.end(), std::greater{});
}

bool Scheduler::run_next_event(MonotonicTime limit) {
  if (heap_.empty() || heap_.front().time > limit) {
    now_ = std::max(now_, limit);
    return false;
  }
  std::pop_heap(heap_.begin(), heap_.end(), std::greater{});
  const Event event = heap_.back();
  heap_.pop_back();
  now_ = event.time;
  const std::function<void()> action = std::move(actions_[event.action_index]);
  free_action_indexes_.push_back(event.action_index);
  action();
  return true;
}

}  // namespace slotlog::simulation
