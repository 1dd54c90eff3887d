#pragma once

#include <atomic>
#include <boost/lockfree/spsc_queue.hpp>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <thread>

#include "base/bytes.h"
#include "link/poller.h"

namespace slotlog::link {

// Sends a prefix of the bytes without blocking and returns its size; 0 if the socket is full.
using SendFunction = std::function<std::size_t(ByteSpan)>;

// Makes the send system calls of one socket, each of which would occupy a polling thread for 6 to
// 9 us. Whatever is queued during one call goes out in the next. It is active, and spins, from a
// request until the queue stays empty or another thread needs its core.
class SenderThread {
 public:
  static constexpr std::size_t kMaxSendBytes = std::size_t{64} << 10;

  // It declines to become active while `max_active_count` others of this process are.
  SenderThread(int socket, SendFunction send_bytes, std::size_t max_active_count);
  SenderThread(const SenderThread&) = delete;
  SenderThread& operator=(const SenderThread&) = delete;
  // First sends as much of the queue as the socket accepts.
  ~SenderThread();

  void request_activation();
  [[nodiscard]] bool is_active() const { return is_active_.load(std::memory_order_relaxed); }

  // Returns how many bytes fitted the queue. They are sent even if the thread is not active.
  [[nodiscard]] std::size_t enqueue_bytes(ByteSpan bytes);
  // Includes the bytes of a system call in progress.
  [[nodiscard]] std::size_t get_queued_size() const {
    return enqueued_size_ - sent_size_.load(std::memory_order_acquire);
  }

 private:
  void run_loop();
  [[nodiscard]] bool serve_busy_period();
  bool send_queued_bytes();

  int socket_;
  SendFunction send_bytes_;
  std::size_t max_active_count_;
  ByteVector send_buffer_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_requested_ = false;
  std::atomic<bool> is_active_ = false;
  bool has_abandoned_queue_ = false;
  Poller poller_;
  boost::lockfree::spsc_queue<std::byte> queue_;
  alignas(64) std::uint64_t enqueued_size_ = 0;
  alignas(64) std::atomic<std::uint64_t> sent_size_ = 0;
  std::thread thread_;
};

}  // namespace slotlog::link
