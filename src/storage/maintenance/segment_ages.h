#pragma once

#include <deque>

#include "base/bytes.h"
#include "base/time.h"
#include "storage/format/options.h"

namespace slotlog::storage {

// The entries before `end_index` have been in closed segments for at least `age_ns`.
struct StoredSegmentAge {
  protocol::LogIndex end_index{};
  std::uint64_t age_ns = 0;
};

struct StoredSegmentAges {
  protocol::ClusterId cluster;
  // Names the monotonic clock, and the time on it to which the ages refer.
  ByteSpan clock_id;
  std::uint64_t time_ns = 0;
  // A list of StoredSegmentAge, newest first.
  ByteSpan ages;
};

// A section of the manifest: how long ago this replica saw each segment closed. It uses only the
// monotonic clock, so no wall clock expires a segment. The time from the last store before a reboot
// to the next start is unknown, and does not count.
class SegmentAges {
 public:
  // `options` must outlive this object.
  explicit SegmentAges(const Options& options);

  // Records that the entries before `end_index` are in closed segments at `now`.
  void add_close(protocol::LogIndex end_index, MonotonicTime now);
  // A lower bound for the entries before `end_index`; zero if no close covers them.
  [[nodiscard]] Duration get_age(protocol::LogIndex end_index, MonotonicTime now) const;
  // Keeps the ages for `end_index` and higher ones.
  void forget_closes_before(protocol::LogIndex end_index);
  // Stores the ages once a minute. Blocks on the disk.
  void poll_store(MonotonicTime now);

 private:
  struct Close {
    protocol::LogIndex end_index{};
    MonotonicTime time;
  };

  const Options* options_;
  std::string clock_id_;
  // Both fields ascend.
  std::deque<Close> closes_;
  MonotonicTime store_time_{};
};

}  // namespace slotlog::storage
