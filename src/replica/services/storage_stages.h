#pragma once

#include "consensus/checkpoint/checkpoint_transfer.h"
#include "consensus/checkpoint/checkpointer.h"
#include "replica/runtime/channels.h"
#include "replica/runtime/stage_thread.h"
#include "replica/status/shared_status.h"
#include "storage/replica_storage.h"

// The stages that write to the disk. The writer and the maintenance stage follow the committed log
// on timers, so a commit wakes neither. Their references must outlive them.
namespace slotlog::replica {

// With durability = "disk", syncs the write-ahead buffer for the ordering stage.
class SyncStage final : public Stage {
 public:
  // `poller` is that of this stage's thread.
  SyncStage(storage::ReplicaStorage& storage, Channels& channels, link::Poller& poller);

  std::size_t run_pass(MonotonicTime now) override;

 private:
  storage::ReplicaStorage* storage_;
  Channels* channels_;
  protocol::LogIndex readable_index_{};
};

// Moves committed batches from the write-ahead buffer to segments.
class WriterStage final : public Stage {
 public:
  WriterStage(storage::ReplicaStorage& storage, Channels& channels, SharedStatus& shared_status)
      : storage_(&storage),
        channel_(&channels.writer),
        channels_(&channels),
        shared_status_(&shared_status) {}

  std::size_t run_pass(MonotonicTime now) override;
  [[nodiscard]] MonotonicTime get_next_deadline() const override { return next_poll_time_; }

 private:
  storage::ReplicaStorage* storage_;
  WriterChannel* channel_;
  const Channels* channels_;
  SharedStatus* shared_status_;
  bool is_idle_ = false;
  MonotonicTime next_poll_time_{};
};

// Makes and transfers checkpoints, trims the log and repairs damaged segments.
class MaintenanceStage final : public Stage {
 public:
  MaintenanceStage(protocol::ReplicaId id, std::uint64_t checkpoint_interval_bytes,
                   const protocol::Authenticator& authenticator, storage::ReplicaStorage& storage,
                   Channels& channels, const SharedStatus& shared_status);

  // Before the first pass. See CheckpointTransfer::note_installation().
  void note_installation() { transfer_.note_installation(); }

  std::size_t run_pass(MonotonicTime now) override;
  [[nodiscard]] MonotonicTime get_next_deadline() const override { return next_poll_time_; }

 private:
  bool should_defer_backfill(const consensus::Status& status, MonotonicTime now);
  std::size_t handle_requests(PeerChannel& channel);
  std::size_t handle_object_responses(PeerChannel& channel);
  // Returns false if the checkpointer needs another call at once.
  bool follow_log(MonotonicTime now);

  storage::ReplicaStorage* storage_;
  Channels* channels_;
  const SharedStatus* shared_status_;
  fetch::SendToPeer send_;
  std::unique_ptr<storage::LogReader> reader_;
  consensus::Checkpointer checkpointer_;
  consensus::CheckpointTransfer transfer_;
  MonotonicTime start_time_ = MonotonicTime::clock::now();
  // When the catch-up last committed, and its total then.
  MonotonicTime fetch_time_ = start_time_;
  std::uint64_t fetched_byte_count_ = 0;
  MonotonicTime next_poll_time_{};
};

}  // namespace slotlog::replica
