#pragma once

#include "base/huge_page_allocator.h"
#include "storage/segments/segment_format.h"

namespace slotlog::storage {

// Closed blocks, and their offset in the segment. A direct write from huge pages takes fewer
// requests.
struct SealedBlocks {
  SealedBlocks();

  std::vector<std::byte, HugePageAllocator<std::byte>> memory;
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
};

// Packs batch records into blocks, and appends those to one segment file at a time.
class SegmentAppender {
 public:
  explicit SegmentAppender(const protocol::ClusterId& cluster);

  // Both drop what is staged. The first durably creates or replaces the file, with its first block.
  void create_segment(const std::filesystem::path& path, const protocol::LogTip& parent);
  // `size` is the end of the block that ends at `tip`. Durably removes anything after it.
  void continue_segment(const std::filesystem::path& path, std::uint64_t size,
                        const protocol::LogTip& tip);

  [[nodiscard]] bool has_staging_space() const;
  // Requires has_staging_space(). `record` is the successor of get_tip().
  void stage_record(const protocol::BatchRecord& record);
  // The same, but the caller writes the record to the returned memory before its next call.
  [[nodiscard]] MutableByteSpan reserve_record(const protocol::BatchHeader& header);
  // Writes and syncs the staged records. After an exception, another call writes all of them again:
  // the kernel may have dropped pages whose fdatasync failed.
  void flush_records();
  // The same in two steps, between which further records may be staged. The first exchanges the
  // memory of `blocks`. The second may run on another thread, beside the calls that stage.
  void seal_records(SealedBlocks& blocks);
  void write_blocks(const SealedBlocks& blocks) const;

  // These include staged records.
  [[nodiscard]] const protocol::LogTip& get_tip() const { return block_.tip; }
  [[nodiscard]] std::uint64_t get_segment_size() const {
    return block_.offset + block_.records_size;
  }

 private:
  void reset_staging(std::uint64_t offset, const protocol::LogTip& tip);
  void close_last_block();
  void close_block(std::uint64_t end_offset);
  [[nodiscard]] std::uint64_t get_records_end() const;

  std::optional<File> file_;
  // Its memory continues with the open block.
  SealedBlocks staging_;
  BlockHeader block_;
  SegmentSalt salt_ = kNoSalt;
};

}  // namespace slotlog::storage
