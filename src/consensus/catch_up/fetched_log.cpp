#include "consensus/catch_up/fetched_log.h"

namespace slotlog::consensus {
namespace {

// Somewhat more than a pass stages, so that storing and receiving overlap.
constexpr std::size_t kMaxStoredBytesPerPass = kMaxBatchRecordSize * 5 / 4;
constexpr Duration kLaneBacklogDelay = std::chrono::microseconds(50);

}  // namespace

void FetchedLog::append_records(ReplicaId source, const FetchResponse& response,
                                std::span<const Digest> digests) {
  staged_.append_records(response.records, digests,
                         response.is_committed ? std::optional(source) : std::nullopt);
}

void FetchedLog::discard_unproved() {
  staged_.discard_above(proved_number_);
  trusted_number_ = proved_number_;
  stored_number_ = std::min(stored_number_, proved_number_);
}

void FetchedLog::discard_all() {
  staged_.reset_base(ledger_.get_tree().get_root());
  proved_number_ = trusted_number_ = stored_number_ = ledger_.get_committed().batch_number;
}

bool FetchedLog::follow_ledger() {
  const Position& committed = ledger_.get_committed();
  staged_.discard_up_to(committed.batch_number);
  if (staged_.get_base().position != committed) {
    discard_all();
    return false;
  }
  raise_evidence(committed.batch_number, committed.batch_number);
  // A view change may have discarded stored batches, which then need evidence again.
  if (!ledger_.get_tree().contains(staged_.get_position(stored_number_))) {
    stored_number_ = 0;
    trusted_number_ = proved_number_;
  }
  stored_number_ = std::max(stored_number_, committed.batch_number);
  return true;
}

bool FetchedLog::is_staged(const Position& position) const {
  const StagedBatches::Batch* staged = staged_.find_batch(position.batch_number);
  return staged != nullptr && staged->batch.record.header.position == position;
}

bool FetchedLog::is_compatible(const Position& position) const {
  return position.batch_number <= proved_number_ || position.batch_number > get_tip_number() ||
         is_staged(position);
}

void FetchedLog::raise_evidence(std::uint64_t proved_number, std::uint64_t trusted_number) {
  proved_number_ = std::max(proved_number_, proved_number);
  trusted_number_ = std::max(trusted_number_, trusted_number);
}

// A mismatch does not tell which peer lies; a certificate or a required position will.
void FetchedLog::add_confirmation(ReplicaId peer, const Position& position) {
  if (!is_staged(position)) return;
  const std::optional<ReplicaId> committer = staged_.find_batch(position.batch_number)->committer;
  if (committer && committer != peer) raise_evidence(position.batch_number, position.batch_number);
}

bool FetchedLog::add_committed_position(const Position& position) {
  if (is_staged(position)) raise_evidence(position.batch_number, position.batch_number);
  return is_compatible(position);
}

// The voter had committed all but its last depth_limit_bytes, so the rest fits the store.
bool FetchedLog::add_voted_position(const Position& position) {
  if (is_staged(position)) {
    const std::size_t depth_bytes = context_.settings.depth_limit_bytes;
    raise_evidence(staged_.find_ancestor(position.batch_number, depth_bytes),
                   position.batch_number);
  }
  return is_compatible(position);
}

bool FetchedLog::store_next_batch() {
  const Position& parent = staged_.get_position(stored_number_);
  if (!ledger_.append_batch(parent, staged_.find_batch(stored_number_ + 1)->batch)) {
    // Every stored batch conflicts with a proved successor of the committed position.
    ledger_.get_tree().discard_branches(parent, /*keeps_pinned=*/stored_number_ >= proved_number_);
    context_.clock.request_pass_at(context_.get_time() + context_.timeout / 8);
    return false;
  }
  ++stored_number_;
  context_.clock.request_pass();
  return true;
}

std::size_t FetchedLog::store_batches() {
  if (context_.environment.has_lane_backlog()) {
    context_.clock.request_pass_at(context_.get_time() + kLaneBacklogDelay);
    return 0;
  }
  std::size_t new_byte_count = 0;
  for (std::size_t byte_count = 0; can_store_batch() && byte_count < kMaxStoredBytesPerPass;) {
    const auto& record = staged_.find_batch(stored_number_ + 1)->batch.record;
    const bool is_new = !ledger_.get_tree().contains(record.header.position);
    if (!store_next_batch()) break;
    byte_count += record.bytes.size();
    if (is_new) new_byte_count += record.bytes.size();
  }
  ledger_.commit_position(staged_.get_position(std::min(proved_number_, stored_number_)));
  return new_byte_count;
}

}  // namespace slotlog::consensus
