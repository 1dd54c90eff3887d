#pragma once

#include <boost/container/deque.hpp>
#include <deque>
#include <memory>
#include <vector>

#include "engine/day_history.h"
#include "engine/output_files.h"
#include "protocol/engine_messages.h"

namespace slotlog::engine {

// A reader's position in one firm's output.
struct OutputCursor {
  std::uint32_t firm = 0;
  std::uint64_t next_sequence = 1;
  // If set, the record with `next_sequence` starts, or will start, at `offset` of this block.
  std::shared_ptr<const OutputBlock> block;
  std::size_t offset = 0;
  std::shared_ptr<BlockRead> pending_read;
  // It has passed, or is about to pass, messages that no intact block had.
  bool has_skipped_gap = false;

  [[nodiscard]] bool has_read_damaged_block() const {
    return pending_read && pending_read->is_done.load() && pending_read->block &&
           pending_read->block->records.empty();
  }
};

// Every firm's output by sequence. The newest blocks are in memory and the others on disk. No
// method but restart_history() blocks.
class OutputHistory {
 public:
  // `wake` is called from other threads when a cursor or the backlog may have advanced.
  OutputHistory(Context& context, std::function<void()> wake);

  // Continues after the entry `index`, when firm N has `message_counts[N]` messages. Stored output
  // up to `valid_index` is kept. Invalidates all cursors.
  void restart_history(std::uint64_t index, std::uint64_t valid_index,
                       std::span<const std::uint64_t> message_counts);
  // `record` is an encoded OutputRecord.
  void append_record(std::uint32_t firm, ByteSpan record);
  // Follows the output of the entry `index`, at which a snapshot was taken.
  void finish_segment(std::uint64_t index);
  // `segment` is on disk, and lies in a gap below the index of restart_history().
  void insert_segment(const OutputSegment& segment);
  // No block may hold records of two days.
  void set_days(const DayHistory& days) { days_ = days; }
  [[nodiscard]] const DayHistory& get_days() const { return days_; }
  // Of the oldest finished segment that no gap follows; UINT64_MAX without one.
  [[nodiscard]] std::uint64_t get_first_index() const;
  // False while the disk is too far behind.
  [[nodiscard]] bool has_room() const;

  [[nodiscard]] std::uint64_t get_last_sequence(std::uint32_t firm) const {
    return firm < last_sequences_.size() ? last_sequences_[firm] : 0;
  }
  // Moves `cursor` past the messages that this engine lacks, and returns the chunk at that position
  // with `stream_id` unset. It has no records if they have not been produced or read yet.
  protocol::OutputChunk read_chunk(OutputCursor& cursor);

 private:
  struct CachedBlock {
    BlockLocation location;
    std::shared_ptr<const OutputBlock> block;
  };
  // malloc() serves small requests from the chunks that this thread has freed, which are the
  // applying thread's. Keeping those for as long as the output would fragment that thread's heap.
  using BlockList =
      boost::container::deque<BlockLocation, void,
                              boost::container::deque_options_t<boost::container::block_size<64>>>;
  struct Firm {
    std::shared_ptr<OutputBlock> open_block = std::make_shared<OutputBlock>();
    BlockList sealed_blocks;
  };
  struct StoredSegment {
    std::uint64_t first_index = 0;
    std::uint64_t last_index = 0;
    std::uint64_t size = 0;
  };

  Firm& get_firm(std::uint32_t firm);
  void seal_block(std::uint32_t firm);
  void trim_cache();
  void add_segment(const OutputSegment& segment);
  void apply_retention();
  [[nodiscard]] std::uint64_t find_segment_before_gap() const;
  [[nodiscard]] std::uint64_t find_segment_before_possible_gap() const;
  bool locate_block(OutputCursor& cursor);
  std::shared_ptr<const OutputBlock> find_block(OutputCursor& cursor);

  std::uint64_t retention_bytes_;
  OutputFiles files_;
  // Both are indexed by firm. The second is dense because every pass scans it.
  std::vector<Firm> firms_;
  std::vector<std::uint64_t> last_sequences_;
  DayHistory days_;
  OutputSegment open_segment_;
  std::deque<StoredSegment> segments_;
  // The first index of the newest segment after which a firm's sequences have a gap, or 0.
  std::uint64_t segment_before_gap_ = 0;
  std::uint64_t segment_before_possible_gap_ = 0;
  std::uint64_t stored_bytes_ = 0;
  // In file order. It includes every block that has not been written.
  std::deque<CachedBlock> cache_;
  std::uint64_t cached_bytes_ = 0;
  std::uint64_t cached_capacity_ = 0;
};

}  // namespace slotlog::engine
