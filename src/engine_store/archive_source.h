#pragma once

#include <future>

#include "engine_store/file_format.h"
#include "storage/maintenance/engine_file_source.h"

namespace slotlog::engine {

// The name of a file in an archive. `digest` is that of its index for a kOutput file.
[[nodiscard]] std::string make_archived_name(FileKind kind, std::uint64_t index,
                                             const crypto::Digest& digest);

// The index from which two engines have declared their current build. One's declaration may be
// false.
[[nodiscard]] protocol::LogIndex find_build_index(const protocol::EngineLedger& ledger);

// Runs in the replica, beside an engine that may be changing `directory`. A thread of its own
// verifies the files, and hard links keep them while archive_command reads them.
class ArchiveSource final : public storage::EngineFileSource {
 public:
  ArchiveSource(std::filesystem::path directory, const protocol::ClusterId& cluster)
      : directory_(std::move(directory)), cluster_(cluster) {}

  void keep_snapshot(protocol::LogIndex close_index) override;
  std::optional<storage::EngineFiles> poll_files(const storage::ArchivedEngineState& state,
                                                 protocol::LogIndex day_first_index,
                                                 protocol::LogIndex close_index) override;
  void release_files() override;

 private:
  [[nodiscard]] bool has_kept_snapshot(protocol::LogIndex close_index) const;
  [[nodiscard]] std::filesystem::path link_file(const std::filesystem::path& path,
                                                const std::string& name) const;
  [[nodiscard]] storage::EngineFiles link_segment(const SegmentName& name,
                                                  storage::ArchivedEngineState state) const;
  [[nodiscard]] storage::EngineFiles link_snapshot(const StoredSnapshot& snapshot,
                                                   const std::filesystem::path& path,
                                                   storage::ArchivedEngineState state) const;

  std::filesystem::path directory_;
  std::filesystem::path link_directory_ = directory_ / "archiving";
  std::filesystem::path kept_path_ = link_directory_ / "close";
  protocol::ClusterId cluster_;
  // The one that `kept_path_` is a hard link to.
  std::optional<StoredSnapshot> kept_snapshot_;
  // Of the latest snapshot that poll_files() has chosen to return.
  protocol::LogIndex linked_snapshot_index_{};
  std::future<storage::EngineFiles> files_;
};

}  // namespace slotlog::engine
