#pragma once

#include "link/net/route.h"

namespace slotlog::link {

// What a stream segment without slots says in its position. Each also serves as a heartbeat.
struct Announcement {
  static constexpr unsigned kValueBits = 24;

  enum class Kind : std::uint8_t {
    kHeartbeat,
    // The sender's socket has `route`, and takes datagrams of at most `value` bytes.
    kDatagramSocket,
    // A BundleOffer, whose group id is `value`.
    kBundleOffer,
    // The sender's datagrams are not being acknowledged. A pong shows that the receiver runs.
    kPing,
    kPong,
  };

  Kind kind = Kind::kHeartbeat;
  std::uint32_t value = 0;
  Route route{};

  bool operator==(const Announcement&) const = default;
};

static_assert(BundleOffer::kGroupIdBits <= Announcement::kValueBits);

constexpr std::uint64_t encode_announcement(const Announcement& announcement) {
  const auto kind = static_cast<std::uint64_t>(announcement.kind);
  return (kind << Announcement::kValueBits | announcement.value) << 32U |
         encode_route(announcement.route);
}

constexpr Announcement decode_announcement(std::uint64_t word) {
  return {static_cast<Announcement::Kind>(word >> (32U + Announcement::kValueBits)),
          static_cast<std::uint32_t>(word >> 32U) % (1U << Announcement::kValueBits),
          decode_route(static_cast<std::uint32_t>(word))};
}

}  // namespace slotlog::link
