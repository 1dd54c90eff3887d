#include "link/xdp/xdp_device.h"

#include <fmt/format.h>

#include <algorithm>

namespace slotlog::link {
namespace {

using Direction = FramePool::Direction;

// The kernel frees the queue of a process that has exited in the background.
constexpr Duration kBusyTimeout = std::chrono::seconds(2);
constexpr Duration kBusyRetryInterval = std::chrono::milliseconds(10);
// Frames per use of the pool's locks.
constexpr std::uint32_t kReceiveBatchSize = 16;
constexpr std::uint32_t kTransmitBatchSize = 32;
// In copy mode, one system call sends at most 32 frames.
constexpr std::size_t kMaxSendCallCount = FramePool::kTransmitRingSize / 32;

bool is_busy(int error) { return error == EBUSY || error == EEXIST; }

// `attempt` returns 0 or an errno value.
template <class Attempt>
void acquire_device(const EthernetDevice& device, std::string_view operation, Attempt attempt) {
  const MonotonicTime deadline = MonotonicTime::clock::now() + kBusyTimeout;
  int error = 0;
  while (is_busy(error = attempt()) && MonotonicTime::clock::now() < deadline) {
    std::this_thread::sleep_for(kBusyRetryInterval);
  }
  if (error == 0) return;
  std::string advice;
  if (is_busy(error)) {
    advice =
        "; only one process can use XDP on a device, so give any other the transport \"network\"";
  } else if (device.mtu > kMaxDriverModeMtu) {
    advice = fmt::format("; its MTU is {}, and most drivers allow at most {} with XDP", device.mtu,
                         kMaxDriverModeMtu);
  }
  throw std::runtime_error(fmt::format("{} {} failed: {}{}", operation, device.name,
                                       std::generic_category().message(error), advice));
}

}  // namespace

XdpDevice::XdpDevice(const EthernetDevice& device) : device_(device) {
  acquire_device(device, "attaching the XDP program to",
                 [&] { return program_.attach_to_device(device); });
  acquire_device(device, "binding an AF_XDP socket to", [&] {
    return pool_.open_socket(device.name, Direction::kTransmit, senders_[0].socket);
  });
}

std::unique_ptr<XdpDevice::Receiver> XdpDevice::open_receiver(const SteeringKey& key) {
  for (std::uint32_t index = 0; index < receivers_.size(); ++index) {
    Slot& slot = receivers_[index];
    if (slot.is_used.exchange(true)) continue;
    if ((slot.socket.handle ||
         pool_.open_socket(device_.name, Direction::kReceive, slot.socket) == 0) &&
        (slot.is_mapped || (slot.is_mapped = program_.set_socket(index, slot.socket.descriptor))) &&
        program_.add_key(key, index)) {
      return std::make_unique<Receiver>(*this, key, index);
    }
    slot.is_used = false;
    break;
  }
  return nullptr;
}

// A frame that arrives later goes to the slot's next receiver, whose link cannot authenticate it.
XdpDevice::Receiver::~Receiver() {
  device_->program_.remove_key(key_);
  std::array<MutableByteSpan, kReceiveBatchSize> payloads;
  while (receive_datagrams(payloads) != 0) {
  }
  device_->receivers_[slot_].is_used = false;
}

std::size_t XdpDevice::Receiver::receive_datagrams(std::span<MutableByteSpan> payloads) {
  FramePool& pool = device_->pool_;
  if (socket_->frames.size() >= kReceiveBatchSize) pool.release_received_frames(socket_->frames);
  xsk_ring_cons& ring = socket_->receive_ring;
  std::uint32_t position = 0;
  const std::uint32_t count =
      xsk_ring_cons__peek(&ring, static_cast<std::uint32_t>(payloads.size()), &position);
  if (count == 0) return 0;
  for (MutableByteSpan& payload : payloads.first(count)) {
    const xdp_desc& frame = *xsk_ring_cons__rx_desc(&ring, position++);
    payload = get_udp_payload(pool.get_bytes(frame.addr, frame.len));
    socket_->frames.push_back(frame.addr);
  }
  xsk_ring_cons__release(&ring, count);
  return count;
}

// A thread keeps to the socket that it last found free, so that its rings stay in one cache.
bool XdpDevice::send_datagrams(const UdpFlow& flow, ByteSpan bytes, std::size_t datagram_bytes) {
  const std::optional<MacAddress> next_hop = next_hops_.find_next_hop({flow.destination_address});
  if (!next_hop) return false;
  thread_local std::size_t index = 0;
  for (std::size_t count = 0; count < senders_.size();
       ++count, index = (index + 1) % senders_.size()) {
    Slot& slot = senders_[index];
    if (slot.is_used.exchange(true, std::memory_order_acquire)) continue;
    const bool is_open = slot.socket.handle ||
                         pool_.open_socket(device_.name, Direction::kTransmit, slot.socket) == 0;
    if (is_open) {
      send_frames(slot.socket,
                  {.destination_mac = *next_hop, .source_mac = device_.mac_address, .flow = flow},
                  bytes, datagram_bytes);
    }
    slot.is_used.store(false, std::memory_order_release);
    return is_open;
  }
  return false;
}

// Datagrams that find no frame or no room are lost. Frames that the device cannot take now stay in
// the ring until the next call, which the link's retransmission makes.
void XdpDevice::send_frames(XdpSocket& socket, const UdpFrameHeader& header, ByteSpan bytes,
                            std::size_t datagram_bytes) {
  xsk_ring_prod& ring = socket.transmit_ring;
  std::uint32_t frame_count = 0;
  for (std::uint32_t position = 0; !bytes.empty(); ++frame_count) {
    if (socket.frames.empty()) pool_.take_transmit_frames(kTransmitBatchSize, socket.frames);
    if (socket.frames.empty() || xsk_ring_prod__reserve(&ring, 1, &position) == 0) break;
    const std::uint64_t address = socket.frames.back();
    socket.frames.pop_back();
    const ByteSpan payload = bytes.first(std::min(bytes.size(), datagram_bytes));
    bytes = bytes.subspan(payload.size());
    const std::size_t size =
        write_udp_frame(header, payload, pool_.get_bytes(address, FramePool::kFrameBytes));
    *xsk_ring_prod__tx_desc(&ring, position) = {address, static_cast<std::uint32_t>(size), 0};
  }
  xsk_ring_prod__submit(&ring, frame_count);
  for (std::size_t count = 0; count <= kMaxSendCallCount; ++count) {
    // EBUSY means that the device dropped one frame.
    if (::send(socket.descriptor, nullptr, 0, MSG_DONTWAIT) >= 0 ||
        (errno != EAGAIN && errno != EBUSY))
      break;
  }
}

}  // namespace slotlog::link
