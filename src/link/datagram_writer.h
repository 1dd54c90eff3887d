#pragma once

#include <optional>

#include "link/sender_thread.h"

namespace slotlog::link {

// Sends packets on a UDP socket, in order: from the caller while the link is quiet, and through a
// sender thread, which merges them into fewer datagrams, while it is busy. Waking a thread for a
// single send would cost more than the send.
class DatagramWriter {
 public:
  static constexpr std::size_t kMaxDatagramBytes = std::size_t{16} << 10;

  // With `max_sender_threads` of 0 no thread is created.
  DatagramWriter(int socket, std::size_t max_datagram_bytes, std::size_t max_sender_threads);

  [[nodiscard]] bool has_capacity() const;
  // Requires capacity. A packet that the kernel refuses is lost.
  void write_packet(ByteSpan packet);

 private:
  void count_direct_send();
  // Runs on either thread.
  void send_datagrams(ByteSpan packets) const;

  int socket_;
  std::size_t max_datagram_bytes_;
  MonotonicTime rate_window_end_;
  std::size_t direct_send_count_ = 0;
  std::optional<SenderThread> thread_;
};

}  // namespace slotlog::link
