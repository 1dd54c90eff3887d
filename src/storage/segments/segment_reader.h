#pragma once

#include "storage/segments/segment_format.h"

namespace slotlog::storage {

// Reads the blocks of one segment file, which may be growing. It bypasses the page cache, so a
// replay neither evicts other data nor hides damage. A returned Block is valid until the next call.
class SegmentReader {
 public:
  struct SearchResult {
    std::optional<Block> block;
    // A block before the result was damaged.
    bool has_skipped_damage = false;
  };

  // A missing file reads as an empty one, and a media error as damage. Other errors throw.
  void open_segment(const std::filesystem::path& path);
  void close_segment();

  [[nodiscard]] std::uint64_t get_file_size() const;
  // Returns nothing at the end of the file, or if the block is damaged or cut.
  std::optional<Block> read_block(std::uint64_t offset);
  // The first block with records at or after `offset`. Nothing if a block before it is damaged.
  std::optional<Block> read_next_records(std::uint64_t offset);
  // The first valid block from `offset`, where a block starts, to `end`. It skips damaged ones.
  std::optional<Block> find_valid_block(std::uint64_t offset, std::uint64_t end = UINT64_MAX);
  // Finds the block that holds `target`.
  SearchResult find_block(LogTarget target);
  // Reads one sector instead of a frame, and does not check the rest of the block.
  std::optional<BlockHeader> read_header(std::uint64_t offset);
  // The salt of the first valid block among those whose offsets need no earlier header.
  SegmentSalt find_salt();
  // The header of the last valid block, even if a damaged one precedes it.
  std::optional<BlockHeader> find_last_header();
  // Whether a read of any segment has had a media error, which may be transient.
  [[nodiscard]] bool has_read_error() const { return has_read_error_; }

 private:
  [[nodiscard]] std::uint64_t skip_damaged_header(std::uint64_t offset);
  [[nodiscard]] std::uint64_t find_frame(LogTarget target);
  [[nodiscard]] ByteSpan get_cached_bytes(std::uint64_t offset) const;
  void fill_cache(std::uint64_t offset, std::uint64_t size);

  std::optional<File> file_;
  AlignedBuffer memory_;
  std::uint64_t cache_offset_ = 0;
  ByteSpan cache_;
  std::optional<SegmentSalt> salt_;
  bool has_read_error_ = false;
};

// The log before the segment `id` at `path`. Nothing if its first header is missing or damaged.
std::optional<protocol::LogTip> read_segment_parent(const std::filesystem::path& path,
                                                    SegmentId id);

}  // namespace slotlog::storage
