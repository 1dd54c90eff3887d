#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/batch_record.h"
#include "protocol/certificates.h"
#include "protocol/session_table.h"
#include "protocol/sync_queue.h"

// The contract between the consensus core and storage.
namespace slotlog::protocol {

// Protocol state that changes with the view, or with each signed position.
struct ViewRecord {
  SealCertificate seal;
  PositionCertificate certificate;
  // The highest-ranked position that this replica has signed.
  RankedPosition highest_signed;
};

// Protocol state that changes with each batch.
struct VoteRecord {
  RankedPosition voted;
  RankedPosition prepared;
};

// Identifies an uncommitted batch in a Store.
enum class BatchHandle : std::uint64_t {};

// What a replica finds when it starts.
struct StoredState {
  // Why the disk or the buffer is empty, damaged or marked recovering. Empty if both are complete;
  // only then are the records and `uncommitted_batches` meaningful.
  std::string damage;
  // The epoch on the disk; 0 if there is none.
  Epoch disk_epoch{};
  // The epoch in the write-ahead buffer, or in the shutdown record that replaces it.
  Epoch buffer_epoch{};
  ViewRecord view_record;
  VoteRecord vote_record;
  // The table of the longest valid committed prefix, which the store continues in any case.
  SessionTable table;
  // Published, and neither committed nor discarded, in the order of publication.
  std::vector<BatchHandle> uncommitted_batches;
};

struct BatchSpace {
  MutableByteSpan record;
  // For DigestedBatch::digests.
  std::span<Digest> digests;
};

// Identifies a block in its lane's BlockStore. Later blocks have higher handles, all above 0.
enum class BlockHandle : std::uint64_t {};

struct StoredBlock {
  BlockHandle handle{};
  // Of the encoded orders.
  std::uint32_t byte_count = 0;
  std::uint16_t order_count = 0;
  LaneId lane{};
};

// The memory of a block that no batch refers to yet.
struct BlockSpace {
  ByteSpan orders;
  Digest* digest = nullptr;
};

// One lane's region of the write-ahead buffer. Only that lane's thread calls it, and no call
// blocks. A block outlives the process once a batch refers to it.
class BlockStore {
 public:
  virtual ~BlockStore() = default;

  // Returns the space for the encoded orders, or nothing while the region is full. Otherwise
  // publish_block() is the next call, with their compute_block_digest(). The core may store that
  // instead, through Store::get_block_space().
  virtual std::optional<MutableByteSpan> reserve_block(std::size_t byte_count) = 0;
  virtual BlockHandle publish_block(const Digest& digest) = 0;
  // Frees the blocks that this process published after `handle`. No batch refers to them.
  virtual void discard_blocks_after(BlockHandle handle) = 0;
  // An engine's record is pending, so for a short time batches may use part of the disk's reserve.
  // Otherwise full disks could not store the certificate that lets them be trimmed.
  virtual void request_reserve() {}
};

// The write-ahead buffer as the core sees it. Each call is atomic under `kill -9`, and calls take
// effect in order. Only the epoch and recovery calls may block.
class Store {
 public:
  virtual ~Store() = default;

  // Precedes every other write. In order and durably: sets the recovering mark if `is_recovering`,
  // stores `epoch` on the disk and in the buffer, moves a shutdown record into the buffer and
  // removes it. May be called again at any time, with a higher epoch.
  virtual void begin_epoch(Epoch epoch, bool is_recovering) = 0;
  // Removes the recovering mark. Should not block: until the removal is durable, a restart merely
  // recovers again.
  virtual void finish_recovery() = 0;

  virtual void save_view_record(const ViewRecord& record) = 0;
  virtual void save_vote_record(const VoteRecord& record) = 0;

  // Returns nothing while the buffer is full. Otherwise publish_batch() is the next call.
  virtual std::optional<BatchSpace> reserve_batch(const BatchHeader& header) = 0;
  virtual BatchHandle publish_batch() = 0;
  // The result is valid until the block is in a cut or discarded.
  [[nodiscard]] virtual BlockSpace get_block_space(const StoredBlock& block) = 0;
  // Publishes the batch that consists of `blocks`, which follow every block of their lanes that an
  // earlier call named. Returns nothing while the buffer is full.
  virtual std::optional<BatchHandle> publish_cut(const BatchHeader& header,
                                                 std::span<const StoredBlock> blocks) = 0;
  // The result is valid until the next call of any function.
  [[nodiscard]] virtual DigestedBatch get_batch(BatchHandle handle) = 0;
  // The batch is the successor of the last committed one, and was published after it.
  virtual void commit_batch(BatchHandle handle) = 0;
  virtual void discard_batch(BatchHandle handle) = 0;

  // False if more than half of a part of the buffer waits for the disk, or the disk is full.
  [[nodiscard]] virtual bool has_headroom() const = 0;

  // Null unless the store is on a disk. If it is, a call outlives the process only once synced.
  [[nodiscard]] virtual SyncQueue* get_sync_queue() { return nullptr; }
};

// Reads committed batches, from the disk or the buffer, on a thread other than the core's.
class CommittedLog {
 public:
  virtual ~CommittedLog() = default;

  // Returns whole records from `first_batch_number` to at most `last_batch_number`: as many as fit
  // `max_bytes`, and at least one. Empty if the first is not committed or is damaged. The result is
  // valid until the next call.
  virtual ByteSpan read_batches(std::uint64_t first_batch_number, std::uint64_t last_batch_number,
                                std::size_t max_bytes) = 0;
};

}  // namespace slotlog::protocol
