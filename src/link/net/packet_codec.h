#pragma once

#include <boost/endian/arithmetic.hpp>
#include <optional>

#include "base/time.h"
#include "crypto/digest.h"
#include "link/net/rotating_cipher.h"
#include "link/net/route.h"

// A packet is a prefix and a header, both clear but authenticated, then encrypted slots, then the
// tag and any padding. A datagram holds whole packets, and receive offload may concatenate
// datagrams. The handshake's version covers this format.
namespace slotlog::link {

struct PacketPrefix {
  boost::endian::little_uint32_t route;
  boost::endian::little_uint16_t size;  // Of the whole packet.
  boost::endian::little_uint64_t number;
  std::uint8_t padding_bytes;
};

struct PacketHeader {
  // The receiver must answer at once.
  static constexpr std::uint8_t kRequestsReply = 1;
  // The packet is such an answer, so its echo measures the round trip.
  static constexpr std::uint8_t kIsReply = 2;
  // The slots are padding, which gives the packet the largest size.
  static constexpr std::uint8_t kTestsPath = 4;

  std::uint8_t flags = 0;
  // Of the first slot. Without slots, the end of those that have been sent.
  boost::endian::little_uint64_t position = 0;
  // The sender has overwritten the slots before it, and will not repeat them.
  boost::endian::little_uint64_t oldest_position = 0;
  boost::endian::little_uint64_t send_time = 0;

  // The rest describes the opposite direction. Every slot before this position has arrived.
  boost::endian::little_uint64_t acknowledged_position = 0;
  // How many of the slots after it may be sent, and how many were sent but have not arrived.
  boost::endian::little_uint16_t window_slots = 0;
  boost::endian::little_uint16_t missing_slots = 0;
  // The latest `send_time` received, or 0.
  boost::endian::little_uint64_t echoed_time = 0;
};

constexpr std::uint64_t encode_time(MonotonicTime time) { return time.time_since_epoch().count(); }
constexpr MonotonicTime decode_time(std::uint64_t value) {
  return MonotonicTime(Duration(value & INT64_MAX));
}

struct Packet {
  PacketHeader header;
  ByteSpan slots;
  Route route = kDialerRoute;
  std::uint8_t padding_bytes = 0;
};

struct PacketExtent {
  Route route;
  std::size_t size = 0;
};

// Reads the prefix of the packet at the front of `bytes`, without authenticating it. Returns
// nothing unless `bytes` holds a packet of that size.
[[nodiscard]] std::optional<PacketExtent> peek_packet(ByteSpan bytes);

inline constexpr std::size_t kPacketOverheadBytes =
    sizeof(PacketPrefix) + sizeof(PacketHeader) + AesGcm::kTagBytes;

// Seals or opens the packets of one direction of one connection.
class PacketCodec {
 public:
  // The first packet has the number after `last_number`.
  explicit PacketCodec(const crypto::Digest& secret, std::uint64_t last_number = 0);

  // `output` must have room. Returns the packet's size, or 0 on failure.
  [[nodiscard]] std::size_t encode_packet(const Packet& packet, MutableByteSpan output);

  // Decrypts in place the packet at the front of `bytes`, and removes it from `bytes`. Refuses a
  // forged one, a replay, and one that 64 or more later numbers have overtaken.
  [[nodiscard]] std::optional<Packet> decode_packet(MutableByteSpan& bytes);

 private:
  RotatingCipher cipher_;
  std::uint64_t last_number_;
  // Bit N is set once `last_number_` - N has been accepted.
  std::uint64_t accepted_mask_ = UINT64_MAX;
};

}  // namespace slotlog::link
