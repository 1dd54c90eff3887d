#pragma once

#include <xdp/xsk.h>

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace slotlog::link {

// An AF_XDP socket with a receive ring or a transmit ring. One thread uses it at a time.
struct XdpSocket {
  std::unique_ptr<xsk_socket, void (*)(xsk_socket*)> handle{nullptr, xsk_socket__delete};
  int descriptor = -1;
  xsk_ring_cons receive_ring{};
  xsk_ring_prod transmit_ring{};
  // The addresses of the frames that it has received, or that it can send.
  std::vector<std::uint64_t> frames;
};

// The UMEM that all of a process's sockets on queue 0 of a device share, with its fill ring and its
// completion ring. Thread-safe.
class FramePool {
 public:
  static constexpr std::size_t kFrameBytes = XSK_UMEM__DEFAULT_FRAME_SIZE;
  static constexpr std::size_t kMaxReceivedFrameBytes = kFrameBytes - XDP_PACKET_HEADROOM;
  // A socket that is flooded or not read holds at most a quarter of the frames.
  static constexpr std::uint32_t kReceiveRingSize = 2048;
  static constexpr std::uint32_t kReceiveFrameCount = 4 * kReceiveRingSize;
  static constexpr std::uint32_t kTransmitRingSize = 128;
  static constexpr std::uint32_t kTransmitFrameCount = 4096;
  static constexpr std::size_t kLockedBytes =
      (kReceiveFrameCount + kTransmitFrameCount) * kFrameBytes;

  enum class Direction : std::uint8_t { kReceive, kTransmit };

  // Throws std::runtime_error.
  FramePool();

  // Returns 0 or an errno value. `socket` must not move, nor outlive the pool.
  [[nodiscard]] int open_socket(const std::string& device_name, Direction direction,
                                XdpSocket& socket);

  [[nodiscard]] MutableByteSpan get_bytes(std::uint64_t address, std::size_t size) const {
    return {memory_.get() + address, size};
  }
  // Hands them back to the kernel, and clears `frames`.
  void release_received_frames(std::vector<std::uint64_t>& frames);
  // Appends up to `count`; fewer while the device has not finished sending the others.
  void take_transmit_frames(std::uint32_t count, std::vector<std::uint64_t>& frames);

 private:
  std::unique_ptr<std::byte, void (*)(std::byte*)> memory_;
  // libxdp's objects are not thread-safe.
  std::mutex socket_mutex_;
  std::mutex fill_mutex_;
  xsk_ring_prod fill_ring_{};
  std::mutex completion_mutex_;
  xsk_ring_cons completion_ring_{};
  std::uint64_t next_unused_frame_ = kReceiveFrameCount;
  std::unique_ptr<xsk_umem, int (*)(xsk_umem*)> umem_{nullptr, xsk_umem__delete};
};

}  // namespace slotlog::link
