#pragma once

#include "storage/format/options.h"
#include "storage/segments/segment_cursor.h"

namespace slotlog::storage {

// Reads the log's tip after any batch from the segments of a replica that may be running.
class TipReader {
 public:
  explicit TipReader(const std::filesystem::path& data_directory)
      : catalog_(data_directory), cursor_(catalog_, SegmentCursor::Validation::kChecksums) {}
  explicit TipReader(const Options& options) : TipReader(options.data_directory) {}

  // The lowest batch whose tip is known.
  [[nodiscard]] std::uint64_t get_start() const {
    return catalog_.get_log_start().position.batch_number;
  }

  // Nothing if the batch is trimmed, missing or damaged.
  std::optional<protocol::LogTip> read_tip(std::uint64_t batch_number) {
    if (batch_number < get_start()) return std::nullopt;
    if (batch_number == get_start()) return catalog_.get_log_start();
    ByteSpan records = cursor_.find_records({.batch_number = batch_number});
    const auto record = protocol::read_batch_record(records);
    return record ? std::optional(get_tip(record->header)) : std::nullopt;
  }

 private:
  SegmentCatalog catalog_;
  SegmentCursor cursor_;
};

}  // namespace slotlog::storage
