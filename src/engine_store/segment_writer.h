#pragma once

#include <functional>

#include "engine_store/file_format.h"
#include "protocol/engine_messages.h"
#include "storage/format/aligned_buffer.h"

namespace slotlog::engine {

struct OutputBlock {
  std::uint64_t first_sequence = 1;
  std::uint64_t end_sequence = 1;
  // Encoded OutputRecords.
  ByteVector records;

  [[nodiscard]] bool has_room_for(std::size_t record_size) const {
    return records.size() + record_size <= kMaxBlockBytes;
  }
};

// A segment and its synced kOutput file, as for EngineStore::add_segments().
struct WrittenSegment {
  SegmentIndex index;
  std::filesystem::path path;
};

// Retention deletes the oldest segments that exceed `max_bytes` and end by `last_expirable_index`.
struct OutputLimit {
  std::uint64_t max_bytes = UINT64_MAX;
  std::uint64_t last_expirable_index = 0;
};

// Writes one segment's kOutput file. Only write_buffer() uses the disk, and it can be repeated
// after a std::system_error.
class SegmentWriter {
 public:
  // The file gets a temporary name in the engine directory `directory`.
  SegmentWriter(const std::filesystem::path& directory, std::uint64_t first_index);

  Extent append_block(OutputId output_id, const OutputBlock& block);
  // Ends the segment. It has no tables, and no file, if it has no blocks.
  [[nodiscard]] WrittenSegment append_tables(std::uint64_t last_index, bool is_imported,
                                             const ObjectDigest& previous);
  [[nodiscard]] bool is_buffer_full() const;
  // After append_tables() it also syncs the file.
  void write_buffer();
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  Extent append_extent(Extent extent, ByteSpan bytes);

  std::filesystem::path path_;
  std::uint64_t first_index_;
  std::vector<Extent> blocks_;
  bool has_tables_ = false;
  // The end of the file from an aligned offset on is the first `buffer_size_` bytes of `buffer_`.
  std::uint64_t buffer_offset_ = 0;
  std::size_t buffer_size_ = 0;
  storage::AlignedBuffer buffer_;
};

// Writes the messages of the entries `first_index` to `last_index` as an imported segment, whose
// bytes depend only on those messages.
class ImportedSegmentWriter {
 public:
  ImportedSegmentWriter(const std::filesystem::path& directory, std::uint64_t first_index,
                        std::uint64_t last_index)
      : writer_(directory, first_index), first_index_(first_index), last_index_(last_index) {}
  ImportedSegmentWriter(ImportedSegmentWriter&&) = delete;
  // Deletes the file of an unfinished segment.
  ~ImportedSegmentWriter();

  // In order of output id and sequence. It ignores the message of any other entry.
  void append_message(OutputId output_id, std::uint64_t sequence,
                      const protocol::OutputRecord& record);
  [[nodiscard]] WrittenSegment finish_segment();

 private:
  void seal_block();

  SegmentWriter writer_;
  std::uint64_t first_index_;
  std::uint64_t last_index_;
  OutputId open_id_ = 0;
  OutputBlock open_block_;
  bool is_finished_ = false;
};

// Returns nothing for a damaged block.
using BlockLoader = std::function<std::optional<ByteVector>(std::size_t block_number)>;

// Calls write_imported_segment() with the intact blocks of `sources`, which are in log order.
// The result replaces them, so it throws std::system_error for a block that is unreadable.
[[nodiscard]] WrittenSegment rewrite_imported_segments(const std::filesystem::path& directory,
                                                       std::uint64_t first_index,
                                                       std::uint64_t last_index,
                                                       std::span<const WrittenSegment> sources);

// Passes `blocks` to an ImportedSegmentWriter.
[[nodiscard]] WrittenSegment write_imported_segment(const std::filesystem::path& directory,
                                                    std::uint64_t first_index,
                                                    std::uint64_t last_index,
                                                    std::span<const Extent> blocks,
                                                    const BlockLoader& load_block);

}  // namespace slotlog::engine
