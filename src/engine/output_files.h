#pragma once

#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "engine/context.h"
#include "storage/format/aligned_buffer.h"

namespace slotlog::engine {

// Consecutive OutputRecords of one firm.
struct OutputBlock {
  std::uint64_t first_sequence = 1;
  std::uint64_t end_sequence = 1;
  ByteVector records;
};

struct BlockRead {
  std::atomic<bool> is_done = false;
  // For a damaged or missing block, an empty one at its end. Null if the read must be repeated.
  std::shared_ptr<const OutputBlock> block;
};

// These functions block, and any thread may call them.

// The first indexes of the finished segments that are not pending, in ascending order.
[[nodiscard]] std::vector<std::uint64_t> list_output_segments(const Context& context);
// Those of Context::expected_segments.
[[nodiscard]] std::vector<std::uint64_t> list_expected_segments(const Context& context);
[[nodiscard]] bool has_output_segment(const Context& context, std::uint64_t first_index);
// Nothing if both of its index files are missing or damaged.
[[nodiscard]] std::optional<OutputSegment> load_output_segment(const Context& context,
                                                               std::uint64_t first_index);
// The result is as in BlockRead. It adds a damaged block to Context::damaged_blocks.
[[nodiscard]] std::shared_ptr<const OutputBlock> load_block(const Context& context,
                                                            const BlockLocation& location);
[[nodiscard]] bool is_block_intact(const Context& context, const BlockLocation& location);
// A list of OutputVotes, indexed by signer. A missing one is all zeros.
[[nodiscard]] ByteVector read_output_votes(const Context& context, std::uint64_t first_index);
// Has no effect unless its segment is stored.
void write_output_vote(const Context& context, const protocol::OutputVote& vote);
// Whether the segment has a file of digests, valid or not.
[[nodiscard]] bool has_block_digests(const Context& context, std::uint64_t first_index);
[[nodiscard]] std::vector<BlockDigest> load_block_digests(const Context& context,
                                                          std::uint64_t first_index);
// Nothing if the segment's file of digests lacks the block, as in the files of 0.3.0.
[[nodiscard]] std::optional<crypto::Digest> find_block_digest(const Context& context,
                                                              const BlockLocation& location);
// Has no effect unless `segment` is stored and its file of digests differs.
void repair_block_digests(const Context& context, const OutputSegment& segment,
                          std::span<const BlockDigest> digests);
// Replaces a missing or damaged index file of a segment by the other one.
void repair_index_files(const Context& context, std::uint64_t first_index);
// If an expected segment has no valid index file, it is no longer expected, and the result is its
// last index.
[[nodiscard]] std::optional<std::uint64_t> take_lost_segment(const Context& context,
                                                             std::uint64_t first_index);
// `records` has the size and the checksum of `location`. Returns false if no index has that block.
bool rewrite_block(const Context& context, const BlockLocation& location, ByteSpan records);
// Whether a stored segment has entries both inside and outside the range.
[[nodiscard]] bool splits_stored_segment(const Context& context, std::uint64_t first_index,
                                         std::uint64_t last_index);
// Renames the file at `blocks_path` to that of `segment`, and writes its index file. It replaces
// the stored segments that start in its range.
void install_output_segment(const Context& context, const OutputSegment& segment,
                            std::span<const BlockDigest> digests,
                            const std::filesystem::path& blocks_path);
// Whether the first `message_counts[N]` messages of each firm N are stored.
[[nodiscard]] bool has_output_from_start(const Context& context,
                                         std::span<const std::uint64_t> message_counts);
// The last index of the stored segments of disk format 1, or 0 if there is none. Nothing if the
// engine has no output directory.
[[nodiscard]] std::optional<std::uint64_t> find_last_legacy_output_index(const Context& context);

// Stores each segment as a file of blocks and an index file, on background threads. A failed write
// is reported and retried, while its blocks stay in memory and no later snapshot is signed.
class OutputFiles {
 public:
  // `on_progress` is called from the background threads. `context` must outlive this object.
  OutputFiles(Context& context, std::function<void()> on_progress);
  ~OutputFiles() { should_retry_.store(false); }

  // Deletes the segments that end above `valid_index`, and returns those that end at or below
  // `restored_index`. Those in between are pending: they wait in a subdirectory until a replay
  // replaces them or a later call returns them. Blocks until earlier writes have finished.
  std::vector<OutputSegment> recover_segments(std::uint64_t restored_index,
                                              std::uint64_t valid_index);

  // The blocks of a segment follow each other from offset 0.
  void append_block(const BlockLocation& location, std::shared_ptr<const OutputBlock> block);
  // Syncs the segment, and then sets Context::synced_output_index.
  void finish_segment(const OutputSegment& segment);
  void remove_segment(std::uint64_t first_index);
  // The appended bytes that have not reached their file. Their blocks are kept alive.
  [[nodiscard]] std::uint64_t get_backlog_bytes() const { return backlog_bytes_.load(); }

  // Dropping the result cancels the read.
  std::shared_ptr<BlockRead> read_block(const BlockLocation& location);

 private:
  void post_write(std::function<void()> job);
  // Repeats `job` while it throws std::system_error and `should_retry_` is set.
  void retry_write(const std::function<void()>& job);
  void buffer_block(const BlockLocation& location, std::shared_ptr<const OutputBlock> block);
  void write_buffer();
  void remove_pending_segments(std::uint64_t replayed_index) const;

  Context* context_;
  std::filesystem::path directory_;
  std::filesystem::path pending_directory_;
  std::function<void()> on_progress_;
  std::atomic<std::uint64_t> backlog_bytes_ = 0;
  std::atomic<bool> should_retry_ = true;

  // The writer's: the end of a segment from an aligned offset on, and its blocks not yet written.
  std::uint64_t buffer_segment_ = 0;
  std::uint64_t buffer_offset_ = 0;
  std::size_t buffer_size_ = 0;
  storage::AlignedBuffer buffer_;
  std::vector<std::shared_ptr<const OutputBlock>> buffered_blocks_;
  // Of all blocks of that segment.
  std::vector<BlockDigest> block_digests_;
  // Later jobs are then skipped, so that no index file or snapshot covers unwritten blocks.
  bool has_abandoned_write_ = false;
  MonotonicTime next_report_time_{};

  // Their destructors abandon the jobs that have not started.
  boost::asio::thread_pool writer_{1};
  boost::asio::thread_pool reader_{1};
};

}  // namespace slotlog::engine
