#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace slotlog::consensus {

// Tells whether a lane is near its capacity: it then spends over a third of its time in passes that
// handle many entries. An order counts once more for each 512 bytes of its payload.
class LoadMeter {
 public:
  void add_payload(std::size_t size) { extra_entry_count_ += size / 512; }
  // Call after the work of the pass that started at `now`. `entry_count` is a total.
  void add_pass(MonotonicTime now, std::uint64_t entry_count) {
    entry_count += extra_entry_count_;
    const Duration elapsed = now - std::exchange(pass_time_, now);
    busy_time_ = std::clamp(busy_time_ + (was_busy_ ? elapsed : -elapsed / 2), {}, kMaxBusyTime);
    was_busy_ = entry_count - std::exchange(entry_count_, entry_count) >= kBusyEntryCount;
  }

  // The time until the next add_pass() counts as busy, so the lane must not sleep before it.
  [[nodiscard]] bool is_pass_busy() const { return was_busy_; }
  [[nodiscard]] bool is_saturated() const { return busy_time_ > kSaturatedBusyTime; }

 private:
  static constexpr std::uint64_t kBusyEntryCount = 32;
  // Below the failure timeout, so that an overload is known before it expires one.
  static constexpr Duration kSaturatedBusyTime = std::chrono::milliseconds(3);
  static constexpr Duration kMaxBusyTime = std::chrono::milliseconds(50);

  MonotonicTime pass_time_;
  std::uint64_t entry_count_ = 0;
  std::uint64_t extra_entry_count_ = 0;
  bool was_busy_ = false;
  Duration busy_time_{};
};

}  // namespace slotlog::consensus
