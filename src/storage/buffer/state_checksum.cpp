#include "storage/buffer/state_checksum.h"

#include <algorithm>

#include "storage/format/checksum.h"

namespace slotlog::storage {

std::uint64_t StateChecksum::update_checksum(BufferMemory memory, std::uint64_t resolved_offset) {
  const std::uint64_t tail = memory.get_header().tail.get_value().offset;
  while (!resolved_terms_.empty() && resolved_terms_.front().offset < tail) {
    resolved_sum_ -= resolved_terms_.front().checksum;
    resolved_terms_.pop_front();
  }
  std::uint64_t unresolved_sum = 0;
  const auto add_entry = [&](std::uint64_t offset, Entry entry) {
    const bool is_resolved = offset < resolved_offset;
    const EntryState state = entry.get_state();
    if (state == (is_resolved ? EntryState::kCommitted : EntryState::kUncommitted)) return true;
    const std::array<std::uint64_t, 2> words{offset, static_cast<std::uint64_t>(state)};
    const std::uint64_t checksum = compute_checksum(std::as_bytes(std::span(words)));
    if (is_resolved) resolved_terms_.push_back({offset, checksum});
    (is_resolved ? resolved_sum_ : unresolved_sum) += checksum;
    return true;
  };
  memory.visit_entries(std::max(tail, resolved_offset_), memory.get_header().head, add_entry);
  resolved_offset_ = resolved_offset;
  return resolved_sum_ + unresolved_sum;
}

}  // namespace slotlog::storage
