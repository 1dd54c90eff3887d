#include "engine/polling_thread.h"

#include "link/os/background_thread.h"

namespace slotlog::engine {

PollingThread::PollingThread(const char* name, link::Poller& poller, link::IdleMode idle_mode,
                             Duration max_sleep, Pass pass)
    : poller_(&poller),
      max_sleep_(max_sleep),
      pass_(std::move(pass)),
      polling_loop_(poller, {.mode = idle_mode}),
      thread_(link::start_background_thread(name, [this] {
        try {
          polling_loop_.run_passes([this] {
            wait_for_lease_end();
            return has_failed() ? link::PassResult{.has_event = true} : run_pass();
          });
        } catch (const std::exception&) {
          record_failure();
        }
      })) {}

PollingThread::~PollingThread() {
  end_lease();
  polling_loop_.request_return();
  thread_.join();
}

void PollingThread::request_lease() {
  if (lease_.load() != Lease::kNone) return;
  lease_.store(Lease::kRequested);
  poller_->wake();
}

std::size_t PollingThread::run_leased_pass() {
  Lease lease = lease_.load();
  if (lease < Lease::kUnused || !lease_.compare_exchange_strong(lease, Lease::kInPass)) return 0;
  try {
    const std::size_t work_count = run_pass().work_count;
    lease_.store(Lease::kUsed, std::memory_order_release);
    return work_count;
  } catch (const std::exception&) {
    record_failure();
    end_lease();
    return 0;
  }
}

void PollingThread::end_lease() {
  if (lease_.load() == Lease::kNone) return;
  const std::lock_guard lock(mutex_);
  lease_.store(Lease::kNone);
  lease_end_.notify_one();
}

link::PassResult PollingThread::run_pass() {
  poller_->poll_network();
  const MonotonicTime now = MonotonicTime::clock::now();
  return {now, pass_(now), now + max_sleep_};
}

// Each timeout takes the lease one step from kUsed towards kNone.
void PollingThread::wait_for_lease_end() {
  if (lease_.load() != Lease::kRequested) return;
  polling_loop_.get_idle_strategy().cancel_sleep();
  std::unique_lock lock(mutex_);
  Lease lease = Lease::kRequested;
  if (!lease_.compare_exchange_strong(lease, Lease::kUnused)) return;
  while (!lease_end_.wait_for(lock, kLeaseDuration, [this] { return lease_ < Lease::kUnused; })) {
    lease = lease_.load();
    if (lease == Lease::kInPass) continue;
    lease_.compare_exchange_strong(lease, lease == Lease::kUsed ? Lease::kUnused : Lease::kNone);
    if (lease_ < Lease::kUnused) return;
  }
}

void PollingThread::record_failure() {
  failure_ = std::current_exception();
  has_failed_.store(true);
}

}  // namespace slotlog::engine
