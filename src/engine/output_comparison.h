#pragma once

#include "engine/output_map.h"
#include "engine_store/stored_output.h"
#include "slotlog/replay.h"

namespace slotlog::engine {

// Finds the first message in which a replay differs from the stored output.
class OutputComparison {
 public:
  // The replay starts after `message_counts` messages.
  OutputComparison(const ListedFiles& files, MessageCounts message_counts);

  // Takes the replay's next message. It has no effect after a difference.
  void compare_message(OutputId output_id, const protocol::OutputRecord& record);
  [[nodiscard]] bool has_difference() const { return difference_.has_value(); }
  // The replay has ended after the entry `last_index`. This also finds the messages that it lacks.
  [[nodiscard]] std::optional<OutputDifference> find_first_difference(std::uint64_t last_index);

  [[nodiscard]] std::uint64_t get_equal_count() const { return equal_count_; }
  [[nodiscard]] std::uint64_t get_unchecked_count() const { return unchecked_count_; }

 private:
  [[nodiscard]] bool is_surplus(OutputId output_id, std::uint64_t sequence,
                                std::uint64_t index) const;

  MessageReader reader_;
  MessageCounts message_counts_;
  MessageCounts stored_end_sequences_;
  // Every message of the entries in this range is stored.
  std::uint64_t first_complete_index_ = 0;
  std::uint64_t last_complete_index_ = 0;
  std::uint64_t equal_count_ = 0;
  std::uint64_t unchecked_count_ = 0;
  std::optional<OutputDifference> difference_;
};

}  // namespace slotlog::engine
