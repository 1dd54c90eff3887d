#pragma once

#include <algorithm>

#include "base/time.h"
#include "ring/geometry.h"

namespace slotlog::link {

// Finds out, from the replies to probes, that the path works while the TLS stream delivers nothing.
// TCP does that after an outage, until its retransmission timeout: at least 200 ms before Linux
// 6.15.
class StreamStallDetector {
 public:
  // The delay before a watch's first probe doubles up to `max_probe_delay` while probes keep
  // showing that the stream delivers.
  explicit StreamStallDetector(Duration max_probe_delay)
      : max_probe_delay_(std::max(max_probe_delay, kMinProbeDelay)) {}

  // The stream may be unable to deliver the slots before `end`.
  void watch_position(ring::Position end, MonotonicTime now) {
    latest_end_ = end;
    if (!is_watching()) start_watching(now);
  }

  void stop_watching() { probe_time_ = MonotonicTime::max(); }

  [[nodiscard]] MonotonicTime get_probe_time() const { return probe_time_; }
  // The intervals grow with the outage, which they therefore extend by a quarter at most.
  void note_probe(MonotonicTime now) {
    last_probe_time_ = now;
    const Duration age = now - start_time_;
    probe_time_ = age > kMaxAge ? MonotonicTime::max() : now + std::max(kMinInterval, age / 4);
  }

  void note_acknowledgment(ring::Position position, MonotonicTime now) {
    if (!is_watching() || position < watched_end_) return;
    if (last_probe_time_ > start_time_) probe_delay_ = std::min(2 * probe_delay_, max_probe_delay_);
    probe_time_ = MonotonicTime::max();
    if (position < latest_end_) start_watching(now);
  }

  // Call after note_acknowledgment() for the reply to a probe of `send_time`. Returns true, and
  // stops watching, if the stream made no progress during a whole round trip.
  [[nodiscard]] bool check_reply(ring::Position position, MonotonicTime send_time,
                                 MonotonicTime now) {
    if (!is_watching()) return false;
    if (position == reply_position_ && send_time >= reply_time_) {
      probe_time_ = MonotonicTime::max();
      return true;
    }
    reply_position_ = position;
    reply_time_ = now;
    probe_time_ = now + kMinInterval;
    return false;
  }

 private:
  static constexpr Duration kMinInterval = std::chrono::milliseconds(1);
  static constexpr Duration kMinProbeDelay = 2 * kMinInterval;
  static constexpr Duration kBackoffLifetime = std::chrono::seconds(1);
  // A longer outage closes the connection.
  static constexpr Duration kMaxAge = std::chrono::seconds(3);

  [[nodiscard]] bool is_watching() const { return probe_time_ != MonotonicTime::max(); }
  void start_watching(MonotonicTime now) {
    watched_end_ = latest_end_;
    start_time_ = now;
    if (now - last_probe_time_ > kBackoffLifetime) probe_delay_ = kMinProbeDelay;
    probe_time_ = now + probe_delay_;
    reply_time_ = MonotonicTime::max();
  }

  Duration max_probe_delay_;
  Duration probe_delay_ = kMinProbeDelay;
  MonotonicTime last_probe_time_;
  ring::Position watched_end_ = 0;
  ring::Position latest_end_ = 0;
  MonotonicTime start_time_;
  MonotonicTime probe_time_ = MonotonicTime::max();
  ring::Position reply_position_ = 0;
  MonotonicTime reply_time_;
};

}  // namespace slotlog::link
