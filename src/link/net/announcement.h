#pragma once

#include <variant>

#include "link/net/route.h"

namespace slotlog::link {

// What a stream segment without slots says in its position: nothing, the acceptor's route, or
// either end's offer. Each also serves as a heartbeat.
using Announcement = std::variant<std::monostate, Route, BundleOffer>;

// The low 32 bits are a route. Above them is a flag for an offer and then its group id, or else a
// second flag for the acceptor's route.
inline constexpr std::uint64_t kOfferFlag = std::uint64_t{1} << 32U;
inline constexpr unsigned kGroupIdShift = 33;
inline constexpr std::uint64_t kRouteFlag = std::uint64_t{1} << kGroupIdShift;

constexpr std::uint64_t encode_announcement(const Announcement& announcement) {
  if (const auto* route = std::get_if<Route>(&announcement)) {
    return kRouteFlag | encode_route(*route);
  }
  const auto* offer = std::get_if<BundleOffer>(&announcement);
  if (offer == nullptr) return 0;
  return std::uint64_t{offer->group_id} << kGroupIdShift | kOfferFlag | encode_route(offer->route);
}

constexpr Announcement decode_announcement(std::uint64_t value) {
  const Route route = decode_route(static_cast<std::uint32_t>(value));
  if ((value & kOfferFlag) != 0) {
    return BundleOffer{static_cast<std::uint32_t>(value >> kGroupIdShift), route};
  }
  return (value & kRouteFlag) != 0 ? Announcement(route) : Announcement();
}

}  // namespace slotlog::link
