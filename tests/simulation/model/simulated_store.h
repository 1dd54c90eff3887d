#pragma once

#include "simulation/model/machine_image.h"
#include "simulation/model/simulated_block_store.h"
#include "simulation/model/world.h"

namespace slotlog::simulation {

// One incarnation's view of a MachineImage. It throws Violation when the core breaks the contract.
// With a buffer on disk it changes a private copy, which only a sync stores in the image.
class SimulatedStore final : public protocol::Store,
                             public protocol::CommittedLog,
                             private protocol::SyncQueue {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;

    // Precedes each atomic write. The process may die in it.
    virtual void prepare_write() = 0;
    // start_sync() has work.
    virtual void observe_submission() {}
    // The batch now outlives the process.
    virtual void observe_publication(const BatchPointer& batch) = 0;
    virtual void observe_commit(const BatchPointer& batch) = 0;
  };

  // The references must outlive this object.
  SimulatedStore(MachineImage& image, const ClusterParameters& parameters, Observer& observer);

  [[nodiscard]] protocol::StoredState load_state() const;
  [[nodiscard]] SimulatedBlockStore& get_block_store(protocol::LaneId lane) {
    return block_stores_.at(get_value(lane));
  }

  // The steps of the sync thread, in this order. The first takes the submitted groups, and returns
  // false if there is none or a sync is in progress. A crash after the second keeps them.
  bool start_sync();
  void store_synced_buffer();
  void finish_sync();
  // All steps at once, for all groups.
  void sync_buffer();

  // One round of the background writer.
  void sync_disk();
  void write_shutdown_record();
  // Removes the synced batches that end at or before `last_index`.
  void trim_log(protocol::LogIndex last_index);

  [[nodiscard]] const std::vector<BatchPointer>& get_committed() const { return committed_; }
  // Of those, the batches that readers see.
  [[nodiscard]] std::size_t get_readable_count() const;
  // Whether the image holds this position as committed, holds its last batch, or has trimmed it.
  [[nodiscard]] bool has_position(const protocol::Position& position) const;
  [[nodiscard]] bool has_committed(const protocol::Position& position) const;
  // The buffer that outlives the process.
  [[nodiscard]] const Buffer& get_buffer() const { return *find_stored_buffer(); }
  [[nodiscard]] bool is_on_disk() const { return parameters_->is_buffer_on_disk; }
  // From begin_epoch(epoch, true) to finish_recovery().
  [[nodiscard]] bool is_recovering() const { return is_recovering_; }
  // From the first save_view_record() on, with which a start ends.
  [[nodiscard]] bool has_started() const { return has_started_; }

  void begin_epoch(protocol::Epoch epoch, bool is_recovering) override;
  void finish_recovery() override;
  void save_view_record(const protocol::ViewRecord& record) override;
  void save_vote_record(const protocol::VoteRecord& record) override;
  std::optional<protocol::BatchSpace> reserve_batch(const protocol::BatchHeader& header) override;
  protocol::BatchHandle publish_batch() override;
  [[nodiscard]] protocol::BlockSpace get_block_space(const protocol::StoredBlock& block) override {
    return block_stores_.at(get_value(block.lane)).get_block_space(block);
  }
  std::optional<protocol::BatchHandle> publish_cut(
      const protocol::BatchHeader& header, std::span<const protocol::StoredBlock> blocks) override;
  [[nodiscard]] protocol::DigestedBatch get_batch(protocol::BatchHandle handle) override;
  void commit_batch(protocol::BatchHandle handle) override;
  void discard_batch(protocol::BatchHandle handle) override;
  [[nodiscard]] bool has_headroom() const override;
  [[nodiscard]] SyncQueue* get_sync_queue() override { return is_on_disk() ? this : nullptr; }

  ByteSpan read_batches(std::uint64_t first_batch_number, std::uint64_t last_batch_number,
                        std::size_t max_bytes) override;

 private:
  struct Sync {
    std::uint64_t group_number = 0;
    Buffer buffer;
    std::size_t committed_count = 0;
    std::vector<BatchPointer> publications;
    bool is_stored = false;
  };

  [[nodiscard]] std::uint64_t get_group_number() const override { return group_number_; }
  [[nodiscard]] std::uint64_t get_synced_number() const override { return synced_number_; }
  [[nodiscard]] Duration get_sync_time() const override {
    return synced_number_ == 0 ? Duration{} : parameters_->max_sync_time / 2;
  }
  void submit_group() override;

  // The image's buffer, or the shutdown record that replaces it; null if there is neither.
  [[nodiscard]] Buffer* find_stored_buffer() const;
  // The private copy if there is one, or else the same.
  [[nodiscard]] Buffer* find_buffer() const;
  [[nodiscard]] std::string find_damage() const;
  [[nodiscard]] BufferEntry& find_uncommitted(protocol::BatchHandle handle) const;
  void check_uncommitted(const StoredBatch& batch) const;
  Buffer& begin_write();
  void free_entries();

  MachineImage* image_;
  const ClusterParameters* parameters_;
  Observer* observer_;
  // With a buffer on disk, from begin_epoch() on.
  std::unique_ptr<Buffer> private_buffer_;
  std::vector<BatchPointer> committed_;
  std::string damage_;
  bool has_begun_epoch_ = false;
  bool has_started_ = false;
  bool is_recovering_ = false;
  std::size_t used_bytes_ = 0;
  std::size_t unsynced_bytes_ = 0;
  std::uint64_t min_commit_handle_ = 0;
  std::shared_ptr<StoredBatch> reserved_;
  std::deque<SimulatedBlockStore> block_stores_;
  ByteVector read_buffer_;

  std::vector<BatchPointer> unsynced_publications_;
  std::optional<Sync> sync_;
  std::uint64_t group_number_ = 0;
  std::uint64_t submitted_number_ = 0;
  std::uint64_t synced_number_ = 0;
  std::size_t synced_commit_count_ = 0;
};

}  // namespace slotlog::simulation
