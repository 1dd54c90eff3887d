#pragma once

#include <filesystem>
#include <optional>

#include "base/bytes.h"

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
// Does nothing if `source` does not exist. `source` must have checksums, because a page with a
// media error is copied as zeros. Throws like File::read_for_copy_at(), unless
// `allows_unreadable_source`, which is for an original that stays in use.
void copy_file_durably(const std::filesystem::path& source, const std::filesystem::path& target,
                       bool allows_unreadable_source = false);

// Copies a file, or a directory recursively, and skips the files that exist. Unlike
// std::filesystem::copy, it sets the owners as base/file_owner.h describes. Not durable.
void copy_missing_files(const std::filesystem::path& source, const std::filesystem::path& target);

// Calls fsync on a file, or on a directory to make its entries durable.
void sync_path(const std::filesystem::path& path);

}  // namespace slotlog
