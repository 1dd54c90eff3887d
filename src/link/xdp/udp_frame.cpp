#include "link/xdp/udp_frame.h"

#include <boost/endian/conversion.hpp>

namespace slotlog::link {
namespace {

// RFC 1071.
std::uint16_t compute_ip_checksum(const UdpFrameHeader& header) {
  const auto* bytes = reinterpret_cast<const unsigned char*>(&header) +
                      offsetof(UdpFrameHeader, ip_version_and_length);
  std::uint32_t sum = 0;
  for (std::size_t offset = 0; offset < UdpFrameHeader::kIpHeaderBytes; offset += 2) {
    sum += boost::endian::load_big_u16(bytes + offset);
  }
  sum = (sum & 0xffffU) + (sum >> 16U);
  return static_cast<std::uint16_t>(~(sum + (sum >> 16U)));
}

}  // namespace

std::size_t write_udp_frame(UdpFrameHeader header, ByteSpan payload, MutableByteSpan frame) {
  header.udp_length = static_cast<std::uint16_t>(UdpFrameHeader::kUdpHeaderBytes + payload.size());
  header.ip_length = static_cast<std::uint16_t>(UdpFrameHeader::kIpHeaderBytes + header.udp_length);
  header.ip_checksum = compute_ip_checksum(header);
  copy_bytes(std::as_bytes(std::span(&header, 1)), frame.data());
  copy_bytes(payload, frame.data() + sizeof(header));
  return sizeof(header) + payload.size();
}

MutableByteSpan get_udp_payload(MutableByteSpan frame) {
  const std::size_t udp_length = boost::endian::load_big_u16(
      reinterpret_cast<const unsigned char*>(&frame[offsetof(UdpFrameHeader, udp_length)]));
  const MutableByteSpan rest = frame.subspan(sizeof(UdpFrameHeader));
  const std::size_t size = udp_length - UdpFrameHeader::kUdpHeaderBytes;
  return rest.first(size <= rest.size() ? size : 0);
}

}  // namespace slotlog::link
