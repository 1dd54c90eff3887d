#include "base/file_link.h"

#include <sys/stat.h>
#include <unistd.h>

namespace slotlog {

bool try_link_file(const std::filesystem::path& source, const std::filesystem::path& target) {
  struct stat file {};
  struct stat directory {};
  return ::lstat(source.c_str(), &file) == 0 && S_ISREG(file.st_mode) &&
         ::stat(target.parent_path().c_str(), &directory) == 0 && file.st_uid == directory.st_uid &&
         ::link(source.c_str(), target.c_str()) == 0;
}

}  // namespace slotlog
