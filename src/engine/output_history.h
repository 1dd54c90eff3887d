#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "engine/block_pool.h"
#include "engine/day_history.h"
#include "engine/output_files.h"
#include "protocol/engine_messages.h"

namespace slotlog::engine {

// A reader's position in one output.
struct OutputCursor {
  OutputId output_id = 0;
  std::uint64_t next_sequence = 1;
  // If set, the record with `next_sequence` starts, or will start, at `offset` of this block.
  std::shared_ptr<const OutputBlock> block;
  std::size_t offset = 0;
  std::shared_ptr<BlockRead> pending_read;
  // Of a read that must be repeated.
  MonotonicTime retry_time{};
  std::shared_ptr<TableCache> table_cache;
  // It has passed messages that no intact block had.
  bool has_skipped_gap = false;

  [[nodiscard]] bool may_skip_gap() const {
    return has_skipped_gap ||
           (pending_read && pending_read->is_done.load() && pending_read->block &&
            next_sequence < pending_read->block->first_sequence);
  }
};

// Where the output continues after a Restore.
struct OutputRestart {
  std::uint64_t index = 0;
  std::uint64_t restore_number = 0;
  // The EngineDigest::output at `index`.
  ObjectDigest output;
  MessageCounts message_counts;
  DayHistory days;
};

// Every output by sequence. The newest blocks are in memory and the others on disk. No
// method blocks.
class OutputHistory {
 public:
  // `wake` is called from other threads when a cursor or the backlog may have advanced.
  OutputHistory(Context& context, const StoredOutput& stored, std::function<void()> wake);

  // Invalidates all cursors.
  void restart_history(const OutputRestart& restart);
  // `record` is an encoded OutputRecord.
  void append_record(OutputId output_id, ByteSpan record);
  // Follows the output of the entry `index`, at which a snapshot was taken.
  void finish_segment(std::uint64_t index, bool ends_chain);
  // No block may hold records of two days.
  void set_days(const DayHistory& days) { days_ = days; }
  [[nodiscard]] const DayHistory& get_days() const { return days_; }
  // False while the disk is too far behind.
  [[nodiscard]] bool has_room() const;

  [[nodiscard]] std::uint64_t get_last_sequence(OutputId output_id) const {
    return last_sequences_.get_value(output_id);
  }
  // Moves `cursor` past the messages that this engine lacks, and returns the chunk at that position
  // with `stream_id` unset. It has no records if they have not been produced or read yet.
  protocol::OutputChunk read_chunk(OutputCursor& cursor);

 private:
  struct RecentBlocks {
    std::shared_ptr<OutputBlock> open_block = std::make_shared<OutputBlock>();
    // Those directly before it, oldest first.
    std::deque<std::shared_ptr<const OutputBlock>> cached_blocks;
  };

  void seal_block(OutputId output_id);
  void trim_cache();
  bool locate_block(OutputCursor& cursor);
  std::shared_ptr<const OutputBlock> find_block(OutputCursor& cursor);

  BlockPool pool_;
  OutputFiles files_;
  OutputMap<RecentBlocks> recent_blocks_;
  // It is separate because every pass scans it.
  MessageCounts last_sequences_;
  DayHistory days_;
  // The output of each cached block, in file order. The cache has every block that is not written.
  std::deque<OutputId> cached_ids_;
  std::uint64_t cached_bytes_ = 0;
  std::uint64_t cached_capacity_ = 0;
};

}  // namespace slotlog::engine
