#pragma once

#include "engine_store/engine_store.h"

namespace slotlog::engine {

// Reads all stored files in a cycle, so that damage is repaired while a peer has its copy. It marks
// what is damaged as incomplete.
class StoreScrubber {
 public:
  // `store` must outlive this object.
  explicit StoreScrubber(EngineStore& store) : store_(&store) {}

  // Reads one table or block, and every 10 s the snapshots.
  void poll_scrub(MonotonicTime now);
  // Whether the latest call found something to read.
  [[nodiscard]] bool is_scanning() const { return is_scanning_; }

 private:
  void check_files();
  void start_segment(const StoredSegment& segment);
  void mark_damaged(FileKind kind, std::uint64_t first_index);

  EngineStore* store_;
  // The segment that is being read, or was read last.
  SegmentName segment_;
  std::optional<SegmentScan> scan_;
  bool is_scanning_ = false;
  MonotonicTime cycle_time_{};
  std::optional<MonotonicTime> file_check_time_;
};

}  // namespace slotlog::engine
