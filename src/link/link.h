#pragma once

#include <atomic>
#include <cstddef>
#include <optional>

#include "base/bytes.h"
#include "link/identity.h"
#include "link/ring_sizes.h"

namespace slotlog::ring {
class RingReader;
class RingWriter;
struct RefusalCounters;
}  // namespace slotlog::ring

namespace slotlog::link {

// An authenticated connection: one ring in each direction. Records arrive whole and in order, but
// some are lost if the reader falls a ring behind. No method blocks or throws.
//
// One thread uses a link at a time. Listener and Connector hand it over as a std::unique_ptr, and
// destroying it closes the connection.
class Link {
 public:
  virtual ~Link();

  // Writes one record. Returns false, and writes nothing, only if it is empty or longer than
  // get_max_send_bytes(). Sending on a closed link is harmless.
  bool send(ByteSpan record);

  // Must follow the last send() of a polling pass: transmits, and wakes a sleeping reader. Free if
  // nothing was sent. With several links, send on all of them first and then flush them all.
  void flush();

  // An inline check for an idle ring. If false, receive() would return nothing.
  [[nodiscard]] bool has_input() const;
  // Starts loading the cache line that has_input() reads.
  void prefetch_input() const;

  // Copies the next valid record into `scratch` and returns that prefix of it. Refused records are
  // counted and skipped. A record longer than `scratch` is refused as malformed.
  [[nodiscard]] std::optional<ByteSpan> receive(MutableByteSpan scratch);

  // Whether the peer has disconnected. One atomic load. Records that arrived remain readable.
  [[nodiscard]] bool is_closed() const;

  [[nodiscard]] const PeerIdentity& get_peer() const;
  [[nodiscard]] const ChannelBinding& get_channel_binding() const;
  [[nodiscard]] std::size_t get_max_send_bytes() const;
  // How many bytes of ring one record consumes, and the outbound ring's size. A sender that keeps
  // the sum for its unconfirmed records below that size loses none.
  [[nodiscard]] std::size_t get_record_footprint(std::size_t record_bytes) const;
  [[nodiscard]] std::size_t get_send_ring_bytes() const;
  // A change in the overrun count means that records were lost.
  [[nodiscard]] const ring::RefusalCounters& get_refusal_counters() const;

  // For fault injection: the outbound ring's writer, and a way to transmit what it wrote.
  [[nodiscard]] ring::RingWriter& get_ring_writer();
};

}  // namespace slotlog::link
