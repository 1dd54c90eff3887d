#pragma once

#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>

namespace slotlog::link {

// Starts a named thread that receives no signals, and does not inherit the caller's cores or
// policy.
[[nodiscard]] std::thread start_background_thread(const char* name, std::function<void()> body);

// Gives the calling thread a descriptor table that has only these two, which may be equal.
bool isolate_descriptors(unsigned first, unsigned second);

// Returns this process's instance of a service. A forked child gets its own. At process exit its
// stop_thread() is called, if it has one, but it is never destroyed, so links may still be closed.
template <typename Service>
Service& get_process_service() {
  struct Instance {
    pid_t process = ::getpid();
    std::once_flag creation;
    std::atomic<Service*> service = nullptr;
  };
  // Not guarded by a mutex, which a forked child could inherit in the locked state.
  static constinit std::atomic<Instance*> current = nullptr;
  Instance* instance = current.load();
  while (instance == nullptr || instance->process != ::getpid()) {
    auto created = std::make_unique<Instance>();
    if (current.compare_exchange_strong(instance, created.get())) instance = created.release();
  }
  std::call_once(instance->creation, [instance] {
    instance->service = new Service();
    if constexpr (requires(Service service) { service.stop_thread(); }) {
      // Another library of the process may have initialized OpenSSL with its exit handler, which
      // frees what a handshake uses. This handler is younger, so it runs first. A child inherits
      // it.
      std::atexit([] {
        const Instance& exiting = *current.load();
        if (exiting.process == ::getpid() && exiting.service) exiting.service.load()->stop_thread();
      });
    }
  });
  return *instance->service;
}

// Does nothing if `thread` has been joined, or if it is the one that called exit().
void join_at_exit(std::thread& thread);

}  // namespace slotlog::link
