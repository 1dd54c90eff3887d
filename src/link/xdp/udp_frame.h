#pragma once

#include <boost/endian/arithmetic.hpp>

#include "base/bytes.h"
#include "link/xdp/device.h"

namespace slotlog::link {

// The addresses and ports of a datagram in network byte order, as they follow each other in a
// frame.
struct [[gnu::packed]] UdpFlow {
  std::uint32_t source_address = 0;
  std::uint32_t destination_address = 0;
  std::uint16_t source_port = 0;
  std::uint16_t destination_port = 0;
};

[[nodiscard]] inline UdpFlow make_flow(const sockaddr_in& source, const sockaddr_in& destination) {
  return {source.sin_addr.s_addr, destination.sin_addr.s_addr, source.sin_port,
          destination.sin_port};
}

// Ethernet, IPv4 without options, and UDP.
struct UdpFrameHeader {
  static constexpr std::uint16_t kIpv4Type = 0x0800;
  static constexpr std::uint8_t kIpv4WithoutOptions = 0x45;
  static constexpr std::uint16_t kDontFragment = 0x4000;
  static constexpr std::size_t kIpHeaderBytes = 20;
  static constexpr std::size_t kUdpHeaderBytes = 8;

  MacAddress destination_mac{};
  MacAddress source_mac{};
  boost::endian::big_uint16_t ethernet_type = kIpv4Type;
  std::uint8_t ip_version_and_length = kIpv4WithoutOptions;
  std::uint8_t type_of_service = 0;
  boost::endian::big_uint16_t ip_length = 0;
  boost::endian::big_uint16_t identification = 0;
  boost::endian::big_uint16_t fragment_field = kDontFragment;
  std::uint8_t time_to_live = 64;
  std::uint8_t protocol = IPPROTO_UDP;
  boost::endian::big_uint16_t ip_checksum = 0;
  UdpFlow flow;
  boost::endian::big_uint16_t udp_length = 0;
  // IPv4 allows none. Each packet of a link has an authentication tag instead.
  boost::endian::big_uint16_t udp_checksum = 0;
};

static_assert(sizeof(UdpFrameHeader) == 42);

// Writes `header`, with the lengths and the checksum for `payload`, and then `payload`. Returns the
// size of the frame, for which `frame` must have room.
std::size_t write_udp_frame(UdpFrameHeader header, ByteSpan payload, MutableByteSpan frame);

// `frame` has a whole UdpFrameHeader. The result is empty if its UDP length is invalid.
[[nodiscard]] MutableByteSpan get_udp_payload(MutableByteSpan frame);

}  // namespace slotlog::link
