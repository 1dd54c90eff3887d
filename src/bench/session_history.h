#pragma once

#include <algorithm>

#include "bench/hash_words.h"
#include "protocol/ids.h"
#include "slotlog/types.h"

namespace slotlog::bench {

// The value of the session's protocol::SessionId.
inline std::uint64_t get_session_key(const SessionIdentity& identity) {
  using namespace protocol;
  return get_value(make_session_id(make_session_slot(FirmId{identity.firm}, identity.number),
                                   identity.generation));
}

// The log indexes and sizes of a session's first `order_count` orders, in constant space.
struct CommitDigest {
  std::uint64_t order_count = 0;
  std::uint64_t first_index = 0;
  std::uint64_t last_index = 0;
  std::uint64_t hash = 0;

  void add_order(std::uint64_t index, std::size_t payload_size) {
    if (order_count++ == 0) first_index = index;
    last_index = std::max(last_index, index);
    hash = hash_words(hash, index, payload_size);
  }

  bool operator==(const CommitDigest&) const = default;
};

// What a client sent on one session, and what was acknowledged to it.
struct SessionHistory {
  SessionIdentity identity;
  std::uint64_t sent_count = 0;
  CommitDigest acknowledged;
  std::uint32_t partition = 0;
};

}  // namespace slotlog::bench
