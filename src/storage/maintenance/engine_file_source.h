#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "protocol/session_table.h"
#include "storage/format/options.h"

namespace slotlog::storage {

// What an archive holds of the engine's certified files.
struct ArchivedEngineState {
  // The last entry of the output.
  protocol::LogIndex output_index{};
  // The newest snapshot, and the entry that certified it.
  protocol::LogIndex snapshot_index{};
  protocol::LogIndex certificate_index{};
  // From this entry on, it lacks no output up to `output_index`, and no snapshot of a close up to
  // `snapshot_index`. It is 0 in a record of format 3, until poll_files() derives it.
  protocol::LogIndex first_index{1};
};

struct EngineFiles {
  // Verified files with unique names, which exist until release_files(). There are none for output
  // that no engine has.
  std::vector<std::filesystem::path> paths;
  // Once the archive has them.
  ArchivedEngineState state;
};

// Supplies the engine's files for the archive, which this directory cannot decode.
class EngineFileSource {
 public:
  virtual ~EngineFileSource() = default;

  // The other methods know the log only as far as the latest `table`.
  virtual void observe_log(const protocol::SessionTable& table) = 0;
  // Keeps the first certified snapshot from each close that follows `state` to the next close, also
  // once the engine has deleted it. Call it repeatedly, and before the first poll_files(). Throws
  // std::runtime_error.
  virtual void keep_snapshots(const ArchivedEngineState& state,
                              const FirstVoidIndexes& void_indexes) = 0;
  // The files that follow `state`, in log order: the kept snapshots, the output before them, and
  // the output that the engine's retention awaits. Nothing until they are ready, so call it again.
  // It lets the engine delete the output of `state`. Throws std::runtime_error.
  virtual std::optional<EngineFiles> poll_files(const ArchivedEngineState& state) = 0;
  // The archive has the latest files.
  virtual void release_files() = 0;
};

}  // namespace slotlog::storage
