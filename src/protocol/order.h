#pragma once

#include "base/bytes.h"
#include "crypto/digest.h"
#include "protocol/ids.h"
#include "protocol/limits.h"
#include "slotlog/administration.h"

namespace slotlog::protocol {

using crypto::Digest;

enum class EntryType : std::uint8_t {
  kOrder = 0,
  // Sequence 0 of a session, whose generation must be one above its predecessor's. The payload is
  // a random nonce, so the acknowledged digest tells two competing processes which one won.
  kSessionOpen = 1,
  kSessionClose = 2,
  // The events. A disconnect is numbered with the session's next sequence, and has no payload.
  kSessionDisconnect = 3,
  // The entries of kCommandSession, numbered together from 1. A command's payload is that of
  // encode_command_payload(). A tick gives the log a later timestamp. Its payload is empty, or
  // that of encode_record_payload().
  kAdministration = 4,
  kTick = 5,
  // An open whose nonce is followed by the number of a trading day. It commits only in that day,
  // and no order of its session follows that day's close.
  kDaySessionOpen = 6,
};

constexpr bool is_open(EntryType type) {
  return type == EntryType::kSessionOpen || type == EntryType::kDaySessionOpen;
}

// An event is an entry that each replica derives for itself, and then admits like an order. Its
// sequence is a number with this flag, so it displaces no entry of a client and lies outside every
// client's window.
inline constexpr std::uint64_t kEventFlag = std::uint64_t{1} << 63;

constexpr bool is_event(std::uint64_t sequence) { return sequence >= kEventFlag; }
constexpr std::uint64_t make_event_sequence(std::uint64_t number) { return number | kEventFlag; }
constexpr std::uint64_t get_event_number(std::uint64_t sequence) { return sequence & ~kEventFlag; }

// Generation 0 of slot 0, which no client can open.
inline constexpr SessionId kCommandSession{};
inline constexpr std::size_t kSignedCommandSize = 117;
inline constexpr std::size_t kMaxEngineRecordSize = 256;

inline constexpr std::size_t kSessionNonceSize = 16;

// The payload of an EntryType::kDaySessionOpen.
struct DayOpenPayload {
  std::array<std::byte, kSessionNonceSize> nonce{};
  std::uint32_t day_number = 0;
};

// One log entry as a client submits it. The entries of a session have sequences 0, 1, 2, ...
struct Order {
  SessionId session{};
  std::uint64_t sequence = 0;
  EntryType type = EntryType::kOrder;
  ByteSpan payload;
};

inline constexpr std::size_t kOrderHeaderSize = 21;

constexpr bool is_valid(const Order& order) {
  if (order.type == EntryType::kOrder) [[likely]] {
    return order.sequence > 0 && !order.payload.empty() && order.payload.size() <= kMaxPayloadSize;
  }
  switch (order.type) {
    case EntryType::kSessionOpen:
      return order.sequence == 0 && order.payload.size() == kSessionNonceSize;
    case EntryType::kDaySessionOpen:
      return order.sequence == 0 && order.payload.size() == sizeof(DayOpenPayload);
    case EntryType::kSessionClose:
      return order.sequence > 0 && order.payload.empty();
    case EntryType::kSessionDisconnect:
      return is_event(order.sequence) && order.session != kCommandSession && order.payload.empty();
    case EntryType::kAdministration:
      return is_event(order.sequence) && order.session == kCommandSession &&
             order.payload.size() >= kSignedCommandSize &&
             order.payload.size() <= kSignedCommandSize + kMaxOperatorMessageSize;
    case EntryType::kTick:
      return is_event(order.sequence) && order.session == kCommandSession &&
             order.payload.size() <= kMaxEngineRecordSize;
    default:
      return false;
  }
}

// Names one version of an order in echoes and proposals.
struct OrderDescriptor {
  SessionId session{};
  std::uint64_t sequence = 0;
  Digest digest{};
};

inline constexpr std::size_t kOrderDescriptorSize = 48;

struct Acknowledgment {
  SessionId session{};
  std::uint64_t sequence = 0;
  Digest digest{};
  LogIndex index{};

  bool operator==(const Acknowledgment&) const = default;
};

// Covers every field of `order`.
Digest compute_order_digest(const Order& order);
// The same digest, before the payload is added.
crypto::DigestBuilder start_order_digest(const Order& order);

}  // namespace slotlog::protocol
