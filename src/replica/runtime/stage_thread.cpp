#include "replica/runtime/stage_thread.h"

#include <pthread.h>

#include <algorithm>

#include "base/core_pinning.h"
#include "base/shutdown_signal.h"
#include "protocol/session_table.h"

namespace slotlog::replica {

StageThread::StageThread(std::string name, const link::IdleOptions& idle_options)
    : name_(std::move(name)), polling_loop_(poller_, idle_options) {}

void StageThread::join_spin_group(SpinGroup& group) {
  spin_group_ = &group;
  group.add_member(poller_);
}

void StageThread::start_thread() {
  if (thread_.joinable() || failure_) return;
  thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), name_.c_str());
    try {
      if (pinned_core_) pin_calling_thread(*pinned_core_);
      polling_loop_.run_passes([this] { return run_pass(); });
    } catch (const protocol::FirmCapacityError&) {
      failure_ = std::current_exception();
      has_capacity_error_ = true;
    } catch (const std::exception&) {
      failure_ = std::current_exception();
      request_shutdown();
    }
  });
}

void StageThread::stop_thread() {
  if (!thread_.joinable()) return;
  polling_loop_.request_return();
  thread_.join();
}

void StageThread::rethrow_failure() const {
  if (failure_) std::rethrow_exception(failure_);
}

link::PassResult StageThread::run_pass() {
  poller_.hold_datagrams();
  poller_.poll_network();
  link::PassResult result;
  const auto run_stage = [&result](Stage& stage) {
    result.time = std::chrono::steady_clock::now();
    result.work_count += stage.run_pass(result.time);
  };
  for (Stage* stage : stages_) run_stage(*stage);
  // A lane on the ordering thread so acknowledges in the pass that read the last vote.
  for (Stage* stage : stages_) {
    if (stage->has_queued_input()) run_stage(*stage);
  }
  poller_.send_held_datagrams();
  for (Stage* stage : trailing_stages_) run_stage(*stage);
  if (pass_hook_) pass_hook_(result.time);
  if (spin_group_ != nullptr) {
    report_clients();
    polling_loop_.get_idle_strategy().set_unlimited_spinning(spin_group_->has_clients());
  }
  if (result.work_count != 0) return result;
  if (std::ranges::any_of(stages_, &Stage::has_distant_peers)) {
    polling_loop_.get_idle_strategy().discard_spin_budget();
  }
  const auto note_deadline = [&result](const Stage* stage) {
    result.next_pass_time = std::min(result.next_pass_time, stage->get_next_deadline());
  };
  std::ranges::for_each(stages_, note_deadline);
  std::ranges::for_each(trailing_stages_, note_deadline);
  return result;
}

void StageThread::report_clients() {
  if (std::ranges::any_of(stages_, &Stage::has_clients) == has_clients_) return;
  has_clients_ = !has_clients_;
  spin_group_->report_clients(has_clients_);
}

}  // namespace slotlog::replica
