#include "link/xdp/udp_frame.h"

#include <arpa/inet.h>
#include <gtest/gtest.h>

#include "base/hex.h"

namespace slotlog::link {
namespace {

ByteVector make_frame(std::size_t payload_size) {
  const UdpFrameHeader header{
      .destination_mac = {2, 0, 0, 0, 0, 1},
      .source_mac = {2, 0, 0, 0, 0, 2},
      .flow = {inet_addr("192.168.0.1"), inet_addr("192.168.0.199"), htons(53), htons(59799)}};
  ByteVector frame(4096);
  frame.resize(write_udp_frame(header, ByteVector(payload_size, std::byte{7}), frame));
  return frame;
}

TEST(UdpFrameTest, HasTheLengthsAndTheChecksum) {
  const ByteVector frame = make_frame(87);
  EXPECT_EQ(encode_hex(ByteSpan(frame).first(43)),
            "0200000000010200000000020800"
            "45000073000040004011b861c0a80001c0a800c7"
            "0035e997005f0000"
            "07");
}

TEST(UdpFrameTest, ThePayloadExcludesEthernetPadding) {
  ByteVector frame = make_frame(3);
  frame.resize(60);
  EXPECT_EQ(encode_hex(get_udp_payload(frame)), "070707");
}

TEST(UdpFrameTest, AnInvalidLengthYieldsNoPayload) {
  ByteVector frame = make_frame(100);
  for (const std::uint8_t udp_length : std::to_array<std::uint8_t>({0, 7, 109, 255})) {
    frame[offsetof(UdpFrameHeader, udp_length) + 1] = std::byte{udp_length};
    EXPECT_TRUE(get_udp_payload(frame).empty()) << int{udp_length};
  }
}

}  // namespace
}  // namespace slotlog::link
