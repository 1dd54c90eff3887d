#include "engine/output_repairer.h"

#include <fmt/format.h>

#include <algorithm>

#include "storage/format/checksum.h"

namespace slotlog::engine {

using namespace protocol;

void OutputRepairer::poll_repair(MonotonicTime now) try {
  if (location_) {
    if (now < response_deadline_ && std::ranges::any_of(peers_, &SnapshotPeer::is_range_pending)) {
      return;
    }
    finish_repair(*std::exchange(location_, std::nullopt));
  }
  if (!std::ranges::all_of(peers_, [&](const SnapshotPeer& peer) {
        return peer.get_output_offer(now).has_value();
      })) {
    return;
  }
  if (const auto location = context_->damaged_blocks.pop_value()) start_repair(*location);
} catch (const std::system_error& error) {
  context_->report_event(fmt::format("cannot repair output: {}", error.what()));
}

void OutputRepairer::start_repair(const BlockLocation& location) {
  const std::optional<OutputSegment> segment = load_output_segment(*context_, location.segment);
  if (!segment) return;
  location_ = location;
  response_deadline_ = MonotonicTime::clock::now() + kEngineStallTimeout;
  for (SnapshotPeer& peer : peers_) {
    peer.request_output_range({FirmId{location.firm}, location.first_sequence,
                               location.end_sequence, LogIndex{segment->first_index},
                               LogIndex{segment->last_index}});
  }
}

// The checksum is not cryptographic, so only equal copies from both peers prove a block.
void OutputRepairer::finish_repair(const BlockLocation& location) {
  std::vector<ByteVector> copies;
  for (SnapshotPeer& peer : peers_) {
    ByteVector records = peer.take_output_range();
    if (records.size() == location.size &&
        storage::compute_checksum(records) == location.checksum) {
      copies.push_back(std::move(records));
    }
  }
  if (copies.size() < peers_.size() || copies.front() != copies.back()) return;
  if (!rewrite_block(*context_, location, copies.front())) return;
  ++context_->repaired_block_count;
  context_->report_event(fmt::format("repaired messages {} to {} of firm {}",
                                     location.first_sequence, location.end_sequence - 1,
                                     location.firm));
}

}  // namespace slotlog::engine
