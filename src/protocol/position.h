#pragma once

#include <utility>

#include "crypto/digest.h"
#include "protocol/ids.h"

namespace slotlog::protocol {

// Names one whole log prefix. The default value is the empty log.
struct Position {
  std::uint64_t batch_number = 0;
  crypto::Digest digest{};

  bool operator==(const Position&) const = default;
};

// A position as one view asserts it.
struct RankedPosition {
  View view{};
  Position position;

  bool operator==(const RankedPosition&) const = default;
};

// (view, batch_number), ordered lexicographically.
using Rank = std::pair<View, std::uint64_t>;

constexpr Rank get_rank(const RankedPosition& ranked) {
  return {ranked.view, ranked.position.batch_number};
}

// What a log prefix determines about the batch that follows it.
struct LogTip {
  Position position;
  LogIndex next_index{1};
  std::uint64_t timestamp_ns = 0;

  bool operator==(const LogTip&) const = default;
};

// 0 for the empty log.
constexpr LogIndex get_last_index(const LogTip& tip) {
  return LogIndex{get_value(tip.next_index) - 1};
}

}  // namespace slotlog::protocol
