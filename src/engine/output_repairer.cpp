#include "engine/output_repairer.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/file_io.h"
#include "base/whole_file.h"
#include "protocol/codec.h"
#include "storage/format/checksum.h"

namespace slotlog::engine {
namespace {

using namespace protocol;

constexpr Duration kRetryDelay = std::chrono::milliseconds(100);

}  // namespace

void OutputRepairer::poll_repair(MonotonicTime now, std::uint64_t finished_index) {
  try {
    if (!std::exchange(is_list_loaded_, true)) load_block_list();
    // Readers could otherwise refill the mailbox as fast as it is emptied.
    for (std::size_t count = context_->damaged_blocks.get_size(); count != 0; --count) {
      if (const auto location = context_->damaged_blocks.pop_value()) add_block(*location);
    }
    advance_repair(now);
    if (!location_ && has_finished_block(finished_index) && now >= start_time_) {
      start_repair(now, finished_index);
    }
    if (unrepaired_blocks_.empty() && std::exchange(listed_count_, 0) != 0) {
      std::filesystem::remove(list_path_);
    }
  } catch (const std::system_error& error) {
    context_->report_event(fmt::format("cannot repair output: {}", error.what()));
    location_.reset();
    start_time_ = now + kEngineStallTimeout;
  }
  context_->is_repairing_output.store(is_repairing(now, finished_index));
}

void OutputRepairer::load_block_list() {
  const ByteVector bytes = read_checksummed_file(list_path_).value_or(ByteVector());
  visit_list<BlockLocation>(bytes, [this](const BlockLocation& location) {
    unrepaired_blocks_[{location.segment, location.offset}].location = location;
    ++listed_count_;
  });
}

void OutputRepairer::add_block(const BlockLocation& location) try {
  const BlockKey key{location.segment, location.offset};
  const auto known = unrepaired_blocks_.find(key);
  if (retry_read(location) ||
      (known != unrepaired_blocks_.end() && known->second.location == location))
    return;
  unrepaired_blocks_[key] = {location, {}};
  ByteVector bytes;
  append_value(bytes, location);
  File(list_path_, O_WRONLY | O_CREAT).write_at(listed_count_ * bytes.size(), bytes);
  ++listed_count_;
} catch (const std::system_error& error) {
  context_->report_event(fmt::format("cannot record a damaged block: {}", error.what()));
}

// Returns whether the block is intact. A stream may have passed it because one read failed.
bool OutputRepairer::retry_read(const BlockLocation& location) {
  if (!is_block_intact(*context_, location)) return false;
  ++context_->repaired_block_count;
  return true;
}

bool OutputRepairer::has_finished_block(std::uint64_t finished_index) const {
  return !unrepaired_blocks_.empty() &&
         unrepaired_blocks_.begin()->second.location.segment <= finished_index;
}

// A block that needs the copy of a peer of 0.3.0 must not fail `wait-healthy` in an upgrade.
bool OutputRepairer::is_repairing(MonotonicTime now, std::uint64_t finished_index) const {
  if (have_all_offers(peers_, now)) return has_finished_block(finished_index);
  const std::optional<ReplicaId> source = find_only_source(peers_, now);
  return source && std::ranges::any_of(unrepaired_blocks_, [&](const auto& entry) {
           return entry.second.location.segment <= finished_index &&
                  !entry.second.exhausted_peers.contains(*source);
         });
}

void OutputRepairer::start_repair(MonotonicTime now, std::uint64_t finished_index) {
  auto next = unrepaired_blocks_.upper_bound(latest_key_);
  if (next == unrepaired_blocks_.end() || next->second.location.segment > finished_index) {
    next = unrepaired_blocks_.begin();
  }
  latest_key_ = next->first;
  const BlockLocation location = next->second.location;
  const std::optional<OutputSegment> segment = load_output_segment(*context_, location.segment);
  if (!segment || std::ranges::count(segment->blocks, location) == 0 || retry_read(location)) {
    unrepaired_blocks_.erase(next);
    return;
  }
  requested_peers_.clear();
  location_ = location;
  unverified_copy_.clear();
  response_deadline_ = MonotonicTime::clock::now() + kEngineStallTimeout;
  for (SnapshotPeer& peer : peers_) {
    static_cast<void>(peer.take_output_range());
    if (!peer.get_output_offer(now)) continue;
    requested_peers_.insert(peer.get_id());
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
  for (const SnapshotPeer& peer : peers_) {
    if (!records && requested_peers_.contains(peer.get_id()) && !peer.is_range_pending()) {
      unrepaired_blocks_.at(latest_key_).exhausted_peers.insert(peer.get_id());
    }
  }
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
