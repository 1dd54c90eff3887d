#pragma once

#include <filesystem>
#include <optional>

// rename(2) fails for a mount point, and moves the mounts and symbolic links below a directory.
namespace slotlog {

// Whether `path` is a mount point, or a symbolic link to anything but a regular file. Such a path
// must keep its name.
[[nodiscard]] bool is_separate_volume(const std::filesystem::path& path);

// The first such path at or below `path`.
[[nodiscard]] std::optional<std::filesystem::path> find_separate_volume(
    const std::filesystem::path& path);

}  // namespace slotlog
