#include "fetch/request_window.h"

#include <algorithm>
#include <limits>

namespace slotlog::fetch {
namespace {

constexpr std::size_t kMinChunkSize = 4 * kKibibyte;
// So that the link is busy while a response is handled.
constexpr std::size_t kChunksPerWindow = 4;
// Bounds the duplicates that a stalled link queues.
constexpr std::size_t kMaxRepetitionCount = 8;

}  // namespace

RequestWindow::RequestWindow(const Settings& settings, std::uint64_t first_sequence)
    : settings_(settings),
      next_sequence_(first_sequence),
      first_unanswered_sequence_(first_sequence),
      window_bytes_(get_min_window()) {}

std::size_t RequestWindow::get_min_window() const {
  return kChunksPerWindow * std::min<std::size_t>(kMinChunkSize, settings_.max_chunk_size);
}

// A chunk takes a part of the target delay on the link, because that time looks like a queue.
std::uint32_t RequestWindow::get_chunk_size() const {
  if (is_lossy()) return is_empty() ? settings_.max_chunk_size : 0;
  const std::size_t chunk_count =
      std::min(kChunksPerWindow * (1 + base_round_trip_ / settings_.target_queue_delay),
               kMaxOutstandingRequests);
  const auto size = static_cast<std::uint32_t>(std::min<std::size_t>(
      std::max(window_bytes_ / chunk_count, kMinChunkSize), settings_.max_chunk_size));
  const bool has_room =
      requested_bytes_ + size <= window_bytes_ && requests_.size() < kMaxOutstandingRequests;
  return has_room ? size : 0;
}

std::uint64_t RequestWindow::add_request(std::uint64_t stream, std::uint32_t size,
                                         MonotonicTime now) {
  if (is_empty()) activity_time_ = now;
  requests_.push_back({next_sequence_, stream, size, now});
  requested_bytes_ += size;
  repetition_count_ = 0;
  return next_sequence_++;
}

std::optional<std::uint64_t> RequestWindow::take_ping(MonotonicTime now) {
  if (is_empty() ||
      now < std::max(activity_time_, ping_time_) + settings_.measurement_interval / 4) {
    return std::nullopt;
  }
  ping_time_ = now;
  if (is_lossy() && ++repetition_count_ <= kMaxRepetitionCount) return requests_.back().sequence;
  return next_sequence_++;
}

RequestWindow::Request RequestWindow::pop_request() {
  const Request request = requests_.front();
  requests_.pop_front();
  requested_bytes_ -= request.size;
  return request;
}

std::optional<RequestWindow::Request> RequestWindow::take_lost_request(std::uint64_t sequence) {
  if (is_empty() || sequence <= requests_.front().sequence || sequence >= next_sequence_) {
    return std::nullopt;
  }
  const Request request = pop_request();
  shrink_window(request.size / 2);
  if (is_empty()) ++lost_window_count_;
  return request;
}

std::optional<RequestWindow::Request> RequestWindow::take_answered_request(std::uint64_t sequence,
                                                                           MonotonicTime now) {
  // A second response shows that the request was repeated needlessly.
  if (sequence + 1 == first_unanswered_sequence_) lost_window_count_ = 0;
  if (sequence < first_unanswered_sequence_ || sequence >= next_sequence_) return std::nullopt;
  first_unanswered_sequence_ = sequence + 1;
  activity_time_ = now;
  if (is_empty() || requests_.front().sequence != sequence) return std::nullopt;
  if (repetition_count_ == 0) lost_window_count_ = 0;
  const Duration round_trip = now - requests_.front().send_time;
  // The smallest window builds no queue, so a delay that remains at it is that of the path.
  const bool is_minimal = window_bytes_ == get_min_window() && requested_bytes_ <= window_bytes_;
  base_round_trip_ = is_minimal ? round_trip : std::min(base_round_trip_, round_trip);
  adapt_window(requests_.front().size, round_trip, now);
  return pop_request();
}

// In one round trip the window doubles, grows by an eighth, or loses what exceeds the target. On a
// long path a burst queues although the link is mostly idle, so only a lasting queue counts.
void RequestWindow::adapt_window(std::size_t size, Duration round_trip, MonotonicTime now) {
  const Duration excess_delay = round_trip - base_round_trip_ - settings_.target_queue_delay;
  if (excess_delay <= Duration{}) short_queue_time_ = now;
  if (now - short_queue_time_ > base_round_trip_) {
    shrink_window(size * std::min(excess_delay, round_trip / 2) / round_trip);
  } else if (2 * requested_bytes_ >= window_bytes_) {
    window_bytes_ += excess_delay < -settings_.target_queue_delay / 2 ? size : size / 8;
    window_bytes_ = std::max(std::min(window_bytes_, settings_.max_window_bytes), get_min_window());
  }
}

void RequestWindow::shrink_window(std::size_t size) {
  window_bytes_ = std::max(window_bytes_, get_min_window() + size) - size;
}

bool RequestWindow::advance_measurement(Duration elapsed, MonotonicTime now) {
  if (!is_empty()) interval_duration_ += elapsed;
  if (interval_duration_ < settings_.measurement_interval) return false;
  rate_ = {static_cast<double>(interval_byte_count_) / Seconds(interval_duration_).count(), now};
  interval_duration_ = {};
  interval_byte_count_ = 0;
  return true;
}

double RequestWindow::get_rate(MonotonicTime now) const {
  if (!is_empty() && now >= activity_time_ + settings_.measurement_interval) return -1;
  if (!rate_ || now >= rate_->measurement_time + settings_.probe_interval) {
    return std::numeric_limits<double>::infinity();
  }
  return rate_->bytes_per_second;
}

}  // namespace slotlog::fetch
