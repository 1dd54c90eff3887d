#include "link/sender_thread.h"

#include <poll.h>

#include <utility>

#include "link/background_thread.h"
#include "link/idle_strategy.h"

namespace slotlog::link {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kQueueBytes = std::size_t{256} << 10;
// The thread becomes inactive after this long without output.
constexpr Duration kQuietPeriod = 2ms;
// How long it stays inactive after it found that other threads need its core.
constexpr Duration kContentionBackoff = 100ms;
// How often a wait for a full socket checks for a stop request.
constexpr int kFullSocketPollMs = 1;

std::atomic<std::size_t> active_sender_count = 0;

}  // namespace

SenderThread::SenderThread(int socket, SendFunction send_bytes, std::size_t max_active_count)
    : socket_(socket),
      send_bytes_(std::move(send_bytes)),
      max_active_count_(max_active_count),
      send_buffer_(kMaxSendBytes),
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

std::size_t SenderThread::enqueue_bytes(ByteSpan bytes) {
  const std::size_t size = queue_.push(bytes.data(), bytes.size());
  enqueued_size_ += size;
  poller_.wake();
  return size;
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
  while (send_queued_bytes()) {
  }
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

// Returns false if there is nothing more to send.
bool SenderThread::send_queued_bytes() {
  const std::size_t size = queue_.pop(send_buffer_.data(), send_buffer_.size());
  if (size == 0 || has_abandoned_queue_) return false;
  for (ByteSpan rest = ByteSpan(send_buffer_).first(size); !rest.empty();) {
    const std::size_t sent_size = send_bytes_(rest);
    rest = rest.subspan(sent_size);
    if (sent_size > 0) continue;
    has_abandoned_queue_ = is_stopping_;
    if (has_abandoned_queue_) return false;
    pollfd request{.fd = socket_, .events = POLLOUT};
    ::poll(&request, 1, kFullSocketPollMs);
  }
  sent_size_.fetch_add(size, std::memory_order_release);
  return true;
}

}  // namespace slotlog::link
