#pragma once

#include "engine_store/stored_output.h"
#include "storage/archive/archive.h"

namespace slotlog::engine {

// What an archive_command has stored of the engine files that its archive's log certifies.
struct ArchiveCoverage {
  ListedFiles files;
  // In ascending order: the entries that may have missing output, up to the newest file.
  std::vector<storage::ArchivedRange> missing_output;
  // The closes for which the log certifies a snapshot, of which the archive has none.
  std::vector<protocol::LogIndex> closes_without_snapshot;
  // The log has engines, but certifies no snapshot from its last close on.
  bool has_uncertified_close = false;
};

// Reads the whole log on `thread_count` threads, and the index files. It checks no other digest.
[[nodiscard]] ArchiveCoverage derive_archive_coverage(const storage::Archive& archive,
                                                      std::size_t thread_count);

// The engine files of `path`, which is an archive, a standby's copy or a replica's directory.
// Throws InputError if it has none.
[[nodiscard]] ListedFiles list_engine_files(const std::filesystem::path& path,
                                            const storage::FirstVoidIndexes& void_indexes);

}  // namespace slotlog::engine
