#pragma once

#include <memory>

#include "base/time.h"
#include "protocol/checkpoint_store.h"
#include "protocol/store.h"
#include "storage/log_reader.h"
#include "storage/options.h"

namespace slotlog::storage {

struct StorageStatus {
  // The last entry that is committed, and the last that is in a synced segment; 0 if none.
  protocol::LogIndex committed_index{};
  protocol::LogIndex durable_index{};
  // Why the writer is retrying; empty while the disk works.
  std::string disk_error;
  // Segments that await repair, and those repaired since the start.
  std::uint64_t damaged_segment_count = 0;
  std::uint64_t repaired_segment_count = 0;
};

// Everything that one replica stores. It starts no thread: each group of calls below belongs to
// one thread of the caller, and groups may share a thread.
class ReplicaStorage {
 public:
  // Sends an encoded PeerMessage, which may be lost.
  using Send = std::function<void(protocol::ReplicaId, ByteSpan)>;

  // Takes the lock, allocates the buffer, repairs a torn segment and replays the log from the
  // latest checkpoint. Throws if another copy runs, space is short, or the files are another's.
  explicit ReplicaStorage(Options options);
  // Without shut_down(), this leaves the files as `kill -9` does.
  ~ReplicaStorage();

  // Once each, before the threads start: the arguments of the Core and of the Checkpointer.
  protocol::StoredState take_stored_state();
  protocol::StoredCheckpoints take_stored_checkpoints();

  // Ordering thread.
  protocol::Store& get_store();
  // With a buffer on disk, call it after every pass and before releasing the pass's messages: it
  // makes all earlier Store calls durable, and only then do readers see their commits. It returns
  // at once if nothing changed or the buffer is in shared memory. Throws if the disk fails.
  void sync_buffer();

  // Writer thread; blocks on the disk. Returns how long to sleep before the next call, which is
  // zero while there is a backlog. The writer needs no wake-up.
  Duration poll_writer();

  // Repair thread, such as the checkpointer's; blocks on the disk. Checks old segments at a low
  // rate and refetches damaged ones. Call it at least every 50 ms.
  void poll_repair(MonotonicTime now, const Send& send);
  // Handles an encoded RepairRequest or RepairResponse. Returns false for any other message.
  bool handle_repair_message(protocol::ReplicaId source, ByteSpan message, const Send& send);

  // Any thread. The results must not outlive this object.
  [[nodiscard]] std::unique_ptr<LogReader> create_reader() const;
  protocol::CheckpointStore& get_checkpoint_store();
  [[nodiscard]] StorageStatus get_status() const;

  // After all other threads have stopped. Drains the buffer, writes the shutdown record and removes
  // the buffer's file. If the disk fails, it keeps the buffer and throws.
  void shut_down();

 private:
  class Components;
  std::unique_ptr<Components> components_;
};

}  // namespace slotlog::storage
