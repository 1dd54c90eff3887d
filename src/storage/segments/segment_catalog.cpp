#include "storage/segments/segment_catalog.h"

#include <algorithm>

#include "storage/segments/log_start.h"
#include "storage/segments/segment_reader.h"

namespace slotlog::storage {
namespace {

// More flushes than a default buffer holds at full load.
constexpr std::size_t kDurablePointCount = 512;

}  // namespace

SegmentCatalog::SegmentCatalog(const std::filesystem::path& data_directory)
    : data_directory_(data_directory), segments_(list_segments(data_directory)) {
  set_log_start(read_log_start(data_directory));
}

protocol::LogTip SegmentCatalog::get_log_start() const {
  const std::scoped_lock lock(mutex_);
  return log_start_;
}

void SegmentCatalog::set_log_start(const protocol::LogTip& start) {
  const std::scoped_lock lock(mutex_);
  const SegmentId first = make_segment_id(start);
  log_start_ = start;
  segments_.erase(segments_.begin(), std::lower_bound(segments_.begin(), segments_.end(), first));
  if (segments_.empty() || segments_.front() != first) segments_.insert(segments_.begin(), first);
  damaged_segments_.erase(damaged_segments_.begin(), damaged_segments_.lower_bound(first));
}

std::filesystem::path SegmentCatalog::get_path(SegmentId id) const {
  return get_segment_path(data_directory_, id);
}

SegmentId SegmentCatalog::find_segment(LogTarget target) const {
  const std::scoped_lock lock(mutex_);
  return *std::prev(std::partition_point(segments_.begin() + 1, segments_.end(), [&](SegmentId id) {
    return !target.is_within({{id.first_batch_number - 1}, id.first_index});
  }));
}

std::optional<SegmentId> SegmentCatalog::find_previous_segment(SegmentId id) const {
  const std::scoped_lock lock(mutex_);
  const auto found = std::lower_bound(segments_.begin(), segments_.end(), id);
  return found == segments_.begin() ? std::nullopt : std::optional(*std::prev(found));
}

std::optional<SegmentId> SegmentCatalog::find_next_segment(SegmentId id) const {
  const std::scoped_lock lock(mutex_);
  const auto found = std::upper_bound(segments_.begin(), segments_.end(), id);
  return found == segments_.end() ? std::nullopt : std::optional(*found);
}

void SegmentCatalog::add_segment(SegmentId id) {
  const std::scoped_lock lock(mutex_);
  if (id < segments_.front()) return;
  const auto found = std::lower_bound(segments_.begin(), segments_.end(), id);
  if (found == segments_.end() || *found != id) segments_.insert(found, id);
  damaged_segments_.erase(id);
}

void SegmentCatalog::remove_segment(SegmentId id) {
  const std::scoped_lock lock(mutex_);
  if (id != segments_.front()) std::erase(segments_, id);
  damaged_segments_.erase(id);
}

DurablePoint SegmentCatalog::get_durable_point() const {
  const std::scoped_lock lock(mutex_);
  return durable_points_.back();
}

void SegmentCatalog::set_durable_point(const DurablePoint& point) {
  const std::scoped_lock lock(mutex_);
  if (durable_points_.size() == kDurablePointCount) durable_points_.pop_front();
  durable_points_.push_back(point);
}

std::optional<DurablePoint> SegmentCatalog::find_point_before(LogTarget target) const {
  const std::scoped_lock lock(mutex_);
  const auto found = std::ranges::partition_point(
      durable_points_, [&](const DurablePoint& point) { return !target.is_within(point.tip); });
  return found == durable_points_.begin() ? std::nullopt : std::optional(*std::prev(found));
}

void SegmentCatalog::mark_damaged(SegmentId id) {
  const std::scoped_lock lock(mutex_);
  if (std::binary_search(segments_.begin(), segments_.end(), id)) damaged_segments_.insert(id);
}

std::vector<SegmentId> SegmentCatalog::list_damaged_segments() const {
  const std::scoped_lock lock(mutex_);
  return {damaged_segments_.begin(), damaged_segments_.end()};
}

std::optional<protocol::LogTip> find_segment_parent(const SegmentCatalog& catalog, SegmentId id) {
  const protocol::LogTip start = catalog.get_log_start();
  return id == make_segment_id(start) ? start : read_segment_parent(catalog.get_path(id), id);
}

void remove_segments_after(SegmentCatalog& catalog, SegmentId last, SegmentId end) {
  for (auto id = catalog.find_next_segment(last); id && *id < end;
       id = catalog.find_next_segment(last)) {
    remove_file_durably(catalog.get_path(*id));
    catalog.remove_segment(*id);
  }
}

}  // namespace slotlog::storage
