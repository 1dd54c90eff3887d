#pragma once

#include "storage/segments/segment_catalog.h"
#include "storage/segments/segment_reader.h"

namespace slotlog::storage {

// Finds batches in a catalog's segments, without a search when they are read in order.
class SegmentCursor {
 public:
  enum class Validation {
    // Results are safe to serve. A search that meets damage fails.
    kChecksums,
    // The caller verifies results against the chain, so a search may skip earlier damage.
    kChainByCaller,
  };

  SegmentCursor(const SegmentCatalog& catalog, Validation validation)
      : catalog_(&catalog), validation_(validation) {}

  // Returns the records from `target` to the end of its block, or none if it is missing or damaged.
  // They are valid until the next call.
  ByteSpan find_records(LogTarget target);

  // Whether find_records() would read nothing from the disk.
  [[nodiscard]] bool is_in_block(LogTarget target) const;

  // Closes the file, whose space is not freed by trimming while it is open.
  void release_segment() {
    block_.reset();
    reader_.close_segment();
  }

  // The segment of the last call, and the end of the block that it found.
  [[nodiscard]] SegmentId get_segment() const { return segment_; }
  [[nodiscard]] std::uint64_t get_block_end() const {
    return block_ ? block_->get_end_offset() : 0;
  }

 private:
  void load_block(LogTarget target);

  const SegmentCatalog* catalog_;
  Validation validation_;
  SegmentReader reader_;
  SegmentId segment_;
  std::optional<Block> block_;
  // A suffix of the block's records, and the log before it.
  ByteSpan records_;
  protocol::LogTip parent_;
};

}  // namespace slotlog::storage
