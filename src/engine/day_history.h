#pragma once

#include <cstdint>
#include <vector>

#include "slotlog/types.h"

namespace slotlog::engine {

// Where the trading days end in the log and in each firm's output.
struct DayHistory {
  // `message_counts` is indexed by firm, and includes the output of the entry `index`.
  void close_day(std::uint64_t index, std::vector<std::uint64_t> message_counts);

  [[nodiscard]] std::uint32_t get_day_number() const {
    return static_cast<std::uint32_t>(close_indexes.size() + 1);
  }
  // The day of the entry `index`.
  [[nodiscard]] std::uint32_t find_day_number(std::uint64_t index) const;
  [[nodiscard]] std::uint64_t get_previous_day_first_index() const {
    return close_indexes.size() < 2 ? 1 : close_indexes[close_indexes.size() - 2] + 1;
  }
  [[nodiscard]] OutputDay get_current_day(std::uint32_t firm) const;

  // The last entry of each closed day.
  std::vector<std::uint64_t> close_indexes;
  // Each firm's message count at the latest close, and at the one before.
  std::vector<std::uint64_t> close_counts;
  std::vector<std::uint64_t> previous_close_counts;
};

}  // namespace slotlog::engine
