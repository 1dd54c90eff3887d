#include "storage/segments/disk_monitor.h"

#include <fmt/format.h>

#include <algorithm>

#include "storage/segments/segment_format.h"

namespace slotlog::storage {
namespace {

// A level ends only this fraction of the reserve above its threshold, so that it does not flap.
// The margin is at most one segment, because retention may be unable to free more.
constexpr std::uint64_t kHysteresisDivisor = 4;

DiskLevel choose_level(const DiskSpace& space, DiskLevel previous, const Options& options) {
  const auto is_below = [&](DiskLevel level, std::uint64_t threshold) {
    const std::uint64_t margin =
        std::min(options.disk_reserve_bytes / kHysteresisDivisor, options.segment_bytes);
    return space.headroom_bytes <= threshold + (previous >= level ? margin : 0);
  };
  if (is_below(DiskLevel::kFull, 0)) return DiskLevel::kFull;
  const std::uint64_t warning_bytes = space.capacity_bytes / 100 * options.disk_warning_percent;
  return is_below(DiskLevel::kLow, warning_bytes) ? DiskLevel::kLow : DiskLevel::kNormal;
}

DiskSpace measure_volume(const std::filesystem::path& directory, std::uint64_t unwritten_bytes,
                         DiskLevel previous, const Options& options) {
  const std::filesystem::space_info info = std::filesystem::space(directory);
  const std::uint64_t required_bytes = options.disk_reserve_bytes + unwritten_bytes;
  DiskSpace space{info.capacity, info.available,
                  info.available - std::min<std::uint64_t>(info.available, required_bytes)};
  // A file system without a size, such as an unlimited tmpfs, reports a capacity of 0.
  if (space.capacity_bytes != 0) space.level = choose_level(space, previous, options);
  return space;
}

bool has_less_space(const DiskSpace& space, const DiskSpace& other) {
  if (space.level != other.level) return space.level > other.level;
  return std::pair(space.capacity_bytes == 0, space.available_bytes) <
         std::pair(other.capacity_bytes == 0, other.available_bytes);
}

}  // namespace

DiskLevel DiskMonitor::measure_space(std::uint64_t unwritten_bytes) {
  const DiskLevel previous = get_space().level;
  std::filesystem::path directory = options_->data_directory;
  DiskSpace space = measure_volume(directory, unwritten_bytes, previous, *options_);
  if (const auto path = get_segment_directory(directory); std::filesystem::exists(path)) {
    const DiskSpace segment_space = measure_volume(path, unwritten_bytes, previous, *options_);
    if (has_less_space(segment_space, space)) {
      space = segment_space;
      directory = path;
    }
  }
  if (space.level != previous) report_level(directory, space);
  const std::scoped_lock lock(mutex_);
  space_ = space;
  if (space.level != previous) is_full_ = space.level == DiskLevel::kFull;
  return space.level;
}

bool DiskMonitor::is_exhausted(std::uint64_t unwritten_bytes, bool is_reserve_requested,
                               MonotonicTime now) {
  if (is_reserve_requested) reserve_end_time_ = now + std::chrono::seconds(1);
  return is_full() &&
         (now >= reserve_end_time_ ||
          get_space().available_bytes <= options_->disk_reserve_bytes / 2 + unwritten_bytes);
}

DiskSpace DiskMonitor::get_space() const {
  const std::scoped_lock lock(mutex_);
  return space_;
}

void DiskMonitor::report_level(const std::filesystem::path& directory,
                               const DiskSpace& space) const {
  constexpr std::array kDescriptions{
      "the disk has enough space again", "warning: the disk is filling",
      "the disk is full, so this replica stores no new orders until space is freed"};
  options_->report_event(
      fmt::format("{}: {} has {} MiB available, and disk_reserve_bytes is {} MiB",
                  kDescriptions.at(protocol::get_value(space.level)), directory.string(),
                  space.available_bytes >> 20, options_->disk_reserve_bytes >> 20));
}

}  // namespace slotlog::storage
