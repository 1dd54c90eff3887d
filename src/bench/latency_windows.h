#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "bench/latency_histogram.h"

namespace slotlog::bench {

inline constexpr Duration kWindowDuration = std::chrono::milliseconds(10);

[[nodiscard]] constexpr std::size_t count_windows(Duration duration) {
  return (duration + kWindowDuration - Duration(1)) / kWindowDuration;
}

// Latency by window of scheduled time, over all generator threads. A window keeps its histogram
// only until every thread has contributed, so a long run needs 24 bytes per window. Thread-safe.
class WindowTable {
 public:
  WindowTable(std::size_t window_count, std::size_t contributor_count)
      : contributor_count_(contributor_count), summaries_(window_count) {}

  // Each contributor calls this at most once per window.
  void add_contribution(std::size_t window_index, const LatencyHistogram& histogram);
  // Summarizes the windows that lack a contribution, and returns all windows.
  [[nodiscard]] std::vector<LatencySummary> take_summaries();

 private:
  struct PartialWindow {
    LatencyHistogram histogram;
    std::size_t contribution_count = 0;
  };

  std::mutex mutex_;
  std::size_t contributor_count_;
  std::map<std::size_t, PartialWindow> partial_windows_;
  std::vector<LatencySummary> summaries_;
};

// One thread's windows that still have unresolved orders.
class WindowRecorder {
 public:
  explicit WindowRecorder(WindowTable& table) : table_(&table) {}

  void record_latency(Duration scheduled_offset, Duration latency);
  // Contributes the windows that end by `offset`. No order scheduled before it may commit later.
  void flush_windows_before(Duration offset);

 private:
  WindowTable* table_;
  std::size_t first_index_ = 0;
  std::deque<LatencyHistogram> histograms_;
};

}  // namespace slotlog::bench
