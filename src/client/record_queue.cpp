#include "client/record_queue.h"

#include <algorithm>

#include "protocol/codec.h"

namespace slotlog::client {
namespace {

// The leading messages of `run`: at most `max_count`, within its first `max_size` bytes.
RecordRun limit_run(const RecordRun& run, std::uint64_t max_count, std::size_t max_size) {
  if (run.count <= max_count && run.records.size() <= max_size) return run;
  RecordRun prefix{run.first_sequence, 0, run.day, {}};
  ByteSpan input = run.records.first(std::min(max_size, run.records.size()));
  for (protocol::OutputRecord record; prefix.count < max_count && read_value(input, record);) {
    ++prefix.count;
    prefix.records = run.records.first(prefix.records.size() + get_encoded_size(record));
  }
  return prefix;
}

}  // namespace

RecordRun RecordRun::get_prefix(std::uint64_t sequence) const {
  return limit_run(*this, sequence - std::min(sequence, first_sequence), records.size());
}

RecordRun RecordRun::find_common_prefix(const RecordRun& other) const {
  if (first_sequence != other.first_sequence || day != other.day) return {};
  const RecordRun& shorter = records.size() <= other.records.size() ? *this : other;
  const std::size_t size = shorter.records.size();
  if (are_equal_bytes(records.first(size), other.records.first(size))) return shorter;
  return limit_run(*this, count,
                   std::ranges::mismatch(records, other.records).in1 - records.begin());
}

void RecordQueue::append_run(const RecordRun& run) {
  if (run.count == 0) return;
  if (2 * offset_ >= bytes_.size()) {
    bytes_.erase(bytes_.begin(), bytes_.begin() + std::ptrdiff_t(std::exchange(offset_, 0)));
    extents_.erase(extents_.begin(),
                   extents_.begin() + std::ptrdiff_t(std::exchange(extent_index_, 0)));
  }
  if (is_empty() || extents_.back().first_sequence + extents_.back().count != run.first_sequence ||
      extents_.back().day != run.day) {
    extents_.push_back({run.first_sequence, 0, run.day, 0});
  }
  extents_.back().count += static_cast<std::uint32_t>(run.count);
  extents_.back().byte_count += static_cast<std::uint32_t>(run.records.size());
  bytes_.insert(bytes_.end(), run.records.begin(), run.records.end());
}

void RecordQueue::pop_run(const RecordRun& prefix) {
  if (prefix.count == 0) return;
  Extent& extent = extents_[extent_index_];
  extent.first_sequence += prefix.count;
  extent.count -= static_cast<std::uint32_t>(prefix.count);
  extent.byte_count -= static_cast<std::uint32_t>(prefix.records.size());
  offset_ += prefix.records.size();
  if (extent.count == 0) ++extent_index_;
}

void RecordQueue::pop_messages_below(std::uint64_t sequence) {
  while (!is_empty() && get_first_run().first_sequence < sequence) {
    pop_run(get_first_run().get_prefix(sequence));
  }
}

}  // namespace slotlog::client
