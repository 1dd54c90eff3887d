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
  std::optional<protocol::DigestedBatch> read_digested_batch(std::uint64_t batch_number) override;

 private:
  // At most one is set.
  struct Location {
    // The target, at the buffer cursor.
    std::optional<protocol::DigestedBatch> buffered_batch;
    // The records from the target to the end of its block.
    ByteSpan segment_records;
  };

  Location find_batch(LogTarget target);
  [[nodiscard]] bool is_next_in_buffer(LogTarget target) const;
  // Returns false if the buffer no longer holds a known entry before `target`.
  bool seek_in_buffer(LogTarget target);
  std::optional<protocol::DigestedBatch> scan_buffer(LogTarget target);
  // `batch` is at the buffer cursor.
  ByteSpan copy_buffered_batches(std::optional<protocol::DigestedBatch> batch,
                                 std::uint64_t last_batch_number, std::size_t max_bytes);
  ByteSpan read_segment_records(LogTarget target);

  const BufferCursors* cursors_;
  SegmentCatalog* catalog_;
  BufferCursor buffer_cursor_;
  SegmentCursor segment_cursor_;
  ByteVector records_;
  std::vector<protocol::Digest> digests_;
};

}  // namespace slotlog::storage
