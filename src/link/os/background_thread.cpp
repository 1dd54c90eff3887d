#include "link/os/background_thread.h"

#include <pthread.h>

#include <algorithm>
#include <csignal>
#include <future>
#include <utility>

#include "base/core_pinning.h"

namespace slotlog::link {
namespace {

// A new thread inherits the signal mask of its creator.
class ScopedSignalBlock {
 public:
  ScopedSignalBlock() {
    sigset_t all_signals;
    ::sigfillset(&all_signals);
    ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask_);
  }
  ScopedSignalBlock(const ScopedSignalBlock&) = delete;
  ScopedSignalBlock& operator=(const ScopedSignalBlock&) = delete;
  ~ScopedSignalBlock() { ::pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }

 private:
  sigset_t previous_mask_{};
};

}  // namespace

std::thread start_background_thread(const char* name, std::function<void()> body) {
  const ScopedSignalBlock signal_block;
  std::promise<void> setup;
  std::thread thread([body = std::move(body), is_set_up = setup.get_future()] {
    is_set_up.wait();
    body();
  });
  reset_scheduling(thread);
  ::pthread_setname_np(thread.native_handle(), name);
  setup.set_value();
  return thread;
}

bool isolate_descriptors(unsigned first, unsigned second) {
  const auto [low, high] = std::minmax(first, second);
  if (::close_range(high + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0) return false;
  if (low > 0) ::close_range(0, low - 1, 0);
  if (high > low + 1) ::close_range(low + 1, high - 1, 0);
  return true;
}

void join_at_exit(std::thread& thread) {
  if (thread.joinable() && thread.get_id() != std::this_thread::get_id()) thread.join();
}

}  // namespace slotlog::link
