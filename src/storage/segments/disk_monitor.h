#pragma once

#include <atomic>
#include <mutex>

#include "base/time.h"
#include "storage/format/options.h"

namespace slotlog::storage {

enum class DiskLevel : std::uint8_t {
  kNormal,
  // Below the warning threshold.
  kLow,
  // Only the reserve is left, so the replica stores no new batch unless an engine's record waits.
  kFull,
};

struct DiskSpace {
  std::uint64_t capacity_bytes = 0;
  std::uint64_t available_bytes = 0;
  // What the log may still grow by: the available bytes less the reserve and the unwritten log.
  std::uint64_t headroom_bytes = 0;
  DiskLevel level = DiskLevel::kNormal;

  [[nodiscard]] bool has_headroom(std::uint64_t byte_count) const {
    return capacity_bytes == 0 || headroom_bytes >= byte_count;
  }
};

// Watches the file system of the data directory or that of its segments, whichever has less space,
// and reports each change of level.
class DiskMonitor {
 public:
  // `options` must outlive this object.
  explicit DiskMonitor(const Options& options) : options_(&options) {}

  // One thread. `unwritten_bytes` are in the buffer and not yet in a segment.
  DiskLevel measure_space(std::uint64_t unwritten_bytes);
  // The same thread, after measure_space(). Whether batches must stop. After a request they may use
  // half of the reserve for a second.
  bool is_exhausted(std::uint64_t unwritten_bytes, bool is_reserve_requested, MonotonicTime now);
  // Any thread, without a lock.
  [[nodiscard]] bool is_full() const { return is_full_.load(std::memory_order_relaxed); }
  // The latest measurement. Any thread.
  [[nodiscard]] DiskSpace get_space() const;

 private:
  void report_level(const std::filesystem::path& directory, const DiskSpace& space) const;

  const Options* options_;
  mutable std::mutex mutex_;
  DiskSpace space_;
  std::atomic<bool> is_full_ = false;
  MonotonicTime reserve_end_time_;
};

}  // namespace slotlog::storage
