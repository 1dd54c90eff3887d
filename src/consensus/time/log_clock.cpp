#include "consensus/time/log_clock.h"

#include <utility>

namespace slotlog::consensus {
namespace {

constexpr Duration kSampleInterval = std::chrono::milliseconds(50);

}  // namespace

void LogClock::advance_time() {
  if (timer_.get_time() < sample_time_ + kSampleInterval) return;
  sample_time_ = timer_.get_time();
  samples_ = {samples_[1], get_log_time()};
}

void LogClock::seal_view() {
  seal_time_ = timer_.get_real_time();
  wall_clocks_.forget_backward_steps();
  uncorrected_offset_.reset();
  set_anchor({});
}

void LogClock::start_view(std::uint64_t start_timestamp_ns) {
  start_timestamp_ = Duration(start_timestamp_ns);
  set_anchor(start_timestamp_);
}

// The new offset replaces the backward steps, or a lying leader could add it to them.
void LogClock::follow_correction(const protocol::TimeCorrection& correction) {
  if (correction == correction_) return;
  uncorrected_offset_ = get_highest_time() - timer_.get_real_time().time_since_epoch();
  correction_ = correction;
  wall_clocks_.confirm_step(correction.wall_time_ns);
  wall_clocks_.forget_backward_steps();
}

Duration LogClock::get_highest_time() const {
  const Duration time = wall_clocks_.get_highest_time() + get_offset();
  if (!uncorrected_offset_) return time;
  return std::max(time, timer_.get_real_time().time_since_epoch() + *uncorrected_offset_);
}

void LogClock::set_anchor(Duration timestamp) {
  anchor_timestamp_ = timestamp;
  anchor_time_ = timer_.get_real_time();
}

Duration LogClock::get_log_time() const {
  const Duration elapsed = timer_.get_real_time() - anchor_time_;
  return std::max(wall_clocks_.get_time() + get_offset(),
                  anchor_timestamp_ + elapsed - elapsed / kSlewDivisor);
}

std::uint64_t LogClock::choose_timestamp() {
  set_anchor(get_log_time());
  return anchor_timestamp_.count();
}

// A correct leader started the view after this replica sealed it. Neither bound depends on this
// view's timestamps, so a faulty leader cannot raise them step by step.
bool LogClock::accept_timestamp(std::uint64_t timestamp_ns) {
  const Duration latest = std::max(get_highest_time() + settings_.max_clock_skew,
                                   start_timestamp_ + (timer_.get_real_time() - seal_time_));
  if (std::cmp_greater(timestamp_ns, latest.count())) return false;
  if (Duration(timestamp_ns) > get_log_time()) set_anchor(Duration(timestamp_ns));
  return true;
}

// Without the third replica either clock may be wrong, and no other leader could take over.
bool LogClock::is_lagging(protocol::ReplicaId leader, std::uint64_t timestamp_ns) const {
  const Duration earliest = std::min(samples_[0], get_log_time()) - settings_.max_clock_skew;
  return std::cmp_less(timestamp_ns, earliest.count()) &&
         wall_clocks_.is_confirmed_by(protocol::get_third_replica(settings_.id, leader));
}

ClockStatus LogClock::get_status(const protocol::LogTip& committed) const {
  ClockStatus status = wall_clocks_.get_status();
  const Duration log_time = std::max(get_log_time(), Duration(committed.timestamp_ns));
  status.log_time_offset = log_time - status.system_time;
  status.correction = correction_;
  const Duration lead = log_time - wall_clocks_.get_time() - get_offset();
  if (lead > settings_.max_clock_skew) status.log_time_lead = lead;
  return status;
}

}  // namespace slotlog::consensus
