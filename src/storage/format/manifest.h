#pragma once

#include <filesystem>
#include <optional>

#include "base/bytes.h"

// The file `manifest` of a node's directory: everything that the node records about that directory,
// as independent sections. It holds two checksummed copies, so a damaged sector loses nothing.
//
// All functions are thread-safe. Those for sections throw std::runtime_error if both copies are
// invalid. Only the process that holds the node's lock may write. A missing file has no sections.
namespace slotlog::storage {

enum class ManifestSection : std::uint32_t {
  // The text of format_directory_owner().
  kOwner = 1,
  // Empty; see has_original_log().
  kOriginalLog = 2,
  // Empty; see has_incomplete_import().
  kIncompleteImport = 3,
  kRecoveryInput = 4,
  // A list of FormerKey.
  kFormerKeys = 5,
  // See segment_links.h.
  kSegmentLinks = 6,
  // See ArchiveGaps.
  kArchiveGaps = 7,
  // See archive_writer_location.h.
  kArchiveWriterLocation = 8,
  // See SegmentAges.
  kSegmentAges = 9,
  // See engine::Manifest.
  kEngineFiles = 16,
};

std::filesystem::path get_manifest_path(const std::filesystem::path& directory);
// Whether either copy is invalid. The next write repairs one, and each start writes.
[[nodiscard]] bool is_manifest_damaged(const std::filesystem::path& directory);

std::optional<ByteVector> read_manifest_section(const std::filesystem::path& directory,
                                                ManifestSection section);

// These are atomic and durable. They overwrite the file in place, so they need no free disk space
// until the sections other than kSegmentLinks have grown by 32 KiB.
void write_manifest_section(const std::filesystem::path& directory, ManifestSection section,
                            ByteSpan contents);
void remove_manifest_section(const std::filesystem::path& directory, ManifestSection section);

}  // namespace slotlog::storage
