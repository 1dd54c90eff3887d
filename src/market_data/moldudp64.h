#pragma once

#include <array>
#include <boost/endian/arithmetic.hpp>
#include <cstdint>

#include "base/bytes.h"

// MoldUDP64 1.00. A downstream packet is a Header and `message_count` message blocks, each a
// BlockLength and that many bytes. A request is only a Header.
namespace slotlog::market_data {

using SessionName = std::array<char, 10>;
using BlockLength = boost::endian::big_uint16_t;

struct Header {
  SessionName session{};
  // Of the first message; without messages, of the session's next one. A session starts at 1.
  boost::endian::big_uint64_t sequence = 0;
  boost::endian::big_uint16_t message_count = 0;
};

static_assert(sizeof(Header) == 20);

// Values of Header::message_count in a packet without messages.
inline constexpr std::uint16_t kHeartbeat = 0;
inline constexpr std::uint16_t kEndOfSession = 0xffff;

struct Packet {
  Header header;
  ByteSpan blocks;
};

}  // namespace slotlog::market_data
