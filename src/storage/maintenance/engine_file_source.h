#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "protocol/ids.h"

namespace slotlog::storage {

// What an archive holds of the engine's certified files.
struct ArchivedEngineState {
  // The last entry of the output.
  protocol::LogIndex output_index{};
  // The newest snapshot, and the entry that certified it.
  protocol::LogIndex snapshot_index{};
  protocol::LogIndex certificate_index{};
};

struct EngineFiles {
  // Verified files with unique names, which exist until release_files().
  std::vector<std::filesystem::path> paths;
  // Once the archive has them.
  ArchivedEngineState state;
};

// Supplies the engine's files of a closed day, which this directory cannot decode.
class EngineFileSource {
 public:
  virtual ~EngineFileSource() = default;

  // Keeps the first certified snapshot at or after `close_index` for poll_files(), also once the
  // engine has deleted it. Call it repeatedly. A failure only makes poll_files() take a later one.
  virtual void keep_snapshot(protocol::LogIndex close_index) = 0;
  // The files that follow `state`: each segment of output, and last a snapshot at or after
  // `close_index`. Nothing until they are ready, so call it again. Throws std::runtime_error.
  virtual std::optional<EngineFiles> poll_files(const ArchivedEngineState& state,
                                                protocol::LogIndex day_first_index,
                                                protocol::LogIndex close_index) = 0;
  // The archive has the latest files.
  virtual void release_files() = 0;
};

}  // namespace slotlog::storage
