#include "storage/offline/stopped_replica.h"

#include <algorithm>

#include "protocol/view.h"
#include "storage/buffer/entry_reader.h"
#include "storage/format/replica_lock.h"
#include "storage/offline/generation.h"

namespace slotlog::storage {
namespace {

using namespace protocol;

RankedPosition find_claim(const ViewRecord& view_record, const RankedPosition& vote) {
  return std::ranges::max(
      std::array{vote, view_record.highest_signed, view_record.certificate.subject}, {}, get_rank);
}

}  // namespace

StoppedReplica::StoppedReplica(Options options, bool accepts_partial_restoration)
    : options_(std::move(options)),
      lock_(acquire_replica_lock(options_)),
      catalog_(options_.data_directory) {
  const auto state = read_disk_state(options_.data_directory);
  if (state) {
    epoch_ = state->epoch;
    // Once the next generation has started, its files are refused like any later ones.
    is_converted_ = state->owner.cluster.generation == options_.owner.cluster.generation + 1 &&
                    epoch_ == Epoch{};
  }
  if (is_converted_) damage_ = "an interrupted recovery already converted it";
  const bool is_current = is_current_generation(make_file_options());
  if (state || !accepts_partial_restoration) refuse_missing_log_start(options_);
  if (!is_current) {
    damage_ = "it has no log of this generation";
  } else if (!can_replay_log(make_file_options())) {
    damage_ = "its log is trimmed and has no valid session table";
  } else {
    load_log();
  }
}

Options StoppedReplica::make_file_options() const {
  Options options = options_;
  if (is_converted_) ++options.owner.cluster.generation;
  return options;
}

void StoppedReplica::open_segment_sources() {
  segment_sources_.clear();
  segment_sources_.emplace_back(options_.data_directory);
  for (const auto& directory : list_detached_directories(options_))
    segment_sources_.emplace_back(directory);
}

void StoppedReplica::load_log() {
  const Inspection& inspection =
      inspection_.emplace(inspect_replica(make_file_options(), catalog_));
  if (damage_.empty()) damage_ = inspection.damage;
  open_segment_sources();
  const std::vector<BatchRecord> uncommitted_batches = collect_batches(inspection);
  committed_tip_ = inspection.suffix.synced_tip;
  for (ByteSpan records = buffered_records_.emplace_back(inspection.buffered_suffix);
       const auto record = read_batch_record(records);) {
    tail_batches_.push_back(*record);
    committed_tip_ = get_tip(record->header);
  }
  for (auto source = std::next(segment_sources_.begin()); source != segment_sources_.end();
       ++source) {
    committed_tip_ = scan_log_suffix(source->catalog, committed_tip_).synced_tip;
  }
  claimed_tip_ = committed_tip_;
  if (damage_.empty() && has_gap()) damage_ = "it has segments beyond its recorded state";
  if (!damage_.empty()) return;
  load_records(inspection);
  extend_to_claim(uncommitted_batches);
}

void StoppedReplica::load_records(const Inspection& inspection) {
  if (const auto& record = inspection.shutdown_record) {
    view_record_ = record->view_record;
    vote_record_ = record->vote_record;
    return;
  }
  const BufferHeader& header = inspection.buffer->get_memory().get_header();
  view_record_ = header.view_record.get_value();
  vote_record_ = header.vote_record.get_value();
}

// Appends the buffer's committed batches to the tail. Returns the uncommitted ones, if intact.
std::vector<BatchRecord> StoppedReplica::collect_batches(const Inspection& inspection) {
  std::vector<BatchRecord> uncommitted_batches;
  if (inspection.shutdown_record) {
    for (const ByteVector& batch : inspection.shutdown_record->uncommitted_batches) {
      ByteSpan bytes = buffered_records_.emplace_back(batch);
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
    if (path.empty()) return position == get_claim().position;
    return is_child_of({path.back(), child_digests}, position);
  };
  for (auto record = uncommitted_batches.rbegin(); record != uncommitted_batches.rend(); ++record) {
    if (is_next_on_path(committed_tip_.position)) break;
    if (!is_next_on_path(record->header.position)) continue;
    if (!compute_batch_digests(record->bytes, child_digests)) return;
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

LogTip StoppedReplica::get_durable_tip() const {
  return inspection_ ? inspection_->durable_tip : LogTip{};
}

bool StoppedReplica::has_gap() const {
  return inspection_ && committed_tip_ != inspection_->table.get_tip();
}

RankedPosition StoppedReplica::get_claim() const {
  return find_claim(view_record_, vote_record_.voted);
}

RankedPosition StoppedReplica::get_binding_claim() const {
  return find_claim(view_record_, is_full_view(vote_record_.voted.view) ? vote_record_.prepared
                                                                        : vote_record_.voted);
}

std::optional<BatchRecord> StoppedReplica::read_batch(std::uint64_t batch_number) {
  if (batch_number > claimed_tip_.position.batch_number) return std::nullopt;
  const auto buffered = std::ranges::lower_bound(
      tail_batches_, batch_number, {},
      [](const BatchRecord& record) { return record.header.position.batch_number; });
  if (buffered != tail_batches_.end() && buffered->header.position.batch_number == batch_number)
    return *buffered;
  for (auto source = segment_sources_.begin(); source != segment_sources_.end(); ++source) {
    ByteSpan records = source->cursor.find_records({.batch_number = batch_number});
    const auto record = read_batch_record(records);
    if (!record || record->header.position.batch_number != batch_number) continue;
    segment_sources_.splice(segment_sources_.begin(), segment_sources_, source);
    return record;
  }
  return std::nullopt;
}

std::optional<LogTip> StoppedReplica::find_tip(std::uint64_t batch_number) {
  for (const LogTip& tip : {LogTip{}, get_log_start(), committed_tip_, get_durable_tip()}) {
    if (tip.position.batch_number == batch_number) return tip;
  }
  if (has_trimmed({batch_number})) return std::nullopt;
  const auto record = read_batch(batch_number);
  return record ? std::optional(get_tip(record->header)) : std::nullopt;
}

bool StoppedReplica::has_position(const Position& position) {
  const auto tip = find_tip(position.batch_number);
  return tip && tip->position == position;
}

void StoppedReplica::ignore_tables_after(std::uint64_t last_batch_number) {
  if (get_checkpoint_batch_number() <= last_batch_number) return;
  // Releases the buffer's lock.
  inspection_.reset();
  if (can_replay_log(make_file_options(), last_batch_number)) {
    inspection_.emplace(inspect_replica(make_file_options(), catalog_, last_batch_number));
  }
}

void StoppedReplica::detach_suffix() {
  if (!has_suffix()) return;
  storage::detach_suffix(options_, *inspection_);
  open_segment_sources();
}

}  // namespace slotlog::storage
