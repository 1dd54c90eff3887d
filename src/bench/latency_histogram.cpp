#include "bench/latency_histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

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

LatencySummary summarize_histogram(const LatencyHistogram& histogram) {
  return {histogram.get_count(), histogram.compute_quantile(0.5), histogram.compute_quantile(0.99)};
}

}  // namespace slotlog::bench
