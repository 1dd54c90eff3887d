#pragma once

#include <future>
#include <set>

#include "base/time.h"
#include "engine_store/file_format.h"
#include "storage/maintenance/engine_file_source.h"

namespace slotlog::engine {

// The name of a file in an archive. `digest` is that of its index for a kOutput file.
[[nodiscard]] std::string make_archived_name(FileKind kind, std::uint64_t index,
                                             const crypto::Digest& digest);

// The index from which two engines have declared their current build. One's declaration may be
// false.
[[nodiscard]] protocol::LogIndex find_build_index(const protocol::EngineLedger& ledger);

// The lowest snapshot from which the engines' current build can start on a log that begins at
// `first_index`; 0 if it needs none. That build must not have to replay the entries of an earlier
// one.
[[nodiscard]] std::uint64_t find_min_snapshot_index(const protocol::EngineLedger& ledger,
                                                    protocol::LogIndex first_index);

// The last entry whose output the engine of `directory` may delete if there is an archive_command.
[[nodiscard]] std::uint64_t read_output_trim_limit(const std::filesystem::path& directory);

// Runs in the replica, beside an engine that may be changing `directory`. A thread of its own
// verifies the files, and hard links keep them while archive_command reads them.
class ArchiveSource final : public storage::EngineFileSource {
 public:
  ArchiveSource(std::filesystem::path directory, const protocol::ClusterId& cluster)
      : directory_(std::move(directory)), cluster_(cluster) {}

  void observe_log(const protocol::SessionTable& table) override;
  void keep_snapshots(const storage::ArchivedEngineState& state,
                      const storage::FirstVoidIndexes& void_indexes) override;
  std::optional<storage::EngineFiles> poll_files(
      const storage::ArchivedEngineState& state) override;
  void release_files() override;

 private:
  // The name of its hard link encodes it, so it outlives a restart.
  struct KeptSnapshot {
    std::uint64_t generation = 0;
    protocol::EngineCertificate certificate;

    [[nodiscard]] protocol::LogIndex get_index() const { return certificate.digest.index; }
  };

  [[nodiscard]] std::filesystem::path get_kept_path(const KeptSnapshot& snapshot) const;
  // In ascending order.
  [[nodiscard]] std::vector<KeptSnapshot> list_kept_snapshots() const;
  // The latest close at or before `index`; 0 without one.
  [[nodiscard]] protocol::LogIndex find_close_index(protocol::LogIndex index) const;
  // These three set `files_`, or return the state after output that no engine has.
  std::optional<storage::EngineFiles> select_files(const Manifest& manifest,
                                                   storage::ArchivedEngineState state);
  std::optional<storage::EngineFiles> select_segment(const Manifest& manifest,
                                                     const StoredSegment& segment,
                                                     storage::ArchivedEngineState state);
  void select_snapshot(const Manifest& manifest, const KeptSnapshot& snapshot,
                       storage::ArchivedEngineState state);
  [[nodiscard]] std::filesystem::path link_file(const std::filesystem::path& path,
                                                const std::string& name) const;
  [[nodiscard]] storage::EngineFiles link_segment(const SegmentName& name,
                                                  storage::ArchivedEngineState state) const;
  [[nodiscard]] storage::EngineFiles link_snapshot(const KeptSnapshot& snapshot,
                                                   const PartitionSettings& settings,
                                                   storage::ArchivedEngineState state) const;

  std::filesystem::path directory_;
  std::filesystem::path link_directory_ = directory_ / "archiving";
  protocol::ClusterId cluster_;
  // Of the observed log. The first element is 0.
  std::set<protocol::LogIndex> close_indexes_{protocol::LogIndex{}};
  protocol::LogIndex import_index_{};
  protocol::LogIndex last_index_{};
  // Unless a close awaits its snapshot, poll_files() reads nothing until then.
  MonotonicTime poll_time_{};
  std::future<storage::EngineFiles> files_;
};

}  // namespace slotlog::engine
