#pragma once

#include <vector>

#include "base/bytes.h"
#include "storage/format/options.h"

// The manifest states what an archive holds. archive_command may store to a medium that cannot
// replace a file, so the manifest is append-only: each part is a checksummed file of its own, which
// follows the files that it lists.
namespace slotlog::storage {

// The entries from `first` to `last`, both included. The default value is empty.
struct ArchivedRange {
  protocol::LogIndex first{1};
  protocol::LogIndex last{};

  [[nodiscard]] bool is_empty() const { return last < first; }
};

struct ListedFile {
  std::string name;
  std::uint64_t size = 0;
  // The entries of a segment. Empty for any other file.
  ArchivedRange range;
};

struct ManifestPart {
  Owner writer;
  // By every recovery up to the writer's generation.
  FirstVoidIndexes first_void_indexes;
  // What the archive holds of one trading day, without a gap, once it has `files`.
  ArchivedRange range;
  // Whether `range` ends with the close of that day.
  bool ends_day = false;
  std::vector<ListedFile> files;
};

struct ArchiveManifest {
  // The undamaged parts, ordered by generation and then by last index. There are none in an archive
  // of a release before 0.4.0, and in a replica's directory.
  std::vector<ManifestPart> parts;
  std::vector<std::filesystem::path> damaged_paths;
};

ManifestPart make_manifest_part(const Options& options);
ByteVector encode_manifest_part(const ManifestPart& part);
// Different parts have different names.
std::string make_manifest_part_name(const ManifestPart& part);

// Reads every part in `directories`. Throws InputError for a part of a later format.
ArchiveManifest read_archive_manifest(const std::vector<std::filesystem::path>& directories);

}  // namespace slotlog::storage
