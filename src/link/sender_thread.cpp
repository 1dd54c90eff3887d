#include "link/sender_thread.h"

#include <utility>

#include "link/background_thread.h"
#include "link/idle_strategy.h"

namespace slotlog::link {
namespace {

using namespace std::chrono_literals;

// The thread becomes inactive after this long without output.
constexpr Duration kQuietPeriod = 2ms;
// How long it stays inactive after it found that other threads need its core.
constexpr Duration kContentionBackoff = 100ms;

std::atomic<std::size_t> active_sender_count = 0;

}  // namespace

SenderThread::SenderThread(SendFunction send_bytes, std::size_t max_active_count)
    : send_bytes_(std::move(send_bytes)),
      max_active_count_(max_active_count),
      send_buffer_(kQueueBytes),
      queue_(kQueueBytes),
      thread_(start_background_thread("link-sender", [this] { run_loop(); })) {}

SenderThread::~SenderThread() {
  is_stopping_ = true;
  poller_.wake();
  thread_.join();
}

void SenderThread::request_activation() {
  is_requested_ = true;
  poller_.wake();
}

void SenderThread::enqueue_bytes(ByteSpan bytes) {
  enqueued_size_ += queue_.push(bytes.data(), bytes.size());
  poller_.wake();
}

void SenderThread::run_loop() {
  IdleStrategy idle(poller_, {.mode = IdleMode::kSleep});
  MonotonicTime earliest_activation;
  while (!is_stopping_) {
    if (is_requested_.exchange(false) && MonotonicTime::clock::now() >= earliest_activation) {
      idle.finish_pass(1);
      const bool had_own_core = serve_busy_period();
      if (!had_own_core) earliest_activation = MonotonicTime::clock::now() + kContentionBackoff;
    }
    idle.finish_pass(send_queued_bytes() ? 1 : 0);
  }
  send_queued_bytes();
}

// Returns false if it ended because another thread needs the core.
bool SenderThread::serve_busy_period() {
  Spinner spinner(kQuietPeriod, kQuietPeriod);
  spinner.note_work();
  is_active_ = ++active_sender_count <= max_active_count_;
  while (is_active_ && !is_stopping_) {
    if (send_queued_bytes()) {
      spinner.note_work();
    } else if (!spinner.spin_once()) {
      is_active_ = false;
    }
  }
  --active_sender_count;
  return !spinner.is_core_contended();
}

// Returns false if the queue was empty.
bool SenderThread::send_queued_bytes() {
  const std::size_t size = queue_.pop(send_buffer_.data(), send_buffer_.size());
  if (size == 0) return false;
  send_bytes_(ByteSpan(send_buffer_).first(size));
  sent_size_.fetch_add(size, std::memory_order_release);
  return true;
}

}  // namespace slotlog::link
