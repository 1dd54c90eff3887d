#include "engine/output_comparison.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/hex.h"

namespace slotlog {
namespace {

using protocol::OutputRecord;

constexpr std::size_t kMaxShownBytes = 48;

std::optional<OutputDifference::Message> copy_message(const std::optional<OutputRecord>& record) {
  if (!record) return std::nullopt;
  return {{get_value(record->index), {record->payload.begin(), record->payload.end()}}};
}

std::uint64_t get_first_index(const OutputDifference& difference) {
  return std::min(difference.stored ? difference.stored->index : UINT64_MAX,
                  difference.replayed ? difference.replayed->index : UINT64_MAX);
}

std::string describe_message(const std::optional<OutputDifference::Message>& message) {
  if (!message) return "none";
  const ByteSpan payload = message->payload;
  return fmt::format("{}{} of index {}",
                     encode_hex(payload.first(std::min(payload.size(), kMaxShownBytes))),
                     payload.size() > kMaxShownBytes ? "..." : "", message->index);
}

}  // namespace

std::string describe_difference(const OutputDifference& difference) {
  return fmt::format("message {} of {} differs at index {}: stored {}, replayed {}",
                     difference.sequence, protocol::describe_output(difference.firm),
                     get_first_index(difference), describe_message(difference.stored),
                     describe_message(difference.replayed));
}

namespace engine {

OutputComparison::OutputComparison(const ListedFiles& files, MessageCounts message_counts)
    : reader_(files),
      message_counts_(std::move(message_counts)),
      first_complete_index_(files.first_complete_index) {
  for (const WrittenSegment& segment : files.segments) {
    last_complete_index_ = segment.index.name.last_index;
    for (const Extent& table : segment.index.tables) {
      stored_end_sequences_[table.output_id] = table.end_sequence;
    }
  }
}

bool OutputComparison::is_surplus(OutputId output_id, std::uint64_t sequence,
                                  std::uint64_t index) const {
  return index >= first_complete_index_ && index <= last_complete_index_ &&
         sequence >= stored_end_sequences_.get_value(output_id);
}

void OutputComparison::compare_message(OutputId output_id, const OutputRecord& record) {
  if (difference_) return;
  const std::uint64_t sequence = ++message_counts_[output_id];
  const std::optional<OutputRecord> stored = reader_.find_message(output_id, sequence);
  if (stored && stored->index == record.index && are_equal_bytes(stored->payload, record.payload)) {
    ++equal_count_;
  } else if (stored || is_surplus(output_id, sequence, get_value(record.index))) {
    difference_ = {output_id, sequence, copy_message(stored), copy_message(record)};
  } else {
    ++unchecked_count_;
  }
}

std::optional<OutputDifference> OutputComparison::find_first_difference(std::uint64_t last_index) {
  std::optional<OutputDifference> first = difference_;
  for (const OutputId output_id : stored_end_sequences_.list_ids()) {
    const std::uint64_t sequence = message_counts_[output_id] + 1;
    const std::optional<OutputRecord> stored = reader_.find_message(output_id, sequence);
    if (stored && get_value(stored->index) < (first ? get_first_index(*first) : last_index + 1)) {
      first = {output_id, sequence, copy_message(stored), std::nullopt};
    }
  }
  return first;
}

}  // namespace engine
}  // namespace slotlog
