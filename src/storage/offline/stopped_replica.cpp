#include "storage/offline/stopped_replica.h"

#include <algorithm>

#include "storage/buffer/entry_reader.h"
#include "storage/format/order_digests.h"
#include "storage/format/replica_lock.h"
#include "storage/offline/generation.h"

namespace slotlog::storage {
namespace {

using namespace protocol;

RankedPosition find_claim(const ViewRecord& view_record, const VoteRecord& vote_record) {
  return std::max(
      {vote_record.voted, view_record.highest_signed, view_record.certificate.subject},
      [](const auto& first, const auto& second) { return get_rank(first) < get_rank(second); });
}

RankedPosition find_claim(const Inspection& inspection) {
  if (const auto& record = inspection.shutdown_record) {
    return find_claim(record->view_record, record->vote_record);
  }
  const BufferHeader& header = inspection.buffer->get_memory().get_header();
  return find_claim(header.view_record.get_value(), header.vote_record.get_value());
}

}  // namespace

StoppedReplica::StoppedReplica(Options options)
    : lock_(acquire_replica_lock(options)),
      catalog_(options.data_directory),
      cursor_(catalog_, SegmentCursor::Validation::kChainByCaller) {
  const auto state = read_disk_state(options.data_directory);
  if (state && state->owner.cluster.generation == options.owner.cluster.generation + 1) {
    ++options.owner.cluster.generation;
    damage_ = "an interrupted recovery already converted it";
  }
  if (!is_current_generation(options)) {
    damage_ = "it has no log of this generation";
  } else if (!can_replay_log(options)) {
    damage_ = "its log is trimmed and has no valid session table";
  } else {
    load_log(options);
  }
}

void StoppedReplica::load_log(const Options& options) {
  const Inspection& inspection = inspection_.emplace(inspect_replica(options, catalog_));
  if (damage_.empty()) damage_ = inspection.damage;
  durable_tip_ = inspection.durable_tip;
  committed_tip_ = claimed_tip_ = inspection.table.get_tip();
  const std::vector<BatchRecord> uncommitted_batches = collect_batches(inspection);
  if (!damage_.empty()) return;
  claim_ = find_claim(inspection);
  extend_to_claim(uncommitted_batches);
}

// Appends the buffer's committed batches to the tail. Returns the uncommitted ones, if intact.
std::vector<BatchRecord> StoppedReplica::collect_batches(const Inspection& inspection) {
  std::vector<BatchRecord> uncommitted_batches;
  if (inspection.shutdown_record) {
    for (ByteSpan bytes : inspection.shutdown_record->uncommitted_batches) {
      if (const auto record = read_batch_record(bytes)) uncommitted_batches.push_back(*record);
    }
  }
  if (!inspection.buffer) return uncommitted_batches;
  const BufferMemory memory = inspection.buffer->get_memory();
  const BufferHeader& header = memory.get_header();
  EntryReader reader(memory);
  const auto copy_record = [&](Entry entry) {
    const BatchRecord record = reader.read_batch(entry).record;
    return BatchRecord{record.header,
                       buffered_records_.emplace_back(record.bytes.begin(), record.bytes.end())};
  };
  memory.visit_entries(header.tail.get_value().offset,
                       damage_.empty() ? header.head : inspection.pending_end,
                       [&](std::uint64_t offset, Entry entry) {
                         if (entry.get_state() == EntryState::kUncommitted) {
                           uncommitted_batches.push_back(copy_record(entry));
                         } else if (entry.get_state() == EntryState::kCommitted &&
                                    offset >= inspection.pending_begin) {
                           tail_batches_.push_back(copy_record(entry));
                         }
                         return true;
                       });
  return uncommitted_batches;
}

// Walks from the claim back to the committed position. A parent is published before its child.
void StoppedReplica::extend_to_claim(const std::vector<BatchRecord>& uncommitted_batches) {
  std::vector<BatchRecord> path;
  std::vector<Digest> child_digests;
  const auto is_next_on_path = [&](const Position& position) {
    if (path.empty()) return position == claim_.position;
    return is_child_of({path.back(), child_digests}, position);
  };
  for (auto record = uncommitted_batches.rbegin(); record != uncommitted_batches.rend(); ++record) {
    if (is_next_on_path(committed_tip_.position)) break;
    if (!is_next_on_path(record->header.position)) continue;
    if (!compute_order_digests(*record, child_digests)) return;
    path.push_back(*record);
  }
  if (path.empty() || !is_next_on_path(committed_tip_.position)) return;
  tail_batches_.insert(tail_batches_.end(), path.rbegin(), path.rend());
  claimed_tip_ = get_tip(path.front().header);
}

LogTip StoppedReplica::get_log_start() const {
  return inspection_ ? inspection_->log_start : LogTip{};
}

std::uint64_t StoppedReplica::get_checkpoint_batch_number() const {
  return inspection_ ? inspection_->checkpoint_table.get_tip().position.batch_number : 0;
}

std::optional<SegmentEnd> StoppedReplica::get_segment_end() const {
  return inspection_ ? inspection_->segment_end : std::nullopt;
}

std::optional<BatchRecord> StoppedReplica::read_batch(std::uint64_t batch_number) {
  const std::uint64_t durable_number = durable_tip_.position.batch_number;
  if (batch_number > claimed_tip_.position.batch_number) return std::nullopt;
  if (batch_number > durable_number) return tail_batches_[batch_number - durable_number - 1];
  ByteSpan records = cursor_.find_records({.batch_number = batch_number});
  return read_batch_record(records);
}

bool StoppedReplica::has_position(const Position& position) {
  if (position == Position{} || position == get_log_start().position ||
      position == durable_tip_.position)
    return true;
  const auto record = read_batch(position.batch_number);
  return record && record->header.position == position;
}

}  // namespace slotlog::storage
