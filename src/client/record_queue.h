#pragma once

#include <vector>

#include "protocol/engine_messages.h"

namespace slotlog::client {

// Consecutive messages of one stream and day.
struct RecordRun {
  std::uint64_t first_sequence = 0;
  std::uint64_t count = 0;
  std::uint32_t day = 1;
  // `count` encoded OutputRecords.
  ByteSpan records;

  [[nodiscard]] std::uint64_t get_end_sequence() const { return first_sequence + count; }
  // Its messages below `sequence`.
  [[nodiscard]] RecordRun get_prefix(std::uint64_t sequence) const;
  // Its leading messages that `other` starts with too.
  [[nodiscard]] RecordRun find_common_prefix(const RecordRun& other) const;
};

// One engine's messages of one stream, in ascending order of sequence and as they were sent, so
// that they are stored and compared in bulk. It may have gaps.
class RecordQueue {
 public:
  [[nodiscard]] bool is_empty() const { return offset_ == bytes_.size(); }
  [[nodiscard]] std::size_t get_byte_count() const { return bytes_.size() - offset_; }
  // The messages up to the first gap or change of day; none if the queue is empty. Their bytes are
  // valid until the next append_run().
  [[nodiscard]] RecordRun get_first_run() const {
    if (is_empty()) return {};
    const Extent& extent = extents_[extent_index_];
    return {extent.first_sequence, extent.count, extent.day,
            ByteSpan(bytes_).subspan(offset_, extent.byte_count)};
  }

  // `run` follows all messages in the queue.
  void append_run(const RecordRun& run);
  // `prefix` has the count and the size of a prefix of get_first_run().
  void pop_run(const RecordRun& prefix);
  void pop_messages_below(std::uint64_t sequence);
  void pop_all_messages() {
    offset_ = bytes_.size();
    extent_index_ = extents_.size();
  }
  // Frees a large buffer that is empty, so that another queue gets its memory while it is cached.
  void release_buffer() {
    if (is_empty() && bytes_.capacity() > kMaxRetainedBytes) *this = {};
  }

 private:
  static constexpr std::size_t kMaxRetainedBytes = 2048;

  struct Extent {
    std::uint64_t first_sequence = 0;
    std::uint32_t count = 0;
    std::uint32_t day = 1;
    std::uint32_t byte_count = 0;
  };

  ByteVector bytes_;
  std::vector<Extent> extents_;
  // What precedes these two has been popped.
  std::size_t offset_ = 0;
  std::size_t extent_index_ = 0;
};

}  // namespace slotlog::client
