#include "storage/replica_store.h"

namespace slotlog::storage {

using protocol::BatchHandle;

ReplicaStore::ReplicaStore(const Options& options, const DiskState& disk_state, BufferFile& file,
                           BufferCursors& cursors, const protocol::LogTip& committed)
    : buffer_(file.get_memory(), file.get_mirror(), cursors, committed, options.lane_count),
      header_(&file.get_memory().get_header()),
      options_(&options),
      disk_state_(disk_state) {}

void ReplicaStore::begin_epoch(protocol::Epoch epoch, bool is_recovering) {
  begun_epoch_ = epoch;
  BufferEpochs epochs = header_->epochs.get_value();
  epochs.current = epoch;
  if (is_recovering) epochs.is_recovering = 1;
  options_->run_epoch_write([&] {
    const std::scoped_lock lock(disk_state_mutex_);
    is_mark_obsolete_ = false;
    disk_state_ = {options_->owner, epoch, epochs.is_recovering != 0};
    write_disk_state(options_->data_directory, disk_state_);
  });
  header_->set_epochs(epochs);
  std::atomic_ref(header_->magic).store(kBufferMagic, std::memory_order_release);
  sync_buffer();
  options_->run_epoch_write(
      [&] { remove_file_durably(get_shutdown_record_path(options_->data_directory)); });
}

void ReplicaStore::finish_recovery() {
  BufferEpochs epochs = header_->epochs.get_value();
  epochs.is_recovering = 0;
  header_->set_epochs(epochs);
  set_mark_obsolete();
}

void ReplicaStore::remove_recovering_mark() {
  if (!is_mark_obsolete_) return;
  const std::scoped_lock lock(disk_state_mutex_);
  if (!is_mark_obsolete_) return;
  disk_state_.is_recovering = false;
  write_disk_state(options_->data_directory, disk_state_);
  is_mark_obsolete_ = false;
}

void ReplicaStore::save_view_record(const protocol::ViewRecord& record) {
  header_->set_view_record(record);
}

void ReplicaStore::save_vote_record(const protocol::VoteRecord& record) {
  header_->set_vote_record(record);
}

std::optional<protocol::BatchSpace> ReplicaStore::reserve_batch(
    const protocol::BatchHeader& header) {
  return buffer_.reserve_batch(header);
}

BatchHandle ReplicaStore::publish_batch() { return buffer_.publish_batch(); }

std::optional<BatchHandle> ReplicaStore::publish_cut(
    const protocol::BatchHeader& header, std::span<const protocol::StoredBlock> blocks) {
  return buffer_.publish_cut(header, blocks);
}

protocol::DigestedBatch ReplicaStore::get_batch(BatchHandle handle) {
  return buffer_.get_batch(handle);
}

void ReplicaStore::commit_batch(BatchHandle handle) { buffer_.commit_batch(handle); }

void ReplicaStore::discard_batch(BatchHandle handle) { buffer_.discard_batch(handle); }

bool ReplicaStore::has_headroom() const { return buffer_.has_headroom(); }

std::vector<BatchHandle> ReplicaStore::list_uncommitted_batches() const {
  return buffer_.list_uncommitted_batches();
}

void ReplicaStore::sync_buffer() {
  if (!options_->is_buffer_on_disk || !is_buffer_active()) return;
  buffer_.sync_mirror();
  // A replica that votes must not be found recovering after a power loss.
  remove_recovering_mark();
}

void ReplicaStore::retire_buffer(std::uint64_t committed_batch_number) {
  remove_recovering_mark();
  const BufferEpochs epochs = header_->epochs.get_value();
  // An inactive buffer holds at most a copy of the record, and a recovering one no protocol state.
  if (is_buffer_active() && epochs.is_recovering == 0) {
    ShutdownRecord record{options_->owner, epochs.current, committed_batch_number,
                          header_->view_record.get_value(), header_->vote_record.get_value()};
    for (const BatchHandle handle : list_uncommitted_batches()) {
      const ByteSpan bytes = get_batch(handle).record.bytes;
      record.uncommitted_batches.emplace_back(bytes.begin(), bytes.end());
    }
    write_shutdown_record(options_->data_directory, record);
  }
  remove_file_durably(options_->buffer_path);
}

}  // namespace slotlog::storage
