#include "storage/maintenance/retention_clock.h"

#include <algorithm>

namespace slotlog::storage {
namespace {

constexpr std::chrono::seconds kMaxConfirmationPeriod = std::chrono::minutes(15);

}  // namespace

RetentionClock::RetentionClock(WallTime log_time, std::chrono::seconds max_age)
    : log_time_(log_time), confirmation_period_(std::min(max_age, kMaxConfirmationPeriod)) {}

Duration RetentionClock::get_age(WallTime time, MonotonicTime now) const {
  const Duration uptime = now - start_time_;
  const WallTime start =
      uptime < confirmation_period_ ? std::min(start_wall_time_, log_time_) : start_wall_time_;
  return std::min(start + uptime, std::chrono::system_clock::now()) - time;
}

}  // namespace slotlog::storage
