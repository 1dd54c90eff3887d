#pragma once

#include <cstdint>
#include <vector>

#include "engine/output_map.h"
#include "slotlog/types.h"

namespace slotlog::engine {

// Where the trading days end in the log and in each output.
struct DayHistory {
  // `message_counts` includes the output of the entry `index`.
  void close_day(std::uint64_t index, MessageCounts message_counts);

  [[nodiscard]] std::uint32_t get_day_number() const {
    return static_cast<std::uint32_t>(close_indexes.size() + 1);
  }
  // The day of the entry `index`.
  [[nodiscard]] std::uint32_t find_day_number(std::uint64_t index) const;
  [[nodiscard]] std::uint64_t get_previous_day_first_index() const {
    return close_indexes.size() < 2 ? 1 : close_indexes[close_indexes.size() - 2] + 1;
  }
  [[nodiscard]] OutputDay get_current_day(OutputId output_id) const;

  // The last entry of each closed day.
  std::vector<std::uint64_t> close_indexes;
  // Each output's message count at the latest close, and at the one before.
  MessageCounts close_counts;
  MessageCounts previous_close_counts;
};

}  // namespace slotlog::engine
