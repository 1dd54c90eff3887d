#pragma once

#include "storage/segments/segment_sequence.h"

// A replica continues its log at the first damaged block. The valid blocks after it may be the last
// copies of committed batches, so they move to a subdirectory `detached-<generation>-<N>`, which
// has the layout of a data directory. Operator recovery reads those of its own generation.
namespace slotlog::storage {

// What segments hold beyond a valid prefix of the log.
struct LogSuffix {
  // An unreadable page counts as one.
  bool has_blocks = false;
  // The end of the log that was synced once, at least that of the prefix. It excludes the blocks
  // after a gap in the last flush, which a power loss leaves without any damage.
  protocol::LogTip synced_tip;
};

// `end`, if set, is the end of a block at or before `prefix_tip`.
LogSuffix scan_log_suffix(const SegmentCatalog& catalog, const protocol::LogTip& prefix_tip,
                          std::optional<SegmentEnd> end = std::nullopt);

// Those of the generation of `options`.
std::vector<std::filesystem::path> list_detached_directories(const Options& options);

// Durably copies the segment `first` to a new detached directory and moves the later segments
// there, so that the log can be continued within `first`.
void detach_segments(const Options& options, SegmentId first);

// Durably writes `records`, which continue `parent`, to a new detached directory.
void detach_records(const Options& options, const protocol::LogTip& parent, ByteSpan records);

// Durably moves the tables above `last_batch_number`, if there are any, to a new detached
// directory, and removes their entries from the checkpoint journal.
void detach_checkpoints(const Options& options, std::uint64_t last_batch_number);

}  // namespace slotlog::storage
