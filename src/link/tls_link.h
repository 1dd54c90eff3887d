#pragma once

#include <array>
#include <boost/endian/arithmetic.hpp>

#include "link/link.h"
#include "link/tls_stream.h"
#include "ring/ring_mirror.h"

namespace slotlog::link {

// Mirrors the sender's ring into the receiver's ring through TLS, as a sequence of segments. The
// outbound ring doubles as the send queue: if the socket falls a ring behind, the oldest slots are
// skipped, and the receiver's reader reports the overrun as it would on shared memory.
class TlsLink final : public Link {
 public:
  TlsLink(Connection::Handle connection, const LinkParameters& parameters, TlsStream stream);

  void flush_raw_slots(ring::Position position, std::size_t slot_count) override;

 private:
  struct SegmentHeader {
    boost::endian::little_uint64_t position;
    boost::endian::little_uint32_t slot_count;
  };
  static constexpr std::size_t kMaxSegmentSlots =
      (TlsStream::kMaxWriteBytes - sizeof(SegmentHeader)) / ring::kLineSize;
  struct Segment {
    SegmentHeader header;
    std::array<std::byte, kMaxSegmentSlots * ring::kLineSize> slots;
  };

  void transmit_output() override;
  void resume_input() override;
  void handle_socket_event(std::uint32_t epoll_events) override;
  [[nodiscard]] bool needs_socket_polling() const override { return true; }

  // Returns the number of slots encrypted, a prefix of `slots`.
  std::size_t encrypt_segment(ring::Position position, ByteSpan slots);
  void store_buffered_input();
  [[nodiscard]] TlsStream::Status read_segment();
  [[nodiscard]] bool would_overrun_reader() const;

  TlsStream stream_;
  std::size_t outbound_slot_count_;
  ring::Position next_send_position_ = 0;

  ring::RingMirror mirror_;
  std::size_t inbound_slot_count_;
  std::size_t header_size_ = 0;
  std::size_t slots_size_ = 0;
  Segment input_{};
};

}  // namespace slotlog::link
