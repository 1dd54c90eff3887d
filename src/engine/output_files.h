#pragma once

#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <deque>
#include <functional>

#include "engine/context.h"
#include "engine_store/stored_output.h"

namespace slotlog::engine {

struct BlockRead {
  std::atomic<bool> is_done = false;
  // An empty one at the end of the messages that are lost. Null if the read must be
  // repeated.
  std::shared_ptr<const OutputBlock> block;
};

// The written blocks of a segment that the store does not list yet.
struct OpenSegment {
  OpenSegment(std::uint64_t index, std::uint64_t number)
      : first_index(index), restore_number(number) {}

  const std::uint64_t first_index;
  const std::uint64_t restore_number;
  std::mutex mutex;
  // It stays valid when the file is renamed.
  std::shared_ptr<const File> file;
  std::map<OutputId, std::vector<Extent>> output_blocks;
};

// Hashes and writes the output, and reads it back, on background threads. A failed write is
// reported and retried, while its blocks stay in memory and no later snapshot is stored.
class OutputFiles {
 public:
  // `on_progress` is called from the background threads. The references must outlive this object.
  OutputFiles(Context& context, const StoredOutput& stored, std::function<void()> on_progress);
  ~OutputFiles() { is_stopping_.store(true); }

  // The next segment follows the entry `index`, and the one whose index has the digest `output`.
  void restart_chain(std::uint64_t index, std::uint64_t restore_number, const ObjectDigest& output);
  void append_block(OutputId output_id, std::shared_ptr<const OutputBlock> block);
  // Passes the segment to Context::finished_segments once it is synced.
  void finish_segment(std::uint64_t index, bool ends_chain);
  // The appended bytes that cannot be read back yet.
  [[nodiscard]] std::uint64_t get_backlog_bytes() const { return backlog_bytes_.load(); }

  // Reads the output's first block that ends above `sequence`. The messages from `end_sequence` on
  // may be unwritten. Dropping the result cancels the read.
  std::shared_ptr<BlockRead> read_block(OutputId output_id, std::uint64_t sequence,
                                        std::uint64_t end_sequence,
                                        std::shared_ptr<TableCache> cache);

 private:
  void post_blocks();
  void write_buffer();
  [[nodiscard]] std::optional<StoredOutput::BlockRead> find_block(OutputId output_id,
                                                                  std::uint64_t sequence,
                                                                  TableCache& cache);
  [[nodiscard]] std::shared_ptr<const OutputBlock> load_block(OutputId output_id,
                                                              std::uint64_t sequence,
                                                              std::uint64_t end_sequence,
                                                              TableCache& cache);

  Context* context_;
  const StoredOutput* stored_;
  std::function<void()> on_progress_;
  std::atomic<std::uint64_t> backlog_bytes_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::mutex mutex_;
  // Oldest first. One expires when the store lists it.
  std::deque<std::weak_ptr<OpenSegment>> open_segments_;

  // The caller's. They have been appended, but not yet passed to the writer.
  std::vector<std::pair<OutputId, std::shared_ptr<const OutputBlock>>> unposted_blocks_;
  std::size_t unposted_bytes_ = 0;

  // The writer's.
  std::shared_ptr<OpenSegment> segment_;
  std::optional<SegmentWriter> segment_writer_;
  std::vector<Extent> buffered_blocks_;
  ObjectDigest chain_digest_;
  // No segment is finished from then until the next restart_chain().
  bool has_abandoned_write_ = false;
  MonotonicTime next_report_time_{};

  // Their destructors abandon the jobs that have not started.
  boost::asio::thread_pool writer_{1};
  boost::asio::thread_pool reader_{1};
};

}  // namespace slotlog::engine
