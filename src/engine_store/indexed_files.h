#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>
#include <vector>

// Files that are named after a log index, such as 00000000000000000017.snapshot.
namespace slotlog::engine {

std::filesystem::path make_indexed_path(const std::filesystem::path& directory, std::uint64_t index,
                                        std::string_view extension);

// In ascending order. Empty if `directory` does not exist.
std::vector<std::uint64_t> list_file_indexes(const std::filesystem::path& directory,
                                             std::string_view extension);

}  // namespace slotlog::engine
