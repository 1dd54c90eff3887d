#pragma once

#include <vector>

#include "storage/format/ownership.h"

// Format 2 records a directory's owner as an empty file, `owner.<role>-<id>.<cluster>`.
namespace slotlog::migrate {

// The files in `directory` whose names start with `prefix`. None if `directory` is missing.
std::vector<std::filesystem::path> list_files_with_prefix(const std::filesystem::path& directory,
                                                          std::string_view prefix);

// Returns whether there is such a file. Throws InputError if `directory` is not that of `owner`.
bool check_owner_file(const std::filesystem::path& directory, const storage::DirectoryOwner& owner);

// Moves the owner to the manifest. Requires check_owner_file().
void convert_owner_file(const std::filesystem::path& directory,
                        const storage::DirectoryOwner& owner);

}  // namespace slotlog::migrate
