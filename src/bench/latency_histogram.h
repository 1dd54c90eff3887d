#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/time.h"

namespace slotlog::bench {

// A log-linear histogram whose quantiles are within 0.8% of the exact value.
class LatencyHistogram {
 public:
  // Allocates for latencies up to `latency`, so that recording them causes no page fault.
  void reserve_range(Duration latency);
  void record_latency(Duration latency);
  // Starts loading what record_latency() will change.
  void prefetch_bucket(Duration latency) const;
  void add_histogram(const LatencyHistogram& other);

  [[nodiscard]] std::uint64_t get_count() const { return count_; }
  [[nodiscard]] Duration get_maximum() const { return maximum_; }
  // `quantile` is in (0, 1]. Returns zero if the histogram is empty.
  [[nodiscard]] Duration compute_quantile(double quantile) const;

 private:
  std::vector<std::uint64_t> bucket_counts_;
  std::uint64_t count_ = 0;
  Duration maximum_{};
};

// Records each latency a few calls after it has prefetched the bucket. With thousands of
// histograms, an immediate update would miss the cache and delay the thread's next order.
class DeferredRecorder {
 public:
  // `histogram` must stay valid until flush_latencies().
  void record_latency(LatencyHistogram& histogram, Duration latency);
  void flush_latencies();

 private:
  struct Sample {
    LatencyHistogram* histogram = nullptr;
    Duration latency{};
  };

  void replace_oldest(Sample sample);

  std::array<Sample, 8> samples_{};
  std::size_t sample_count_ = 0;
};

// What the report keeps of a window's or a firm's histogram.
struct LatencySummary {
  std::uint64_t committed_count = 0;
  Duration p50{};
  Duration p99{};
};

[[nodiscard]] LatencySummary summarize_histogram(const LatencyHistogram& histogram);

}  // namespace slotlog::bench
