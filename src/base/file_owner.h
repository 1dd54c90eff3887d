#pragma once

#include <sys/types.h>

#include <filesystem>

#include "base/file_descriptor.h"

// Operators run commands as root in the directory of a service that runs as another user, so what
// root creates takes the owner of its directory.
namespace slotlog {

// Like open(2): on failure the result is not open, and errno is set.
[[nodiscard]] FileDescriptor open_with_inherited_owner(const std::filesystem::path& path, int flags,
                                                       mode_t mode);
// Returns false if the directory exists. Throws std::system_error.
bool create_directory_with_inherited_owner(const std::filesystem::path& path);
// Gives a new file the mode of the file that it will replace, if that exists, and its owner and
// group as far as the user may. Throws std::system_error.
void copy_owner_and_mode(const std::filesystem::path& replaced_path, int descriptor);

[[nodiscard]] std::filesystem::path get_parent_directory(const std::filesystem::path& path);

}  // namespace slotlog
