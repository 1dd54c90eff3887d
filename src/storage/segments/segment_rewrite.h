#pragma once

#include <future>

#include "storage/segments/segment_appender.h"
#include "storage/segments/segment_catalog.h"

namespace slotlog::storage {

// The log between two tips that this replica's own undamaged segment headers state.
struct RepairRange {
  protocol::LogTip begin;
  protocol::LogTip end;
};

// The smallest range of whole segments that covers `damaged`. Nothing if no later segment has a
// valid header.
std::optional<RepairRange> find_repair_range(const SegmentCatalog& catalog, SegmentId damaged);

// Builds one segment for a range from untrusted records. It replaces the old files only once the
// chain has reached the range's end, so no unverified byte is ever readable.
class SegmentRewrite {
 public:
  // Concurrent rewrites need different values of `temporary_name`.
  SegmentRewrite(const protocol::ClusterId& cluster, SegmentCatalog& catalog,
                 const RepairRange& range, std::string_view temporary_name = "repair.tmp");
  SegmentRewrite(SegmentRewrite&&) = delete;
  ~SegmentRewrite();

  [[nodiscard]] std::uint64_t get_next_batch_number() const {
    return appender_.get_tip().position.batch_number + 1;
  }
  [[nodiscard]] bool is_complete() const { return appender_.get_tip() == range_.end; }

  // Ignores records after the range. False proves that these or earlier records were wrong.
  [[nodiscard]] bool append_records(ByteSpan records);
  // The same for records that verify_record_chain() has accepted, with its digests.
  [[nodiscard]] bool append_chain(ByteSpan records, std::span<const protocol::Digest> digests);
  // The range's end with its true timestamp, if append_records() failed only on that timestamp.
  [[nodiscard]] std::optional<protocol::LogTip> get_corrected_end() const { return corrected_end_; }
  // Requires is_complete(). The file gets the time of its last batch, from which retention counts.
  void replace_segments();

 private:
  // `record` continues the appended ones.
  bool append_record(const protocol::BatchRecord& record);
  // Writes the staged records on another thread, after the previous write.
  void start_write();

  SegmentCatalog* catalog_;
  RepairRange range_;
  std::filesystem::path temporary_path_;
  std::optional<protocol::LogTip> corrected_end_;
  SegmentAppender appender_;
  std::vector<protocol::Digest> digests_;
  // Allocated by the first start_write().
  std::optional<SealedBlocks> written_blocks_;
  // Shared, so that every later call throws a write's error. It is destroyed first, which waits.
  std::shared_future<void> write_;
};

}  // namespace slotlog::storage
