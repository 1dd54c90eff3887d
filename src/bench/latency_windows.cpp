#include "bench/latency_windows.h"

namespace slotlog::bench {

void WindowTable::add_contribution(std::size_t window_index, const LatencyHistogram& histogram) {
  const std::lock_guard lock(mutex_);
  if (window_index >= summaries_.size()) return;
  PartialWindow& window = partial_windows_[window_index];
  window.histogram.add_histogram(histogram);
  if (++window.contribution_count < contributor_count_) return;
  summaries_[window_index] = summarize_histogram(window.histogram);
  partial_windows_.erase(window_index);
}

std::vector<LatencySummary> WindowTable::take_summaries() {
  const std::lock_guard lock(mutex_);
  for (const auto& [index, window] : partial_windows_) {
    summaries_[index] = summarize_histogram(window.histogram);
  }
  return std::move(summaries_);
}

void WindowRecorder::record_latency(Duration scheduled_offset, Duration latency) {
  const std::size_t index = scheduled_offset / kWindowDuration - first_index_;
  if (index >= histograms_.size()) histograms_.resize(index + 1);
  histograms_[index].record_latency(latency);
}

void WindowRecorder::flush_windows_before(Duration offset) {
  for (const std::size_t end_index = offset / kWindowDuration; first_index_ < end_index;) {
    if (histograms_.empty()) histograms_.emplace_back();
    table_->add_contribution(first_index_++, histograms_.front());
    histograms_.pop_front();
  }
}

}  // namespace slotlog::bench
