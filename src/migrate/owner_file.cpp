#include "migrate/owner_file.h"

#include "base/file_io.h"

namespace slotlog::migrate {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kOwnerPrefix = "owner.";

}  // namespace

std::vector<fs::path> list_files_with_prefix(const fs::path& directory, std::string_view prefix) {
  std::vector<fs::path> paths;
  if (!fs::is_directory(directory)) return paths;
  for (const fs::path& path : fs::directory_iterator(directory)) {
    if (path.filename().string().starts_with(prefix)) paths.push_back(path);
  }
  return paths;
}

bool check_owner_file(const fs::path& directory, const storage::DirectoryOwner& owner) {
  const std::vector<fs::path> paths = list_files_with_prefix(directory, kOwnerPrefix);
  for (const fs::path& path : paths) {
    storage::check_owner_name(directory, path.filename().string().substr(kOwnerPrefix.size()),
                              owner);
  }
  storage::check_directory_owner(directory, owner);
  return !paths.empty();
}

void convert_owner_file(const fs::path& directory, const storage::DirectoryOwner& owner) {
  for (const fs::path& path : list_files_with_prefix(directory, kOwnerPrefix)) {
    storage::record_directory_owner(directory, owner);
    remove_file_durably(path);
  }
}

}  // namespace slotlog::migrate
