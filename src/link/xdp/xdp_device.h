#pragma once

#include "base/units.h"
#include "link/xdp/frame_pool.h"
#include "link/xdp/next_hop_table.h"
#include "link/xdp/steering_program.h"

namespace slotlog::link {

// This process's AF_XDP sockets on one device. Closing one waits for an RCU grace period, so they
// are opened at their first use and then reused. Thread-safe.
class XdpDevice {
 public:
  static constexpr std::size_t kMaxDatagramBytes =
      FramePool::kMaxReceivedFrameBytes - sizeof(UdpFrameHeader);

  // Gets the datagrams of one key, until it is destroyed. One thread uses it at a time.
  class Receiver {
   public:
    Receiver(XdpDevice& device, const SteeringKey& key, std::uint32_t slot)
        : device_(&device), socket_(&device.receivers_[slot].socket), key_(key), slot_(slot) {}
    Receiver(const Receiver&) = delete;
    Receiver& operator=(const Receiver&) = delete;
    ~Receiver();

    [[nodiscard]] int get_descriptor() const { return socket_->descriptor; }
    // Makes no system call. Fills a prefix of `payloads`, which is valid until the next call.
    [[nodiscard]] std::size_t receive_datagrams(std::span<MutableByteSpan> payloads);

   private:
    XdpDevice* device_;
    XdpSocket* socket_;
    SteeringKey key_;
    std::uint32_t slot_;
  };

  // Attaches the XDP program. Throws std::runtime_error with what the host lacks.
  explicit XdpDevice(const EthernetDevice& device);

  // Null if all sockets are in use. The result must not outlive this object.
  [[nodiscard]] std::unique_ptr<Receiver> open_receiver(const SteeringKey& key);
  // As PacketSocket::send_datagrams(). Returns false, and sends nothing, if the destination's next
  // hop is unknown or all sockets are in use.
  [[nodiscard]] bool send_datagrams(const UdpFlow& flow, ByteSpan bytes,
                                    std::size_t datagram_bytes);

 private:
  static constexpr std::size_t kMaxSenderCount = 16;

  struct alignas(kCacheLineSize) Slot {
    std::atomic<bool> is_used = false;
    XdpSocket socket;
    // Whether the program has the socket of this receiver.
    bool is_mapped = false;
  };

  void send_frames(XdpSocket& socket, const UdpFrameHeader& header, ByteSpan bytes,
                   std::size_t datagram_bytes);

  EthernetDevice device_;
  SteeringProgram program_{FramePool::kMaxReceivedFrameBytes};
  FramePool pool_;
  NextHopTable next_hops_{device_};
  std::array<Slot, SteeringProgram::kMaxSocketCount> receivers_;
  std::array<Slot, kMaxSenderCount> senders_;
};

}  // namespace slotlog::link
