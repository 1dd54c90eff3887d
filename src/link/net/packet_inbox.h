#pragma once

#include <array>
#include <functional>
#include <memory>

#include "link/net/packet_dispatcher.h"
#include "ring/ring_reader.h"
#include "ring/ring_writer.h"

namespace slotlog::link {

// The queue in which one polling thread gets its links' packets, still sealed, from the threads
// whose sockets received them in a bundle. An overrun loses packets, as a full socket does.
class PacketInbox {
 public:
  // Returns null if the process has 255 inboxes. Any thread may call `wake_reader`, but none after
  // the destructor.
  [[nodiscard]] static std::unique_ptr<PacketInbox> create_inbox(std::function<void()> wake_reader);
  // For any thread. Returns false if `inbox_id` names no inbox.
  static bool forward_packet(std::uint8_t inbox_id, ByteSpan packet);

  explicit PacketInbox(std::function<void()> wake_reader);
  PacketInbox(const PacketInbox&) = delete;
  PacketInbox& operator=(const PacketInbox&) = delete;
  ~PacketInbox();

  [[nodiscard]] PacketDispatcher& get_dispatcher() { return dispatcher_; }
  [[nodiscard]] BundleOffer make_offer(std::uint16_t receiver_index) const;

  [[nodiscard]] bool has_input() const { return reader_.has_data(); }
  // Dispatches a bounded number of packets.
  void receive_packets(MonotonicTime now);

 private:
  // The datagram windows of two peers, with room for small packets' overhead.
  static constexpr std::size_t kRingBytes = std::size_t{2} << 20;
  struct alignas(ring::kLineSize) Memory : std::array<std::byte, kRingBytes> {};

  [[nodiscard]] static ring::Geometry make_geometry();

  std::unique_ptr<Memory> memory_ = std::make_unique<Memory>();
  ring::RefusalCounters counters_;
  ring::RingReader reader_;
  ring::ReadBuffer buffer_;
  PacketDispatcher dispatcher_;
  std::uint8_t id_ = 0;

  // For the forwarding threads, under the lock of this inbox's entry in the process's table.
  alignas(ring::kLineSize) ring::RingWriter writer_;
  std::function<void()> wake_reader_;
};

}  // namespace slotlog::link
