#pragma once

#include <boost/endian/arithmetic.hpp>
#include <optional>

#include "link/datagram_cipher.h"

// A datagram holds one or more packets, and then optional zero padding. A packet is a clear prefix,
// then an encrypted header and slots, then the tag. The handshake's version covers this format.
namespace slotlog::link {

struct PacketPrefix {
  boost::endian::little_uint16_t size;  // Of the whole packet.
  boost::endian::little_uint64_t number;
};

enum class PacketKind : std::uint8_t {
  kData,  // Without slots, a plain acknowledgment.
  kGapReport,
  kProbe,
  kProbeReply,
};

struct PacketHeader {
  PacketKind kind;
  // Every slot of the opposite direction before this position has arrived.
  boost::endian::little_uint64_t acknowledged_position;
  boost::endian::little_uint64_t position;
};

struct Packet {
  PacketHeader header;
  ByteSpan slots;
};

inline constexpr std::size_t kPacketOverheadBytes =
    sizeof(PacketPrefix) + sizeof(PacketHeader) + DatagramCipher::kTagBytes;

// Bounds the decryption work that one datagram can cause.
inline constexpr std::size_t kMaxPacketsPerDatagram = 16;

// Returns the size of the packet at the front of `bytes`, or 0 if there is no whole packet.
[[nodiscard]] std::size_t get_packet_size(ByteSpan bytes);

// Seals outgoing packets and opens incoming ones.
class PacketCodec {
 public:
  PacketCodec(const crypto::Digest& send_secret, const crypto::Digest& receive_secret)
      : send_cipher_(send_secret), receive_cipher_(receive_secret) {}

  // `output` must have room. Returns the prefix of it that holds the packet; empty on failure.
  [[nodiscard]] ByteSpan encode_packet(const Packet& packet, MutableByteSpan output);

  // Decrypts in place one packet of the size that get_packet_size() returned. Refuses a forged one,
  // and one that is not newer than every packet accepted so far, which makes a replay harmless.
  [[nodiscard]] std::optional<Packet> decode_packet(MutableByteSpan bytes);

 private:
  DatagramCipher send_cipher_;
  DatagramCipher receive_cipher_;
  std::uint64_t last_sent_number_ = 0;
  std::uint64_t last_received_number_ = 0;
};

}  // namespace slotlog::link
