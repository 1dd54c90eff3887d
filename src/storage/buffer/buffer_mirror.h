#pragma once

#include "storage/buffer/state_checksum.h"
#include "storage/format/envelope.h"

namespace slotlog::storage {

// Keeps a disk file equal to a buffer in private memory, as of the last sync. Whichever unsynced
// sectors a power loss keeps, the file shows the buffer of the last sync or of the interrupted one.
//
// A sync makes the entries and the view record durable, and then the *confirmed* root in the first
// sector. Invalid data below that root is therefore damage, and never an interrupted write.
// Release 0.3.0 also wrote a newer, *tentative* root concurrently with its entries. A load uses
// that root if those entries are whole.
//
// Relative to a root, newer entries lie beyond its head, newer entry states carry a higher sync
// number, and a newer view record is in the other of two slots.
class BufferMirror {
 public:
  // `file` must outlive this object.
  BufferMirror(const File& file, BufferMemory memory);

  // Reads the file into the memory. False if it is damaged or was never synced.
  [[nodiscard]] bool load_buffer();
  // Every entry before `resolved_offset` is committed or discarded. An entry before
  // `first_changed_offset` has kept its state, or is committed and before `resolved_offset`.
  void sync_buffer(std::uint64_t first_changed_offset, std::uint64_t resolved_offset);

  // For entry states set before the next sync.
  [[nodiscard]] std::uint64_t get_next_sync_number() const { return root_.sync_number + 1; }

 private:
  struct Root {
    std::uint64_t sync_number = 0;
    Owner owner;
    std::uint64_t capacity = 0;
    BufferEpochs epochs;
    BufferTail tail;
    std::uint64_t head = 0;
    protocol::VoteRecord vote_record;
    // Counts the synced view records, and selects the slot of the last.
    std::uint64_t view_record_count = 0;
  };
  // Follows the confirmed root from format 2 on. An entry before a root's resolved offset is
  // committed unless it is marked discarded, so a commit rewrites no entry.
  struct RootExtension {
    std::uint64_t confirmed_resolved_offset = 0;
    Root tentative;
    std::uint64_t tentative_resolved_offset = 0;
    // Of the entries between the two roots' heads.
    std::uint64_t entries_checksum = 0;
  };

  // Directly follows the confirmed root. Releases up to 0.3.0 write zeros there and read nothing.
  struct StateChecksums {
    std::uint64_t confirmed = 0;
    std::uint64_t tentative = 0;
  };

  [[nodiscard]] bool load_roots();
  [[nodiscard]] bool has_tentative_entries(const RootExtension& extension) const;
  [[nodiscard]] bool load_header();
  [[nodiscard]] bool load_entries();
  // Sets the checksums of the entries from the synced head on.
  void seal_entries() const;
  void write_entries(std::uint64_t first_offset);
  void write_range(std::uint64_t file_begin, std::uint64_t file_end) const;
  void write_view_record(std::uint64_t view_record_count);
  void write_root(std::uint64_t state_checksum);

  const File* file_;
  BufferMemory memory_;
  AlignedBuffer page_;
  Root root_;
  std::uint64_t resolved_offset_ = 0;
  // That of the loaded root; nothing if the file has none.
  std::optional<std::uint64_t> root_state_checksum_;
  StateChecksum state_checksum_;
  std::optional<std::uint64_t> synced_view_version_;
  // The first entry whose state load_buffer() rolled back, until the next sync.
  std::uint64_t first_reverted_offset_ = UINT64_MAX;
};

}  // namespace slotlog::storage
