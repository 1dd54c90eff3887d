#pragma once

#include <filesystem>
#include <optional>

#include "base/bytes.h"
#include "base/file_io.h"

// Small files that are read or replaced as a unit. Failures throw std::system_error.
namespace slotlog {

// Returns nothing if `path` does not exist.
std::optional<ByteVector> read_whole_file(const std::filesystem::path& path);

// The same for contents whose checksums the caller verifies: a page with a media error reads as
// zeros, and so as any other damage.
std::optional<ByteVector> read_checksummed_file(const std::filesystem::path& path);

// After a crash or power loss, `path` has either its old contents or `contents`.
void replace_file_durably(const std::filesystem::path& path, ByteSpan contents);

// The same with the contents of `source`, which may be large. Creates the directory of `target`.
// Does nothing if `source` does not exist. `source` must have checksums, unless `zeroed_pages` is
// kNone.
void copy_file_durably(const std::filesystem::path& source, const std::filesystem::path& target,
                       ZeroedPages zeroed_pages = ZeroedPages::kIsolated);

// Copies a file, or a directory recursively, and skips the files that exist. Unlike
// std::filesystem::copy, it sets the owners as base/file_owner.h describes. Not durable.
void copy_missing_files(const std::filesystem::path& source, const std::filesystem::path& target);

// Calls fsync on a file, or on a directory to make its entries durable.
void sync_path(const std::filesystem::path& path);

}  // namespace slotlog
