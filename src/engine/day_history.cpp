#include "engine/day_history.h"

#include <algorithm>
#include <utility>

namespace slotlog::engine {

void DayHistory::close_day(std::uint64_t index, MessageCounts message_counts) {
  close_indexes.push_back(index);
  previous_close_counts = std::exchange(close_counts, std::move(message_counts));
}

std::uint32_t DayHistory::find_day_number(std::uint64_t index) const {
  return static_cast<std::uint32_t>(std::ranges::lower_bound(close_indexes, index) -
                                    close_indexes.begin() + 1);
}

OutputDay DayHistory::get_current_day(OutputId output_id) const {
  return {get_day_number(), close_counts.get_value(output_id) + 1,
          previous_close_counts.get_value(output_id) + 1};
}

}  // namespace slotlog::engine
