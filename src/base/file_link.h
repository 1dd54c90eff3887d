#pragma once

#include <filesystem>

namespace slotlog {

// Creates `target` as a hard link to `source`. Returns false if the file system refuses, or if
// `source` has another owner than the directory of `target`. Not durable.
[[nodiscard]] bool try_link_file(const std::filesystem::path& source,
                                 const std::filesystem::path& target);

}  // namespace slotlog
