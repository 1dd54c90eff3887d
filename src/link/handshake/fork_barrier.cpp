#include "link/handshake/fork_barrier.h"

#include <pthread.h>

#include <atomic>
#include <future>
#include <mutex>
//
#include <boost/asio/post.hpp>

namespace slotlog::link {
namespace {

constexpr Duration kStopCheckInterval = std::chrono::milliseconds(10);

constinit std::atomic<boost::asio::io_context*> paused_context = nullptr;
constinit std::atomic<bool> has_fork_handlers = false;
// Held from before a fork until after it.
constinit std::mutex fork_mutex;
// Set while a handler waits for the end of the fork.
constinit std::promise<void>* fork_completion = nullptr;

void pause_context() {
  fork_mutex.lock();
  boost::asio::io_context* context = paused_context.load();
  if (context == nullptr) return;
  fork_completion = new std::promise<void>();
  std::promise<void> pause;
  const std::future<void> has_paused = pause.get_future();
  boost::asio::post(
      *context, [pause = std::move(pause), has_forked = fork_completion->get_future()]() mutable {
        pause.set_value();
        has_forked.wait();
      });
  // The context stops when the process exits.
  while (has_paused.wait_for(kStopCheckInterval) != std::future_status::ready) {
    if (context->stopped()) return;
  }
}

void resume_context() {
  if (const std::unique_ptr<std::promise<void>> completion{
          std::exchange(fork_completion, nullptr)}) {
    completion->set_value();
  }
  fork_mutex.unlock();
}

// The child has no thread for its parent's context.
void forget_context() {
  paused_context = nullptr;
  resume_context();
}

}  // namespace

void pause_context_at_fork(boost::asio::io_context& context) {
  paused_context = &context;
  if (!has_fork_handlers.exchange(true))
    ::pthread_atfork(pause_context, resume_context, forget_context);
}

}  // namespace slotlog::link
