#pragma once

#include <deque>
#include <optional>

#include "base/rate_limiter.h"
#include "protocol/engine_messages.h"

namespace slotlog::client {

// The streams that one engine has yet to be asked for again. Each request costs a signature, so the
// streams take turns at a bounded rate: an engine that refuses them all, or keeps closing its link,
// must not delay the other engines' output.
class ReopenQueue {
 public:
  static constexpr Duration kInterval = std::chrono::milliseconds(5);
  static constexpr int kBurstCount = protocol::kMaxOutputStreamsPerLink;

  [[nodiscard]] bool is_empty() const { return stream_ids_.empty(); }
  void add_stream(std::uint64_t stream_id) { stream_ids_.push_back(stream_id); }
  void clear_streams() { stream_ids_.clear(); }

  // The next stream, if the rate allows one. The rate does not apply if `is_engine_required`: the
  // output then waits for this engine.
  std::optional<std::uint64_t> take_stream(MonotonicTime now, bool is_engine_required = false) {
    if (is_empty()) return std::nullopt;
    if (!is_engine_required && !limiter_.try_charge(now, kInterval, kBurstCount * kInterval)) {
      return std::nullopt;
    }
    const std::uint64_t stream_id = stream_ids_.front();
    stream_ids_.pop_front();
    return stream_id;
  }

 private:
  std::deque<std::uint64_t> stream_ids_;
  RateLimiter limiter_;
};

}  // namespace slotlog::client
