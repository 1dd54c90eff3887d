#include "replica/runtime/thread_set.h"

namespace slotlog::replica {
namespace {

constexpr link::IdleOptions kSleep{.mode = link::IdleMode::kSleep};

// A thread off the commit path never spins forever.
link::IdleOptions limit_spinning(link::IdleMode mode) {
  return {.mode = mode == link::IdleMode::kSpin ? link::IdleMode::kAdaptive : mode};
}

}  // namespace

ThreadSet::ThreadSet(std::size_t lane_count, const ThreadPlan& plan, link::IdleMode idle_mode)
    : core_swapper_(plan.lane_thread_count),
      ordering(add_thread("ordering", {.mode = idle_mode})),
      verifier(add_thread("verifier", kSleep)),
      log_service(add_thread("log-service", limit_spinning(idle_mode))),
      engine_delivery(plan.has_delivery_thread ? add_thread("delivery", limit_spinning(idle_mode))
                                               : ordering),
      subscriber_delivery(add_thread("subscribers", limit_spinning(idle_mode))),
      maintenance(add_thread("maintenance", kSleep)),
      writer(add_thread("writer", kSleep)),
      control(add_thread("control", kSleep)) {
  const std::size_t lane_thread_count = plan.lane_thread_count;
  for (std::size_t index = 0; index < lane_thread_count; ++index) {
    lanes.push_back(add_thread("lane-" + std::to_string(index), {.mode = idle_mode}));
  }
  for (std::size_t index = 0; index < plan.signer_count; ++index) {
    signers.push_back(add_thread("signer-" + std::to_string(index), limit_spinning(idle_mode)));
  }
  if (plan.has_dedicated_cores) dedicate_cores(plan, idle_mode);
  while (lanes.size() < lane_count) {
    lanes.push_back(lane_thread_count == 0 ? ordering : lanes[lanes.size() % lane_thread_count]);
  }
}

void ThreadSet::dedicate_cores(const ThreadPlan& plan, link::IdleMode idle_mode) {
  for (std::size_t index = 0; index <= plan.lane_thread_count; ++index) {
    StageThread* thread = index == 0 ? ordering : lanes[index - 1];
    if (!plan.pinned_cores.empty()) thread->pin_to_core(plan.pinned_cores.at(index));
    if (idle_mode == link::IdleMode::kAdaptive) thread->join_spin_group(spin_group_);
  }
  if (plan.pinned_cores.empty() && idle_mode != link::IdleMode::kSleep) {
    connect_core_swapper(plan.lane_thread_count);
  }
}

void ThreadSet::connect_core_swapper(std::size_t lane_thread_count) {
  ordering->set_pass_hook([this](MonotonicTime now) { core_swapper_.poll_ordering_thread(now); });
  for (std::size_t index = 0; index < lane_thread_count; ++index) {
    lanes[index]->set_pass_hook(
        [this, index](MonotonicTime now) { core_swapper_.poll_lane_thread(index, now); });
  }
}

StageThread* ThreadSet::add_thread(std::string name, const link::IdleOptions& idle_options) {
  return &threads_.emplace_back(std::move(name), idle_options);
}

StageThread* ThreadSet::add_sync_thread(link::IdleMode idle_mode) {
  return add_thread("sync", limit_spinning(idle_mode));
}

StagePollers ThreadSet::get_pollers() const {
  StagePollers pollers{.ordering = &ordering->get_poller(),
                       .verifier = &verifier->get_poller(),
                       .log_service = &log_service->get_poller(),
                       .engine_delivery = &engine_delivery->get_poller(),
                       .subscriber_delivery = &subscriber_delivery->get_poller(),
                       .maintenance = &maintenance->get_poller(),
                       .control = &control->get_poller(),
                       .writer = &writer->get_poller()};
  for (StageThread* thread : lanes) pollers.lanes.push_back(&thread->get_poller());
  for (StageThread* thread : signers) pollers.signers.push_back(&thread->get_poller());
  return pollers;
}

void ThreadSet::start_threads() {
  for (StageThread& thread : threads_) thread.start_thread();
}

void ThreadSet::stop_threads() {
  for (StageThread& thread : threads_) thread.stop_thread();
}

bool ThreadSet::has_capacity_error() const {
  return std::ranges::any_of(threads_, &StageThread::has_capacity_error);
}

void ThreadSet::rethrow_failure() const {
  for (const StageThread& thread : threads_) thread.rethrow_failure();
}

}  // namespace slotlog::replica
