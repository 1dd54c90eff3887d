#pragma once

#include "storage/buffer/redo_log.h"
#include "storage/buffer/state_checksum.h"
#include "storage/format/envelope.h"

namespace slotlog::storage {

// The first sector of a buffer on disk.
struct BufferRoot {
  std::uint64_t sync_number = 0;
  Owner owner;
  std::uint64_t capacity = 0;
  BufferEpochs epochs;
  BufferTail tail;
  std::uint64_t head = 0;
  protocol::VoteRecord vote_record;
  // Counts the synced view records, and selects the slot of the last.
  std::uint64_t view_record_count = 0;
  // An entry before it is committed unless it is marked discarded, so a commit rewrites no entry.
  std::uint64_t resolved_offset = 0;
  // See StateChecksum.
  std::uint64_t state_checksum = 0;
  // The redo log ends the file. A buffer of an earlier release has none.
  std::uint64_t redo_log_size = 0;
};

// Nothing if the first sector of `file` is damaged.
std::optional<BufferRoot> read_buffer_root(const File& file);

// The value of EntryHeader::checksum. `offset` makes an entry of an earlier lap invalid.
std::uint64_t compute_entry_checksum(std::uint64_t offset, Entry entry);

// Keeps a disk file equal to a buffer in private memory, as of the last sync. Whichever unsynced
// sectors a power loss keeps, the file shows the buffer of the last sync or of the interrupted one.
//
// Most syncs append their root and their entries to a RedoLog. The others write in place, and empty
// that log: they make the entries and the view record durable, and then the root in the first
// sector. Invalid data below a root is therefore damage, and never an interrupted write.
//
// Relative to a root, newer entries lie beyond its head, newer entry states carry a higher sync
// number, and a newer view record is in the other of two slots.
class BufferMirror {
 public:
  // `file` must outlive this object.
  BufferMirror(const File& file, BufferMemory memory, std::uint64_t redo_log_size = 0);

  // Durably writes every sector of a new file, so that no sync waits for the file system's journal.
  void initialize_file();

  // Reads the file into the memory. False if it is damaged or was never synced.
  [[nodiscard]] bool load_buffer();
  // The memory holds the file's bytes. Makes it the buffer that `root` describes, and returns the
  // checksum of its entries' states, or nothing if it is damaged.
  [[nodiscard]] std::optional<std::uint64_t> apply_root(const BufferRoot& root);
  // Durable.
  void write_root(const BufferRoot& root);
  // Every entry before `resolved_offset` is committed or discarded. An entry before
  // `first_changed_offset` has kept its state, or is committed and before `resolved_offset`.
  void sync_buffer(std::uint64_t first_changed_offset, std::uint64_t resolved_offset);

  // For entry states set before the next sync.
  [[nodiscard]] std::uint64_t get_next_sync_number() const { return root_.sync_number + 1; }

 private:
  [[nodiscard]] bool load_header();
  [[nodiscard]] bool load_entries();
  // Sets the checksums of the entries from the synced head on.
  void seal_entries() const;
  // Calls `visitor` with the file offsets of each sequence of adjacent entries up to the head.
  template <class Visitor>
  void visit_runs(std::uint64_t first_offset, const Visitor& visitor) const;
  // Returns false, and writes nothing, if the redo log lacks the space.
  bool append_to_redo_log(const BufferRoot& root, std::uint64_t first_offset);
  void write_in_place(const BufferRoot& root, bool has_view_changed);
  [[nodiscard]] bool replay_record(ByteSpan record, BufferRoot& root) const;
  void write_range(std::uint64_t file_begin, std::uint64_t file_end) const;
  void write_view_record(std::uint64_t view_record_count);

  const File* file_;
  BufferMemory memory_;
  AlignedBuffer page_;
  BufferRoot root_;
  StateChecksum state_checksum_;
  std::optional<std::uint64_t> synced_view_version_;
  RedoLog redo_log_;
  ByteVector redo_record_;
  // The first entry that may differ from its copy in the file.
  std::uint64_t first_stale_offset_ = UINT64_MAX;
};

}  // namespace slotlog::storage
