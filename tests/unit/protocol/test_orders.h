#pragma once

#include "protocol/order.h"

namespace slotlog::protocol {

inline ByteSpan get_test_payload(std::size_t size, std::size_t offset = 0) {
  static const ByteVector bytes = [] {
    ByteVector pattern(2 * kMaxPayloadSize);
    for (std::size_t index = 0; index < pattern.size(); ++index) {
      pattern[index] = static_cast<std::byte>(index * 7);
    }
    return pattern;
  }();
  return ByteSpan(bytes).subspan(offset, size);
}

inline Order make_open(SessionId session) {
  return {session, 0, EntryType::kSessionOpen, get_test_payload(kSessionNonceSize)};
}

inline Order make_order(SessionId session, std::uint64_t sequence, std::size_t version = 0) {
  return {session, sequence, EntryType::kOrder, get_test_payload(49, version)};
}

inline Order make_close(SessionId session, std::uint64_t sequence) {
  return {session, sequence, EntryType::kSessionClose, {}};
}

}  // namespace slotlog::protocol
