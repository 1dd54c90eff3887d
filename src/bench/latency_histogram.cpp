#include "bench/latency_histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "base/prefetch.h"

namespace slotlog::bench {
namespace {

constexpr unsigned kPrecisionBits = 6;
constexpr std::size_t kBucketsPerOctave = std::size_t{1} << kPrecisionBits;

std::size_t get_bucket_index(std::uint64_t value) {
  const std::size_t shift = std::bit_width((value >> kPrecisionBits) | 1) - 1;
  return shift * kBucketsPerOctave + (value >> shift);
}

Duration get_bucket_midpoint(std::size_t index) {
  const std::size_t shift = std::max<std::size_t>(index / kBucketsPerOctave, 1) - 1;
  const std::uint64_t lowest = (index - shift * kBucketsPerOctave) << shift;
  return Duration(lowest + (std::uint64_t{1} << shift) / 2);
}

}  // namespace

void LatencyHistogram::reserve_range(Duration latency) {
  bucket_counts_.resize(std::max(bucket_counts_.size(), get_bucket_index(latency.count()) + 1));
}

void LatencyHistogram::record_latency(Duration latency) {
  const std::size_t index = get_bucket_index(std::max(latency, Duration::zero()).count());
  if (index >= bucket_counts_.size()) bucket_counts_.resize(index + kBucketsPerOctave);
  ++bucket_counts_[index];
  ++count_;
  maximum_ = std::max(maximum_, latency);
}

void LatencyHistogram::prefetch_bucket(Duration latency) const {
  const std::size_t index = get_bucket_index(std::max(latency, Duration::zero()).count());
  if (index < bucket_counts_.size()) prefetch_for_write(&bucket_counts_[index]);
}

void LatencyHistogram::add_histogram(const LatencyHistogram& other) {
  bucket_counts_.resize(std::max(bucket_counts_.size(), other.bucket_counts_.size()));
  for (std::size_t index = 0; index < other.bucket_counts_.size(); ++index) {
    bucket_counts_[index] += other.bucket_counts_[index];
  }
  count_ += other.count_;
  maximum_ = std::max(maximum_, other.maximum_);
}

Duration LatencyHistogram::compute_quantile(double quantile) const {
  const auto rank = static_cast<std::uint64_t>(std::ceil(quantile * static_cast<double>(count_)));
  std::uint64_t cumulative_count = 0;
  for (std::size_t index = 0; index < bucket_counts_.size(); ++index) {
    cumulative_count += bucket_counts_[index];
    if (cumulative_count >= rank) return std::min(get_bucket_midpoint(index), maximum_);
  }
  return maximum_;
}

void DeferredRecorder::record_latency(LatencyHistogram& histogram, Duration latency) {
  histogram.prefetch_bucket(latency);
  replace_oldest({&histogram, latency});
}

void DeferredRecorder::flush_latencies() {
  for (std::size_t count = 0; count < samples_.size(); ++count) replace_oldest({});
}

void DeferredRecorder::replace_oldest(Sample sample) {
  const Sample oldest = std::exchange(samples_[sample_count_++ % samples_.size()], sample);
  if (oldest.histogram != nullptr) oldest.histogram->record_latency(oldest.latency);
}

LatencySummary summarize_histogram(const LatencyHistogram& histogram) {
  return {histogram.get_count(), histogram.compute_quantile(0.5), histogram.compute_quantile(0.99)};
}

}  // namespace slotlog::bench
