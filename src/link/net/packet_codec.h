#pragma once

#include <boost/endian/arithmetic.hpp>
#include <optional>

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

enum class PacketKind : std::uint8_t {
  kData,        // Without slots, a plain acknowledgment.
  kGapReport,   // The same, and slots beyond `acknowledged_position` have arrived.
  kProbe,       // Padded to the largest size. `position` is a token.
  kProbeReply,  // `position` is the probe's token.
};

struct PacketHeader {
  PacketKind kind;
  // Every slot of the opposite direction before this position has arrived.
  boost::endian::little_uint64_t acknowledged_position;
  boost::endian::little_uint64_t position;
  // How many unacknowledged slots the packet's sender accepts.
  boost::endian::little_uint16_t window_slots = 0;
};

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

// The kernel's limit on the datagrams of one segmented send or receive.
inline constexpr std::size_t kMaxPacketsPerCall = 64;

// Seals or opens the packets of one direction of one connection.
class PacketCodec {
 public:
  // The first packet has the number after `last_number`.
  explicit PacketCodec(const crypto::Digest& secret, std::uint64_t last_number = 0);

  // `output` must have room. Returns the packet's size, or 0 on failure.
  [[nodiscard]] std::size_t encode_packet(const Packet& packet, MutableByteSpan output);

  // Decrypts in place the packet at the front of `bytes`, and removes it from `bytes`. Refuses a
  // forged one, and one that is not newer than every packet accepted so far, so a replay too.
  [[nodiscard]] std::optional<Packet> decode_packet(MutableByteSpan& bytes);

 private:
  RotatingCipher cipher_;
  std::uint64_t last_number_;
};

}  // namespace slotlog::link
