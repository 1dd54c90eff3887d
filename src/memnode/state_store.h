#pragma once

#include "base/file_io.h"
#include "base/mapping.h"
#include "memnode/state_record.h"

namespace slotlog::memnode {

struct StoreOptions {
  StateOwner owner;
  std::filesystem::path data_directory;
  std::filesystem::path live_path;
  std::filesystem::path lock_path;
  // The live file is on a disk, and every save waits for fdatasync.
  bool is_on_disk = false;
};

// The record that the stopped node would start with; nothing if it is blank. Changes no file.
std::optional<StateRecord> read_stored_record(const StoreOptions& options);

// A memory node's files. The live file has two slots, which saves overwrite alternately, and the
// sequence of the last complete save. So a save that a crash interrupts falls back to its
// predecessor, and a complete one that is damaged later makes the node blank. On a disk, a save
// writes and syncs both slots in turn, so it survives damage to either.
class StateStore {
 public:
  // Moves a shutdown record into the live file and durably removes it. Throws if another copy of
  // the node is running.
  explicit StateStore(StoreOptions options);
  // Calls shut_down() if an exception ends the node, so that its state survives a reboot.
  ~StateStore();

  // Nothing if the node is blank.
  [[nodiscard]] std::optional<NodeState> get_state() const;
  // Makes no system call unless the live file is on a disk.
  void save_state(const NodeState& state);
  // Writes the live file again if it was removed from shared memory, and returns whether it did.
  bool restore_live_file();
  // Replaces the live file by a shutdown record. No other call may follow.
  void shut_down();

 private:
  [[nodiscard]] std::span<std::byte, kStateRecordSize> get_slot(std::uint64_t sequence) const;
  [[nodiscard]] std::uint64_t& get_complete_sequence() const;
  [[nodiscard]] std::optional<StateRecord> read_live_record() const;
  void mark_format_version() const;
  void write_live_record();
  void sync_live_file() const;

  StoreOptions options_;
  File lock_file_;
  // Read before the live file is created, so that a refusal leaves no new file.
  std::optional<StateRecord> record_;
  File live_file_;
  Mapping mapping_;
};

}  // namespace slotlog::memnode
