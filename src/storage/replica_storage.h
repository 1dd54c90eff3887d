#pragma once

#include <memory>

#include "base/time.h"
#include "fetch/replica_objects.h"
#include "protocol/checkpoint_store.h"
#include "protocol/store.h"
#include "protocol/transfer_store.h"
#include "storage/format/log_reader.h"
#include "storage/format/options.h"
#include "storage/maintenance/log_trimmer.h"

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
  // The first entry that is not trimmed.
  protocol::LogIndex first_index{1};
  DiskSpace disk_space;
  RetentionStatus retention;
  // Recovery has finished, but the disk is still marked: a restart would recover again.
  bool has_obsolete_mark = false;
  // The last entry of the newest checkpoint that is on the disk with two signatures.
  protocol::LogIndex certified_index{};
  // See ReplicaStorage::is_backfilling().
  bool is_backfilling = false;
  // The peer that alone offers the entries of that backfill.
  std::optional<protocol::ReplicaId> backfill_source;
};

// Everything that one replica stores. It starts no thread: each group of calls below belongs to
// one thread of the caller, and groups may share a thread.
class ReplicaStorage {
 public:
  // Takes the lock, allocates the buffer, repairs a torn segment and replays the log from the
  // latest checkpoint. Throws if another copy runs, space is short, or the files are another's.
  // `on_locked` precedes the first read, and may be called again.
  explicit ReplicaStorage(Options options, const std::function<void()>& on_locked = {});
  // Without shut_down(), this leaves the files as `kill -9` does.
  ~ReplicaStorage();

  // Once each, before the threads start: the arguments of the Core and of the Checkpointer.
  protocol::StoredState take_stored_state();
  protocol::StoredCheckpoints take_stored_checkpoints();

  // Ordering thread.
  protocol::Store& get_store();
  // For a caller without a sync thread: makes all earlier Store calls durable. It returns at once
  // if nothing changed or the buffer is in shared memory. Throws if the disk fails.
  void sync_buffer();

  // The rest of this group requires a buffer on disk. Precedes the threads: the ordering thread
  // calls `listener` when poll_sync() has work.
  void set_sync_listener(std::function<void()> listener);
  // Sync thread; blocks on the disk. Makes the submitted groups of the store's SyncQueue durable,
  // and only then do readers see their commits. False if there were none. Throws if the disk fails.
  bool poll_sync();

  // The thread of `lane`, which is below Options::lane_count.
  protocol::BlockStore& get_block_store(protocol::LaneId lane);

  // Writer thread; blocks on the disk. Returns how long to sleep before the next call, which is
  // zero while there is a backlog.
  Duration poll_writer();

  // Precedes the maintenance thread, which calls `send`. Until then, messages to peers are lost.
  void connect_peers(fetch::SendToPeer send);
  // Maintenance thread, such as the checkpointer's; blocks on the disk. Trims expired segments,
  // checks the others at a low rate, and fetches damaged and older ones. Call it at least every
  // 50 ms, and at once if it returns true. With `defers_backfill`, it starts no older range.
  bool poll_maintenance(MonotonicTime now, bool defers_backfill = false);
  // Maintenance thread. Whether archive_command is running. Only poll_maintenance() notices its
  // end.
  [[nodiscard]] bool is_archiving() const;
  // Maintenance thread. Precedes each close_day(), and tells the archive of the closes in `table`.
  void observe_log(const protocol::SessionTable& table);
  // Once the committed entry `index` is durable, closes its segment and archives up to there.
  // `build_index` is that of ArchiveRecord::set_build_index().
  void close_day(protocol::LogIndex index, protocol::LogIndex build_index = {});
  // Its sources are the replicas. poll_maintenance() polls it, and the caller passes it responses.
  fetch::Fetcher& get_fetcher();
  protocol::TransferStore& get_transfer_store();

  // Any thread. The results must not outlive this object.
  [[nodiscard]] std::unique_ptr<LogReader> create_reader() const;
  // The session tables and the log, for one requester's fetch::Server.
  [[nodiscard]] std::unique_ptr<fetch::ObjectStore> create_object_store() const;
  protocol::CheckpointStore& get_checkpoint_store();
  [[nodiscard]] StorageStatus get_status() const;
  [[nodiscard]] protocol::LogIndex get_durable_index() const;
  // The last entry that readers can read.
  [[nodiscard]] protocol::LogIndex get_readable_index() const;
  // The store refuses new batches, because the disk is down to its reserve. One atomic load.
  [[nodiscard]] bool is_disk_full() const;
  [[nodiscard]] bool is_installation_requested() const;
  // A peer may have entries before the log's start that this replica must still store or archive.
  [[nodiscard]] bool is_backfilling() const;
  // The log's start, if `index` precedes it and no backfill may still fetch it. Takes a lock.
  [[nodiscard]] std::optional<protocol::LogIndex> find_start_after_trim(
      protocol::LogIndex index) const;

  // Any one thread. See BufferFile::restore_file(), whose writers are the ordering and lane
  // threads.
  bool restore_buffer_file(const std::function<void()>& stop_writers);
  // While the ordering thread is stopped: the last epoch that it passed to Store::begin_epoch().
  [[nodiscard]] std::optional<protocol::Epoch> get_begun_epoch() const;

  // After all other threads have stopped, in place of shut_down(). Requires
  // is_installation_requested(). The next ReplicaStorage has the new log and the same buffer.
  // After a std::system_error, it can be called again.
  void install_requested_checkpoint();

  // After all other threads have stopped. Drains the buffer, writes the shutdown record and removes
  // the buffer's file. If the disk fails, it keeps the buffer and throws.
  void shut_down();

 private:
  class Components;
  std::unique_ptr<Components> components_;
};

}  // namespace slotlog::storage
