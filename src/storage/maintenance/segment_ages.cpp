#include "storage/maintenance/segment_ages.h"

#include <algorithm>
#include <fstream>
#include <sstream>

#include "protocol/codec.h"
#include "storage/format/manifest.h"
#include "storage/maintenance/archive_record.h"

namespace slotlog::storage {
namespace {

using protocol::LogIndex;

constexpr Duration kStoreInterval = std::chrono::minutes(1);
// A store omits a close that is this near the next one, which then stands for it. That bounds the
// section to about 1,000 closes, and lowers an age by at most a second, or that fraction of it.
constexpr Duration kMinStoredInterval = std::chrono::seconds(1);
constexpr int kMaxAgeErrorDivisor = 64;

// The monotonic clock starts anew at each boot, and a time namespace shifts it. Empty if unknown.
std::string read_monotonic_clock_id() {
  std::ostringstream text;
  text << std::ifstream("/proc/sys/kernel/random/boot_id").rdbuf();
  if (text) text << std::ifstream("/proc/self/timens_offsets").rdbuf();
  return text.str();
}

}  // namespace

SegmentAges::SegmentAges(const Options& options)
    : options_(&options), clock_id_(read_monotonic_clock_id()) {
  const ByteVector bytes =
      read_manifest_section(options.data_directory, ManifestSection::kSegmentAges)
          .value_or(ByteVector{});
  const auto stored = protocol::decode_value<StoredSegmentAges>(bytes);
  if (!stored) return;
  const bool is_same_clock =
      !clock_id_.empty() &&
      std::ranges::equal(stored->clock_id, std::as_bytes(std::span(clock_id_)));
  const MonotonicTime time =
      is_same_clock ? MonotonicTime(Duration(stored->time_ns)) : MonotonicTime::clock::now();
  // After a recovery, new entries have the indexes of the void ones.
  const LogIndex void_index = find_first_replaced_index(options, stored->cluster);
  protocol::visit_list<StoredSegmentAge>(stored->ages, [&](const StoredSegmentAge& age) {
    closes_.push_front({std::min(age.end_index, void_index), time - Duration(age.age_ns)});
  });
}

void SegmentAges::add_close(LogIndex end_index, MonotonicTime now) {
  if (end_index > (closes_.empty() ? LogIndex{1} : closes_.back().end_index)) {
    closes_.push_back({end_index, now});
  }
}

Duration SegmentAges::get_age(LogIndex end_index, MonotonicTime now) const {
  const auto close = std::ranges::lower_bound(closes_, end_index, {}, &Close::end_index);
  return close == closes_.end() ? Duration{} : now - close->time;
}

void SegmentAges::forget_closes_before(LogIndex end_index) {
  closes_.erase(closes_.begin(),
                std::ranges::lower_bound(closes_, end_index, {}, &Close::end_index));
}

void SegmentAges::poll_store(MonotonicTime now) try {
  if (closes_.empty() || now < store_time_) return;
  store_time_ = now + kStoreInterval;
  ByteVector ages;
  Duration min_age{};
  for (auto close = closes_.rbegin(); close != closes_.rend(); ++close) {
    const Duration age = std::max(now - close->time, Duration{});
    if (age < min_age) continue;
    protocol::append_value(
        ages, StoredSegmentAge{close->end_index, static_cast<std::uint64_t>(age.count())});
    min_age = age + std::max(kMinStoredInterval, age / kMaxAgeErrorDivisor);
  }
  ByteVector bytes;
  protocol::append_value(
      bytes, StoredSegmentAges{options_->owner.cluster, std::as_bytes(std::span(clock_id_)),
                               static_cast<std::uint64_t>(now.time_since_epoch().count()), ages});
  write_manifest_section(options_->data_directory, ManifestSection::kSegmentAges, bytes);
} catch (const std::system_error&) {
  // The writer reports a failing disk. Without this store, a restart only keeps segments longer.
}

}  // namespace slotlog::storage
