#pragma once

#include <cstdint>
#include <filesystem>

// What this host offers. A path that does not exist yet stands for its nearest existing ancestor.
namespace slotlog::admin {

// MemAvailable, or the cgroup's limit if that is lower.
[[nodiscard]] std::uint64_t get_available_memory_bytes();

[[nodiscard]] std::uint64_t get_available_bytes(const std::filesystem::path& path);
[[nodiscard]] bool is_tmpfs(const std::filesystem::path& path);
[[nodiscard]] bool is_same_volume(const std::filesystem::path& path,
                                  const std::filesystem::path& other_path);
// Of the regular files below `path`; 0 if it does not exist.
[[nodiscard]] std::uint64_t sum_file_sizes(const std::filesystem::path& path);

// Bytes per second of synced sequential writes to an unnamed file in `directory`. Takes up to about
// a second. Throws std::system_error.
[[nodiscard]] double measure_write_rate(const std::filesystem::path& directory);

}  // namespace slotlog::admin
