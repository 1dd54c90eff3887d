#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

#include "protocol/limits.h"

namespace slotlog::protocol {

// A lane's credit is the number of bytes that each of its sessions may have outstanding. An order
// counts with this many beside its payload, which is about the ratio of their costs in a lane.
inline constexpr std::size_t kOrderCreditBytes = 128;

constexpr std::size_t get_credit_bytes(std::size_t order_count, std::size_t payload_bytes) {
  return order_count * kOrderCreditBytes + payload_bytes;
}

// A full session window, so this credit is no limit.
inline constexpr auto kMaxCredit =
    static_cast<std::uint32_t>(get_credit_bytes(kSessionWindow, kSessionWindowBytes));

// The time for which orders queue in an overloaded lane. A client whose own round trip adds to it
// scales the credit up in proportion, and so gets the same rate as a client nearby.
inline constexpr std::chrono::microseconds kCreditLatency{200};

// A lane that cannot answer its links as fast as they send batches announces a batch cost. A client
// then keeps a batch until the waiting times of its orders add up to that cost, which minimizes the
// mean latency for a given rate of batches (journal/many-sessions.md).
inline constexpr std::chrono::microseconds kMaxBatchCost{32'000};

}  // namespace slotlog::protocol
