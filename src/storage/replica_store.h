#pragma once

#include <mutex>

#include "storage/buffer/buffer_file.h"
#include "storage/buffer/write_ahead_buffer.h"
#include "storage/format/state_files.h"

namespace slotlog::storage {

// The write-ahead buffer, and the files that must change in step with it. It is the core's Store,
// or on a disk the target of a QueuedStore.
class ReplicaStore final : public protocol::Store {
 public:
  // `disk_state` is what the disk holds. The references must outlive this object.
  ReplicaStore(const Options& options, const DiskState& disk_state, BufferFile& file,
               BufferCursors& cursors, const protocol::LogTip& committed);

  void begin_epoch(protocol::Epoch epoch, bool is_recovering) override;
  void finish_recovery() override;
  void save_view_record(const protocol::ViewRecord& record) override;
  void save_vote_record(const protocol::VoteRecord& record) override;
  std::optional<protocol::BatchSpace> reserve_batch(const protocol::BatchHeader& header) override;
  protocol::BatchHandle publish_batch() override;
  [[nodiscard]] protocol::BlockSpace get_block_space(const protocol::StoredBlock& block) override {
    return buffer_.get_block_regions().get_block_space(block);
  }
  std::optional<protocol::BatchHandle> publish_cut(
      const protocol::BatchHeader& header, std::span<const protocol::StoredBlock> blocks) override;
  [[nodiscard]] protocol::DigestedBatch get_batch(protocol::BatchHandle handle) override;
  void commit_batch(protocol::BatchHandle handle) override;
  void discard_batch(protocol::BatchHandle handle) override;
  [[nodiscard]] bool has_headroom() const override;

  [[nodiscard]] std::vector<protocol::BatchHandle> list_uncommitted_batches() const;
  protocol::BlockStore& get_block_store(protocol::LaneId lane) {
    return buffer_.get_block_store(lane);
  }
  [[nodiscard]] const WriteAheadBuffer& get_buffer() const { return buffer_; }
  // With a buffer on disk, makes all earlier calls durable. Throws if the disk fails.
  void sync_buffer();
  // Completes finish_recovery() on the disk, if it is pending. Any thread.
  void remove_recovering_mark();
  // The disk's mark may be removed from now on; the buffer keeps its own. Any thread.
  void set_mark_obsolete() { is_mark_obsolete_ = true; }
  [[nodiscard]] bool has_obsolete_mark() const { return is_mark_obsolete_; }
  // The last argument of begin_epoch(). For the thread that calls it.
  [[nodiscard]] std::optional<protocol::Epoch> get_begun_epoch() const { return begun_epoch_; }
  // Replaces the buffer by a shutdown record. The segments hold every committed batch.
  void retire_buffer(std::uint64_t committed_batch_number);

 private:
  [[nodiscard]] bool is_buffer_active() const { return header_->magic == kBufferMagic; }

  WriteAheadBuffer buffer_;
  BufferHeader* header_;
  const Options* options_;
  std::optional<protocol::Epoch> begun_epoch_;

  // Shared with the writer thread.
  alignas(2 * kCacheLineSize) std::atomic<bool> is_mark_obsolete_ = false;
  std::mutex disk_state_mutex_;
  DiskState disk_state_;
};

}  // namespace slotlog::storage
