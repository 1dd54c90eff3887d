#pragma once

#include "storage/format/options.h"
#include "storage/segments/archived_segments.h"

// Decides which segment files of a directory form one log. They may overlap, and may hold entries
// that a recovery made void, so only equal positions link two files.
namespace slotlog::storage {

// What the first and the last valid block of a file state.
struct SegmentFile : ArchivedSegment {
  // Nothing if the first two blocks are damaged.
  std::optional<protocol::LogTip> parent;
  // Nothing if no block is valid. `cluster` has the generation that wrote that block.
  std::optional<protocol::LogTip> tip;
  protocol::ClusterId cluster;
  // The end of the last valid block, if invalid bytes follow it or the name states a later index.
  std::optional<std::uint64_t> damage_offset;
  // That damage is only that the file ends within a block, as it may while it is written.
  bool is_cut = false;

  // link_segment_files() sets the remaining fields.

  // The last of its batches that belong to the log. Nothing if it is unreadable or of another
  // history.
  std::optional<std::uint64_t> last_batch_number;
  // The latest generation whose log is known to contain those batches.
  std::uint64_t confirming_generation = 0;
  // The selected files cover the log, and have distinct ids.
  bool is_selected = false;
  // It is selected, and contains the parent position of the next selected file.
  bool is_linked = false;
  // It contradicts the log, and no later generation explains that.
  bool is_conflicting = false;

  // Whether it is readable, and its last batch does not belong to the log.
  [[nodiscard]] bool has_other_history() const {
    return tip && last_batch_number != tip->position.batch_number;
  }
};

// The log through `batch_number`, which may be the batch before the segment at `path`. Nothing if
// the segment lacks it.
std::optional<protocol::LogTip> read_segment_tip(const std::filesystem::path& path,
                                                 std::uint64_t batch_number);

// In the order of list_archived_segments(). Reads the first and the last frame of each file.
std::vector<SegmentFile> read_segment_files(const std::filesystem::path& directory);
std::vector<SegmentFile> read_segment_files(std::span<const ArchivedSegment> segments);

// Follows the chain backwards from the highest tip that the newest generation does not contradict,
// and does the same before each gap. If that leaves out entries of a file that precede its
// first void index in `indexes`, the file gets the last of those as its `tip` and is linked as
// such.
void link_segment_files(std::span<SegmentFile> files, const FirstVoidIndexes& indexes = {});

}  // namespace slotlog::storage
