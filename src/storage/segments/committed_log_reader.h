#pragma once

#include "storage/buffer/buffer_cursor.h"
#include "storage/format/log_reader.h"
#include "storage/segments/segment_cursor.h"

namespace slotlog::storage {

// Reads from the buffer what it still holds, and the rest from segments. There is no gap, because
// the buffer frees nothing after the catalog's durable point.
class CommittedLogReader final : public LogReader {
 public:
  CommittedLogReader(BufferMemory memory, const BufferCursors& cursors, SegmentCatalog& catalog);

  ByteSpan read_batches(std::uint64_t first_batch_number, std::uint64_t last_batch_number,
                        std::size_t max_bytes) override;
  [[nodiscard]] protocol::LogIndex get_committed_index() const override;
  [[nodiscard]] protocol::LogIndex get_first_index() const override;
  ByteSpan read_buffered_batches(protocol::LogIndex index, std::size_t max_bytes) override;
  std::optional<std::uint64_t> find_batch_number(protocol::LogIndex index) override;

 private:
  // Moves the buffer cursor to `target`. Null if the buffer does not hold it.
  const protocol::BatchHeader* find_in_buffer(LogTarget target);
  [[nodiscard]] bool is_next_in_buffer(LogTarget target) const;
  // Returns false if the buffer no longer holds a known entry before `target`.
  bool seek_in_buffer(LogTarget target);
  // From the buffer cursor on.
  ByteSpan copy_buffered_batches(std::uint64_t last_batch_number, std::size_t max_bytes);
  // The records from `target` to the end of its block. Empty unless a segment holds it.
  ByteSpan read_segment_records(LogTarget target);

  const BufferCursors* cursors_;
  SegmentCatalog* catalog_;
  BufferCursor buffer_cursor_;
  SegmentCursor segment_cursor_;
  // Only grows, so that no byte is initialized twice.
  ByteVector records_;
};

}  // namespace slotlog::storage
