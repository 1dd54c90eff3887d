#pragma once

#include "base/prefetch.h"
#include "protocol/order.h"

namespace slotlog::consensus {

using ReplicaMask = std::uint8_t;

constexpr ReplicaMask make_echo_bit(protocol::ReplicaId replica) {
  return static_cast<ReplicaMask>(1U << get_value(replica));
}

// In a first mask: this replica held no other version of the entry when it took this one.
inline constexpr ReplicaMask kOwnFirstBit = 1U << 7;
// In an echo mask: this replica derived the entry, and its cause has ended.
inline constexpr ReplicaMask kWithdrawnBit = 1U << 7;

// One version of an uncommitted order. The leader may know a version from echoes alone. Everything
// but the payload is in the first cache line.
struct alignas(64) PendingOrder {
  static constexpr std::size_t kInlineSize = 128;
  // At this age the leader drops a version and its echoes, and a follower stops echoing it.
  static constexpr std::uint8_t kEchoExpiryAge = 2;
  // At this age the others drop it. By then the leader has forgotten their last echo.
  static constexpr std::uint8_t kExpiryAge = 3 * kEchoExpiryAge;

  protocol::OrderDescriptor descriptor;
  PendingOrder* next_in_bucket = nullptr;
  // Bit r is set if replica r echoed this version in the current view.
  ReplicaMask echo_mask = 0;
  // Bit r is set if that echo was replica r's first for the entry. May also have kOwnFirstBit.
  ReplicaMask first_mask = 0;
  // The payload and `type` are meaningful if `is_held`.
  std::uint16_t payload_size = 0;
  protocol::EntryType type = protocol::EntryType::kOrder;
  bool is_held : 1 = false;
  bool is_unsigned : 1 = false;
  // Not held: it collects the echoes of a batch that starts with this entry.
  bool is_batch : 1 = false;
  // The consecutive expiry scans that found no new commit in this version's slot. A total count
  // would depend on each replica's scan phase. A batch's echoes also cover orders of other slots,
  // so every scan counts for them.
  std::uint8_t age = 0;
  union alignas(64) {
    std::array<std::byte, kInlineSize> inline_payload;
    std::byte* external_payload;
  };

  [[nodiscard]] protocol::Order get_order() const {
    const std::byte* payload =
        payload_size > kInlineSize ? external_payload : inline_payload.data();
    return {descriptor.session, descriptor.sequence, type, {payload, payload_size}};
  }
  [[nodiscard]] bool is_own_first() const { return (first_mask & kOwnFirstBit) != 0; }
  [[nodiscard]] bool has_key(protocol::SessionId session, std::uint64_t sequence) const {
    return descriptor.sequence == sequence && descriptor.session == session;
  }
  void clear_echoes() {
    first_mask &= kOwnFirstBit;
    echo_mask = 0;
  }
  void prefetch_payload() const {
    prefetch_for_read(inline_payload.data());
    prefetch_for_read(inline_payload.data() + 64);
  }
};

static_assert(sizeof(PendingOrder) == 64 + PendingOrder::kInlineSize);

}  // namespace slotlog::consensus
