#include "engine/timer_driver.h"

#include <algorithm>

namespace slotlog::engine {
namespace {

constexpr Duration kMinRetryDelay = std::chrono::milliseconds(1);
constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(100);

// From `time_ns` to the later `timer_ns`, at most kMaxRetryDelay.
Duration get_bounded_delay(std::uint64_t time_ns, std::uint64_t timer_ns) {
  return Duration(std::min<std::uint64_t>(timer_ns - time_ns, kMaxRetryDelay.count()));
}

}  // namespace

// A tick has the leader's time. If that is behind this host's, the next request waits for the
// difference. A timer that the state machine leaves in the past gets one tick after each other
// entry.
Duration TimerDriver::check_timer() {
  const std::optional<std::uint64_t> timer_ns = state_->get_state_machine().get_timer_ns();
  const bool is_overdue = timer_ns && *timer_ns <= state_->get_timestamp_ns();
  if (!timer_ns || (is_overdue && state_->get_timer_before_tick() == timer_ns) ||
      state_->get_index() < feed_->get_committed_index().value_or(UINT64_MAX)) {
    return Duration::max();
  }
  const std::uint64_t wall_time_ns =
      Duration(std::chrono::system_clock::now().time_since_epoch() +
               std::chrono::seconds(state_->get_registry().get_time_correction().offset_seconds))
          .count();
  const MonotonicTime now = MonotonicTime::clock::now();
  const std::uint64_t timestamp_ns = state_->get_timestamp_ns();
  if (std::exchange(entry_timestamp_ns_, timestamp_ns) != timestamp_ns) entry_time_ = now;
  // Log time may be ahead of this host's clock.
  const std::uint64_t log_time_ns =
      std::max<std::uint64_t>(wall_time_ns, timestamp_ns + Duration(now - entry_time_).count());
  if (log_time_ns < *timer_ns) return get_bounded_delay(log_time_ns, *timer_ns);

  const Duration retry_delay =
      std::max(get_bounded_delay(timestamp_ns, std::max(*timer_ns, timestamp_ns)), kMinRetryDelay);
  if (std::exchange(requested_timer_ns_, *timer_ns) != *timer_ns ||
      now >= request_time_ + retry_delay) {
    request_time_ = now;
    feed_->send_request(protocol::TimerDue{protocol::LogIndex{state_->get_index()}});
  }
  return request_time_ + retry_delay - now;
}

}  // namespace slotlog::engine
