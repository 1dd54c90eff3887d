#pragma once

#include <deque>
#include <functional>
#include <mutex>

#include "protocol/sync_queue.h"
#include "storage/replica_store.h"

namespace slotlog::storage {

// The core's Store for a buffer on disk. The ordering thread only queues its calls, in groups. The
// sync thread applies all submitted groups to a ReplicaStore, which copies each cut's blocks to its
// entry, and makes them durable with one sync.
class QueuedStore final : public protocol::Store, public protocol::SyncQueue {
 public:
  // From now on only this object calls the Store functions of `target`. The references must outlive
  // this object.
  QueuedStore(ReplicaStore& target, const BufferCursors& cursors);

  // Precedes the threads. The ordering thread calls `listener` after it has submitted a group.
  void set_submit_listener(std::function<void()> listener) { on_submit_ = std::move(listener); }

  // Any thread; blocks on the disk. Returns false if no submitted group was unsynced.
  bool sync_groups();

  // Ordering thread.
  void begin_epoch(protocol::Epoch epoch, bool is_recovering) override;
  void finish_recovery() override;
  void save_view_record(const protocol::ViewRecord& record) override;
  void save_vote_record(const protocol::VoteRecord& record) override;
  std::optional<protocol::BatchSpace> reserve_batch(const protocol::BatchHeader& header) override;
  protocol::BatchHandle publish_batch() override;
  [[nodiscard]] protocol::BlockSpace get_block_space(const protocol::StoredBlock& block) override {
    return target_->get_block_space(block);
  }
  std::optional<protocol::BatchHandle> publish_cut(
      const protocol::BatchHeader& header, std::span<const protocol::StoredBlock> blocks) override;
  [[nodiscard]] protocol::DigestedBatch get_batch(protocol::BatchHandle handle) override;
  void commit_batch(protocol::BatchHandle handle) override;
  void discard_batch(protocol::BatchHandle handle) override;
  [[nodiscard]] bool has_headroom() const override;
  [[nodiscard]] protocol::SyncQueue* get_sync_queue() override { return this; }

  [[nodiscard]] std::uint64_t get_group_number() const override { return groups_.back().number; }
  [[nodiscard]] std::uint64_t get_synced_number() const override {
    return synced_number_.load(std::memory_order_acquire);
  }
  [[nodiscard]] Duration get_sync_time() const override {
    return sync_time_.load(std::memory_order_relaxed);
  }
  void submit_group() override;

 private:
  // A cut, or else a whole batch.
  struct Publication {
    protocol::BatchHandle handle{};
    protocol::BatchHeader header;
    std::vector<protocol::StoredBlock> blocks;
    ByteVector record;
    std::vector<protocol::Digest> digests;
  };
  struct Resolution {
    protocol::BatchHandle handle{};
    bool is_commit = false;
  };
  // A sync is atomic, so the order among the kinds of change does not matter.
  struct Group {
    std::uint64_t number = 0;
    const Group* next = nullptr;
    std::vector<Publication> publications;
    std::vector<Resolution> resolutions;
    std::unique_ptr<protocol::ViewRecord> view_record;
    std::optional<protocol::VoteRecord> vote_record;
    bool finishes_recovery = false;
  };

  Group& open_group();
  // Returns null while the buffer is full.
  Publication* add_publication(const protocol::BatchHeader& header);
  [[nodiscard]] const Publication& find_publication(protocol::BatchHandle handle) const;
  void apply_group(const Group& group);
  protocol::BatchHandle apply_publication(const Publication& publication);

  ReplicaStore* target_;
  const BufferCursors* cursors_;
  std::function<void()> on_submit_ = [] {};

  // Ordering thread. The first group is synced, and stays for its `next`.
  std::deque<Group> groups_{1};
  bool has_open_group_ = false;
  std::uint64_t head_;
  std::uint64_t last_commit_offset_ = 0;
  Publication read_batch_;

  alignas(2 * kCacheLineSize) std::atomic<std::uint64_t> submitted_number_ = 0;

  alignas(2 * kCacheLineSize) std::atomic<std::uint64_t> synced_number_ = 0;
  // Entries may end at this offset, by the synced tail.
  std::atomic<std::uint64_t> space_limit_;
  std::atomic<Duration> sync_time_{};

  alignas(2 * kCacheLineSize) std::mutex sync_mutex_;
  const Group* last_applied_ = &groups_.front();
  Duration last_sync_time_{};
  // Held while one group is applied, and never during a system call.
  std::mutex apply_mutex_;
};

}  // namespace slotlog::storage
