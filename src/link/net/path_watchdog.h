#pragma once

#include <utility>

#include "base/time.h"

namespace slotlog::link {

// Tells a path that has stopped carrying datagrams from an outage or a peer that is not polling,
// which a new connection would not cure. While probes fail, the link pings over its TLS stream. The
// path has failed if the peer keeps answering there.
class PathWatchdog {
 public:
  // Follows each probe, with SendWindow::get_failed_probe_count(). Returns whether a ping is due.
  // `is_behind` says that the reply may be waiting in this process, which defers the ping like a
  // pong.
  [[nodiscard]] bool note_probe(unsigned failed_probe_count, bool is_behind, MonotonicTime now) {
    if (failed_probe_count == 1) {
      pong_count_ = 0;
      ping_time_ = now;
    }
    return !awaits_pong_ && now >= ping_time_ + (is_behind ? kMaxDeferral : kPingInterval);
  }
  void note_ping(MonotonicTime now) {
    awaits_pong_ = true;
    ping_time_ = now;
  }
  // Returns true if the path has failed.
  [[nodiscard]] bool handle_pong(unsigned failed_probe_count) {
    return std::exchange(awaits_pong_, false) && failed_probe_count != 0 &&
           ++pong_count_ >= kMaxPongCount;
  }

  void handle_ping(MonotonicTime now) {
    if (pong_time_ == MonotonicTime::max()) pong_time_ = ping_arrival_time_ = now;
  }
  // When to call take_pong().
  [[nodiscard]] MonotonicTime get_pong_time() const { return pong_time_; }
  // `is_behind` says that the peer's probe, or the reply, may be waiting in this process. That
  // defers the pong, but not for ever: a flood can keep a socket full.
  [[nodiscard]] bool take_pong(bool is_behind, MonotonicTime now) {
    if (now < pong_time_) return false;
    const bool is_deferred = is_behind && now < ping_arrival_time_ + kMaxDeferral;
    pong_time_ = is_deferred ? now + kPingInterval : MonotonicTime::max();
    return !is_deferred;
  }

 private:
  static constexpr unsigned kMaxPongCount = 8;
  static constexpr Duration kPingInterval = std::chrono::milliseconds(2);
  static constexpr Duration kMaxDeferral = std::chrono::milliseconds(50);

  // Of the latest ping, or of the first failed probe.
  MonotonicTime ping_time_;
  bool awaits_pong_ = false;
  unsigned pong_count_ = 0;

  MonotonicTime ping_arrival_time_;
  MonotonicTime pong_time_ = MonotonicTime::max();
};

}  // namespace slotlog::link
