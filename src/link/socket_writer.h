#pragma once

#include <optional>

#include "link/sender_thread.h"

namespace slotlog::link {

// Sends on a socket, in order: from the caller while the link is quiet, and through a sender thread
// while it is busy. Waking a thread for a single send would cost more than the send.
class SocketWriter {
 public:
  // With `max_sender_threads` of 0 no thread is created.
  SocketWriter(int socket, SendFunction send_bytes, std::size_t max_sender_threads);

  // Returns the number of bytes taken, which is less if the socket or the queue is full.
  [[nodiscard]] std::size_t write_bytes(ByteSpan bytes);
  [[nodiscard]] std::size_t get_queued_size() const {
    return thread_ ? thread_->get_queued_size() : 0;
  }

 private:
  void count_direct_send();

  SendFunction send_bytes_;
  MonotonicTime rate_window_end_;
  std::size_t direct_send_count_ = 0;
  std::optional<SenderThread> thread_;
};

}  // namespace slotlog::link
