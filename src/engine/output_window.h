#pragma once

#include <algorithm>
#include <vector>

#include "protocol/engine_messages.h"

namespace slotlog::engine {

// Keeps the bytes of a stream that its reader has not delivered below kOutputWindowBytes. A credit
// names a sequence, so the reader counts nothing per engine.
class OutputWindow {
 public:
  [[nodiscard]] bool has_credit() const {
    return sent_bytes_ < credited_bytes_ + protocol::kOutputWindowBytes;
  }

  // `byte_count` bytes of OutputRecords below `end_sequence` have been sent.
  void add_records(std::size_t byte_count, std::uint64_t end_sequence) {
    sent_bytes_ += byte_count;
    if (sent_bytes_ < marked_bytes_ + kMarkIntervalBytes) return;
    marked_bytes_ = sent_bytes_;
    marks_.push_back({end_sequence, sent_bytes_});
    add_credit(credited_sequence_);
  }

  void add_credit(std::uint64_t next_sequence) {
    credited_sequence_ = std::max(credited_sequence_, next_sequence);
    const auto end = std::ranges::upper_bound(marks_, credited_sequence_, {}, &Mark::end_sequence);
    if (end != marks_.begin()) credited_bytes_ = std::prev(end)->sent_bytes;
    marks_.erase(marks_.begin(), end);
  }

 private:
  struct Mark {
    std::uint64_t end_sequence = 0;
    std::uint64_t sent_bytes = 0;
  };

  static constexpr std::uint64_t kMarkIntervalBytes = protocol::kOutputWindowBytes / 16;
  // A reader that has delivered everything has sent a credit for all but a quarter of the window.
  static_assert(kMarkIntervalBytes + protocol::kMaxOutputChunkBytes <
                protocol::kOutputWindowBytes / 2);

  std::uint64_t sent_bytes_ = 0;
  std::uint64_t credited_bytes_ = 0;
  std::uint64_t marked_bytes_ = 0;
  std::uint64_t credited_sequence_ = 0;
  // Those above `credited_sequence_`.
  std::vector<Mark> marks_;
};

}  // namespace slotlog::engine
