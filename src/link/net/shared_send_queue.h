#pragma once

#include <array>
#include <atomic>

#include "base/time.h"
#include "link/net/datagram_writer.h"

namespace slotlog::link {

// Requests that any active SenderThread of the process serves while it has none of its own. A lane
// so passes on the responses to single firms, which cost it a system call each. The queue activates
// no thread. All methods are thread-safe.
class SharedSendQueue {
 public:
  static constexpr std::size_t kCapacity = 16;

  // As SenderThread::delegate_request(). Also returns false if the queue is full.
  [[nodiscard]] bool delegate_request(DatagramWriter& writer, MonotonicTime now);
  // After this call, no thread uses `writer`.
  void remove_writer(const DatagramWriter& writer);

  // For a thread that keeps calling serve_request() until `lease_end`. `next_index` is its own.
  // Returns false if the queue is empty.
  bool serve_request(MonotonicTime lease_end, std::size_t& next_index);

 private:
  // Set in an entry while a thread serves it.
  static constexpr std::uintptr_t kServedBit = 1;

  // The address of a DatagramWriter, or 0.
  alignas(ring::kLineSize) std::array<std::atomic<std::uintptr_t>, kCapacity> entries_{};
  alignas(ring::kLineSize) std::atomic<MonotonicTime> lease_end_{};
};

}  // namespace slotlog::link
