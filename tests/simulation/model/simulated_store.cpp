#include "simulation/model/simulated_store.h"

#include <algorithm>

#include "simulation/model/message_format.h"
#include "simulation/model/simulated_checkpoints.h"
#include "simulation/model/violation.h"

namespace slotlog::simulation {
namespace {

using namespace protocol;
using State = BufferEntry::State;

std::size_t get_footprint(const StoredBatch& batch) {
  return batch.bytes.size() + batch.digests.size() * sizeof(Digest);
}

}  // namespace

SimulatedStore::SimulatedStore(MachineImage& image, const ClusterParameters& parameters,
                               Observer& observer)
    : image_(&image),
      parameters_(&parameters),
      observer_(&observer),
      committed_(image.disk.log),
      damage_(find_damage()) {
  for (std::uint32_t lane = 0; lane < parameters.settings.lane_count; ++lane) {
    block_stores_.emplace_back(parameters.buffer_bytes / 2,
                               [&observer] { observer.prepare_write(); });
  }
  if (!damage_.empty()) return;
  const Buffer& buffer = *find_buffer();
  std::uint64_t next_handle = buffer.first_handle;
  for (const auto& [batch, state] : buffer.entries) {
    ++next_handle;
    used_bytes_ += get_footprint(*batch);
    if (state != State::kCommitted) continue;
    min_commit_handle_ = next_handle;
    if (batch->header.position.batch_number > committed_.size()) {
      committed_.push_back(batch);
      unsynced_bytes_ += get_footprint(*batch);
    }
  }
}

Buffer* SimulatedStore::find_buffer() const {
  return private_buffer_ ? private_buffer_.get() : find_stored_buffer();
}

Buffer* SimulatedStore::find_stored_buffer() const {
  std::optional<Buffer>& buffer = image_->buffer ? image_->buffer : image_->disk.shutdown_record;
  return buffer ? &*buffer : nullptr;
}

std::string SimulatedStore::find_damage() const {
  const Buffer* buffer = find_buffer();
  if (image_->disk.is_recovering) return "the disk is marked recovering";
  if (buffer == nullptr) return "the buffer is lost";
  if (buffer->is_recovering) return "the buffer is marked recovering";
  if (image_->disk.epoch < buffer->epoch) return "the disk is older than the buffer";
  if (image_->disk.log.size() < buffer->synced_batch_count) return "the disk lacks synced batches";
  // A buffer's batches can follow an installed checkpoint that this disk never had.
  std::uint64_t log_size = image_->disk.log.size();
  for (const auto& [batch, state] : buffer->entries) {
    const std::uint64_t batch_number = batch->header.position.batch_number;
    if (state != State::kCommitted) continue;
    if (batch_number > log_size + 1) return "the buffer does not continue the disk's log";
    log_size = std::max(log_size, batch_number);
  }
  return {};
}

StoredState SimulatedStore::load_state() const {
  StoredState state{.damage = damage_,
                    .disk_epoch = image_->disk.epoch,
                    .table = load_newest_table(image_->disk, parameters_->get_firm_count())};
  for (auto index = state.table.get_tip().position.batch_number; index < committed_.size();
       ++index) {
    state.table.apply_batch(committed_[index]->get_digested_batch().record);
  }
  const Buffer* buffer = find_buffer();
  if (buffer != nullptr) state.buffer_epoch = buffer->epoch;
  if (buffer == nullptr || !damage_.empty()) return state;
  state.view_record = buffer->view_record;
  state.vote_record = buffer->vote_record;
  for (std::size_t offset = 0; offset < buffer->entries.size(); ++offset) {
    if (buffer->entries[offset].state != State::kUncommitted) continue;
    state.uncommitted_batches.push_back(BatchHandle{buffer->first_handle + offset});
  }
  return state;
}

void SimulatedStore::begin_epoch(Epoch epoch, bool is_recovering) {
  Disk& disk = image_->disk;
  if (epoch <= disk.epoch) throw Violation("store: the epoch does not rise");
  if (!damage_.empty() && !is_recovering && !has_started_) {
    throw Violation("store: intact although {}", damage_);
  }
  is_recovering_ = is_recovering_ || is_recovering;
  sync_buffer();
  // Freeing an entry requests no sync, so the stored buffer may still hold it.
  if (private_buffer_) image_->buffer = *private_buffer_;
  private_buffer_.reset();
  observer_->prepare_write();
  disk.is_recovering = is_recovering_;
  observer_->prepare_write();
  disk.epoch = epoch;
  observer_->prepare_write();
  if (!damage_.empty() && !has_begun_epoch_) {
    image_->buffer = Buffer{.synced_batch_count = disk.log.size()};
  } else if (!image_->buffer) {
    image_->buffer = disk.shutdown_record;
  }
  find_buffer()->epoch = epoch;
  find_buffer()->is_recovering = is_recovering_;
  observer_->prepare_write();
  disk.shutdown_record.reset();
  has_begun_epoch_ = true;
  if (is_on_disk()) private_buffer_ = std::make_unique<Buffer>(*find_stored_buffer());
  synced_commit_count_ = committed_.size();
}

Buffer& SimulatedStore::begin_write() {
  if (!has_begun_epoch_) throw Violation("store: a write precedes begin_epoch");
  if (reserved_) throw Violation("store: publish_batch does not follow reserve_batch");
  observer_->prepare_write();
  if (is_on_disk()) group_number_ = submitted_number_ + 1;
  return *find_buffer();
}

void SimulatedStore::submit_group() {
  if (std::exchange(submitted_number_, group_number_) != group_number_) {
    observer_->observe_submission();
  }
}

bool SimulatedStore::start_sync() {
  if (sync_ || !private_buffer_ || submitted_number_ == synced_number_) return false;
  sync_ = {submitted_number_, *private_buffer_, committed_.size(), unsynced_publications_};
  return true;
}

void SimulatedStore::store_synced_buffer() {
  if (!sync_ || sync_->is_stored) return;
  sync_->is_stored = true;
  image_->buffer = sync_->buffer;
  for (const BatchPointer& batch : sync_->publications) observer_->observe_publication(batch);
}

void SimulatedStore::finish_sync() {
  // The caller may be the round of a sync that sync_buffer() has replaced.
  if (!sync_ || !sync_->is_stored) return;
  image_->disk.is_recovering = sync_->buffer.is_recovering;
  synced_number_ = sync_->group_number;
  synced_commit_count_ = sync_->committed_count;
  unsynced_publications_.erase(unsynced_publications_.begin(),
                               unsynced_publications_.begin() + std::ssize(sync_->publications));
  sync_.reset();
}

void SimulatedStore::sync_buffer() {
  sync_.reset();
  submitted_number_ = group_number_;
  start_sync();
  store_synced_buffer();
  finish_sync();
}

std::size_t SimulatedStore::get_readable_count() const {
  return private_buffer_ ? synced_commit_count_ : committed_.size();
}

void SimulatedStore::finish_recovery() { begin_write().is_recovering = is_recovering_ = false; }

void SimulatedStore::save_view_record(const ViewRecord& record) {
  begin_write().view_record = record;
  has_started_ = true;
}

void SimulatedStore::save_vote_record(const VoteRecord& record) {
  begin_write().vote_record = record;
}

std::optional<BatchSpace> SimulatedStore::reserve_batch(const BatchHeader& header) {
  begin_write();
  auto batch = std::make_shared<StoredBatch>(
      StoredBatch{{}, ByteVector(header.record_size), std::vector<Digest>(count_digests(header))});
  if (used_bytes_ + get_footprint(*batch) > parameters_->buffer_bytes) return std::nullopt;
  reserved_ = std::move(batch);
  return BatchSpace{reserved_->bytes, reserved_->digests};
}

BatchHandle SimulatedStore::publish_batch() {
  const std::shared_ptr<StoredBatch> batch = std::exchange(reserved_, nullptr);
  ByteSpan input = batch ? batch->bytes : ByteSpan{};
  const auto record = read_batch_record(input);
  if (!record || !input.empty()) throw Violation("store: the published record is malformed");
  batch->header = record->header;
  check_uncommitted(*batch);
  Buffer& buffer = begin_write();
  buffer.entries.push_back({batch});
  used_bytes_ += get_footprint(*batch);
  if (is_on_disk()) {
    unsynced_publications_.push_back(batch);
  } else {
    observer_->observe_publication(batch);
  }
  return BatchHandle{buffer.first_handle + buffer.entries.size() - 1};
}

std::optional<BatchHandle> SimulatedStore::publish_cut(const BatchHeader& header,
                                                       std::span<const StoredBlock> blocks) {
  if (!reserve_batch(header)) return std::nullopt;
  reserved_->bytes.clear();
  reserved_->digests.clear();
  append_value(reserved_->bytes, header);
  for (const StoredBlock& block : blocks)
    append_value(reserved_->bytes, BlockOrderCount{block.order_count});
  for (const StoredBlock& block : blocks)
    block_stores_.at(get_value(block.lane)).move_block(block, *reserved_);
  return publish_batch();
}

// Such a batch would never be committed or discarded, and would block the circular buffer.
void SimulatedStore::check_uncommitted(const StoredBatch& batch) const {
  if (batch.header.position.batch_number > committed_.size()) return;
  throw Violation("store: batch {} is uncommitted although {} batches are committed",
                  format_position(batch.header.position), committed_.size());
}

BufferEntry& SimulatedStore::find_uncommitted(BatchHandle handle) const {
  Buffer* buffer = find_buffer();
  const std::uint64_t offset = buffer == nullptr ? 0 : get_value(handle) - buffer->first_handle;
  if (buffer == nullptr || offset >= buffer->entries.size() ||
      buffer->entries[offset].state != State::kUncommitted) {
    throw Violation("store: handle {} names no uncommitted batch", get_value(handle));
  }
  return buffer->entries[offset];
}

DigestedBatch SimulatedStore::get_batch(BatchHandle handle) {
  return find_uncommitted(handle).batch->get_digested_batch();
}

void SimulatedStore::commit_batch(BatchHandle handle) {
  begin_write();
  BufferEntry& entry = find_uncommitted(handle);
  const Position& position = entry.batch->header.position;
  if (position.batch_number != committed_.size() + 1 || get_value(handle) < min_commit_handle_) {
    throw Violation("store: batch {} does not follow batch {} in the log and in the buffer",
                    format_position(position), committed_.size());
  }
  entry.state = State::kCommitted;
  min_commit_handle_ = get_value(handle) + 1;
  committed_.push_back(entry.batch);
  unsynced_bytes_ += get_footprint(*entry.batch);
  observer_->observe_commit(entry.batch);
}

void SimulatedStore::discard_batch(BatchHandle handle) {
  begin_write();
  find_uncommitted(handle).state = State::kDiscarded;
}

bool SimulatedStore::has_headroom() const {
  return unsynced_bytes_ <= parameters_->buffer_bytes / 2;
}

void SimulatedStore::sync_disk() {
  if (!has_begun_epoch_) return;
  Disk& disk = image_->disk;
  while (disk.log.size() < get_readable_count()) disk.log.push_back(committed_[disk.log.size()]);
  disk.is_recovering = is_recovering_;
  unsynced_bytes_ = 0;
  free_entries();
}

void SimulatedStore::free_entries() {
  Buffer& buffer = *find_buffer();
  buffer.synced_batch_count = get_readable_count();
  const auto is_free = [&](const BufferEntry& entry) {
    return entry.state == State::kDiscarded ||
           (entry.state == State::kCommitted &&
            entry.batch->header.position.batch_number <= buffer.synced_batch_count);
  };
  while (!buffer.entries.empty() && is_free(buffer.entries.front())) {
    used_bytes_ -= get_footprint(*buffer.entries.front().batch);
    buffer.entries.pop_front();
    ++buffer.first_handle;
  }
  if (has_started_ && !buffer.entries.empty() &&
      buffer.entries.front().state == State::kUncommitted) {
    check_uncommitted(*buffer.entries.front().batch);
  }
}

void SimulatedStore::write_shutdown_record() {
  if (!has_begun_epoch_) return;
  sync_buffer();
  sync_disk();
  if (!is_recovering_) image_->disk.shutdown_record = *find_buffer();
  image_->buffer.reset();
}

void SimulatedStore::trim_log(LogIndex last_index) {
  Disk& disk = image_->disk;
  const std::uint64_t trimmed_count = disk.trimmed_batch_count;
  for (std::uint64_t& count = disk.trimmed_batch_count;
       count < disk.log.size() && get_last_index(get_tip(disk.log[count]->header)) <= last_index;
       ++count) {
    disk.log[count] = committed_[count] = nullptr;
  }
  const auto is_base = [&](const CheckpointCertificate& certificate) {
    const std::uint64_t batch_number = certificate.checkpoint.position.batch_number;
    return batch_number >= disk.trimmed_batch_count && disk.tables.contains(batch_number);
  };
  if (disk.trimmed_batch_count != trimmed_count &&
      std::ranges::none_of(disk.certificates, is_base)) {
    throw Violation("store: batch {} is trimmed above every certified table",
                    disk.trimmed_batch_count);
  }
}

bool SimulatedStore::has_committed(const Position& position) const {
  if (position.batch_number == 0) return position == Position{};
  if (position.batch_number <= image_->disk.trimmed_batch_count) return true;
  return position.batch_number <= committed_.size() &&
         committed_[position.batch_number - 1]->header.position == position;
}

bool SimulatedStore::has_position(const Position& position) const {
  if (position.batch_number <= get_readable_count() && has_committed(position)) return true;
  const auto& entries = get_buffer().entries;
  return std::any_of(entries.rbegin(), entries.rend(), [&](const BufferEntry& entry) {
    return entry.state != State::kDiscarded && entry.batch->header.position == position;
  });
}

ByteSpan SimulatedStore::read_batches(std::uint64_t first_batch_number,
                                      std::uint64_t last_batch_number, std::size_t max_bytes) {
  read_buffer_.clear();
  const std::uint64_t last = std::min<std::uint64_t>(last_batch_number, get_readable_count());
  for (std::uint64_t number = first_batch_number;
       number > image_->disk.trimmed_batch_count && number <= last; ++number) {
    const ByteVector& bytes = committed_[number - 1]->bytes;
    if (!read_buffer_.empty() && read_buffer_.size() + bytes.size() > max_bytes) break;
    read_buffer_.insert(read_buffer_.end(), bytes.begin(), bytes.end());
  }
  return read_buffer_;
}

}  // namespace slotlog::simulation
