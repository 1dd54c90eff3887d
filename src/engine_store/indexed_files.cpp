#include "engine_store/indexed_files.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace slotlog::engine {

std::filesystem::path make_indexed_path(const std::filesystem::path& directory, std::uint64_t index,
                                        std::string_view extension) {
  return directory / fmt::format("{:020}{}", index, extension);
}

std::vector<std::uint64_t> list_file_indexes(const std::filesystem::path& directory,
                                             std::string_view extension) {
  std::vector<std::uint64_t> indexes;
  if (!std::filesystem::exists(directory)) return indexes;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const std::string name = entry.path().filename();
    std::uint64_t index = 0;
    std::from_chars(name.data(), name.data() + name.size(), index);
    if (entry.path() == make_indexed_path(directory, index, extension)) indexes.push_back(index);
  }
  std::ranges::sort(indexes);
  return indexes;
}

}  // namespace slotlog::engine
