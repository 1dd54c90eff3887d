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

// Sends without blocking.
using SendFunction = std::function<void(ByteSpan)>;

// Makes the send system calls of one socket, each of which would occupy a polling thread for 6
// us. Whatever is queued during one call goes out in the next. It is active, and spins, from a
// request until the queue stays empty or another thread needs its core.
class SenderThread {
 public:
  static constexpr std::size_t kQueueBytes = std::size_t{64} << 10;

  // It declines to become active while `max_active_count` others of this process are.
  SenderThread(SendFunction send_bytes, std::size_t max_active_count);
  SenderThread(const SenderThread&) = delete;
  SenderThread& operator=(const SenderThread&) = delete;
  // First sends what is queued.
  ~SenderThread();

  void request_activation();
  [[nodiscard]] bool is_active() const { return is_active_.load(std::memory_order_relaxed); }

  // `bytes` must fit the queue. They are sent in one piece, even if the thread is not active.
  void enqueue_bytes(ByteSpan bytes);
  // Includes the bytes of a system call in progress.
  [[nodiscard]] std::size_t get_queued_size() const {
    return enqueued_size_ - sent_size_.load(std::memory_order_acquire);
  }

 private:
  void run_loop();
  [[nodiscard]] bool serve_busy_period();
  bool send_queued_bytes();

  SendFunction send_bytes_;
  std::size_t max_active_count_;
  ByteVector send_buffer_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_requested_ = false;
  std::atomic<bool> is_active_ = false;
  Poller poller_;
  boost::lockfree::spsc_queue<std::byte> queue_;
  alignas(64) std::uint64_t enqueued_size_ = 0;
  alignas(64) std::atomic<std::uint64_t> sent_size_ = 0;
  std::thread thread_;
};

}  // namespace slotlog::link
