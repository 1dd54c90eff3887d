#include "engine/output_repairer.h"

#include <fmt/format.h>

#include <algorithm>

#include "storage/format/checksum.h"

namespace slotlog::engine {
namespace {

using namespace protocol;

constexpr Duration kRetryDelay = std::chrono::milliseconds(100);

}  // namespace

void OutputRepairer::poll_repair(MonotonicTime now) {
  while (const auto location = context_->damaged_blocks.pop_value()) {
    unrepaired_blocks_[{location->segment, location->offset}] = *location;
  }
  try {
    advance_repair(now);
    if (!location_ && !unrepaired_blocks_.empty() && now >= start_time_) start_repair(now);
  } catch (const std::system_error& error) {
    context_->report_event(fmt::format("cannot repair output: {}", error.what()));
    location_.reset();
    start_time_ = now + kEngineStallTimeout;
  }
  // A peer of 0.3.0 makes no offer, and must not keep `wait-healthy` from passing in an upgrade.
  context_->is_repairing_output.store(!unrepaired_blocks_.empty() &&
                                      peers_[0].get_output_offer(now) &&
                                      peers_[1].get_output_offer(now));
}

void OutputRepairer::start_repair(MonotonicTime now) {
  auto next = unrepaired_blocks_.upper_bound(latest_key_);
  if (next == unrepaired_blocks_.end()) next = unrepaired_blocks_.begin();
  latest_key_ = next->first;
  const BlockLocation location = next->second;
  const std::optional<OutputSegment> segment = load_output_segment(*context_, location.segment);
  const bool is_intact = is_block_intact(*context_, location);
  if (is_intact || !segment || std::ranges::count(segment->blocks, location) == 0) {
    unrepaired_blocks_.erase(next);
    // A stream may have passed a block whose read failed only once.
    if (is_intact) ++context_->repaired_block_count;
    return;
  }
  location_ = location;
  unverified_copy_.clear();
  response_deadline_ = MonotonicTime::clock::now() + kEngineStallTimeout;
  for (SnapshotPeer& peer : peers_) {
    static_cast<void>(peer.take_output_range());
    if (!peer.get_output_offer(now)) continue;
    peer.request_output_range({FirmId{location.firm}, location.first_sequence,
                               location.end_sequence, LogIndex{segment->first_index},
                               LogIndex{segment->last_index}});
  }
}

void OutputRepairer::advance_repair(MonotonicTime now) {
  if (!location_) return;
  const BlockLocation location = *location_;
  const std::optional<ByteVector> records = take_verified_copy(location);
  if (!records && now < response_deadline_ &&
      std::ranges::any_of(peers_, &SnapshotPeer::is_range_pending)) {
    return;
  }
  location_.reset();
  if (!records || !rewrite_block(*context_, location, *records)) {
    start_time_ = now + kRetryDelay;
    return;
  }
  unrepaired_blocks_.erase(latest_key_);
  ++context_->repaired_block_count;
  context_->report_event(fmt::format("repaired messages {} to {} of firm {}",
                                     location.first_sequence, location.end_sequence - 1,
                                     location.firm));
}

// A faulty peer can forge a block with the same checksum, so the checksum alone proves nothing.
std::optional<ByteVector> OutputRepairer::take_verified_copy(const BlockLocation& location) {
  for (SnapshotPeer& peer : peers_) {
    if (peer.is_range_pending()) continue;
    ByteVector records = peer.take_output_range();
    if (records.size() != location.size ||
        storage::compute_checksum(records) != location.checksum) {
      continue;
    }
    if (records == unverified_copy_ ||
        find_block_digest(*context_, location) == crypto::compute_digest({records})) {
      return records;
    }
    unverified_copy_ = std::move(records);
  }
  return std::nullopt;
}

}  // namespace slotlog::engine
