#include "base/volumes.h"

#include <fcntl.h>
#include <sys/stat.h>

namespace slotlog {

namespace fs = std::filesystem;

bool is_separate_volume(const fs::path& path) {
  if (fs::is_symlink(path)) return !fs::is_regular_file(path);
  struct statx status {};
  return ::statx(AT_FDCWD, path.c_str(), 0, 0, &status) == 0 &&
         (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

std::optional<fs::path> find_separate_volume(const fs::path& path) {
  if (is_separate_volume(path)) return path;
  if (!fs::is_directory(path)) return std::nullopt;
  for (const fs::path& entry : fs::recursive_directory_iterator(path)) {
    if (is_separate_volume(entry)) return entry;
  }
  return std::nullopt;
}

}  // namespace slotlog
