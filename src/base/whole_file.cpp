#include "base/whole_file.h"

#include <fcntl.h>

#include <cerrno>
#include <fstream>

#include "base/errors.h"
#include "base/file_descriptor.h"

namespace slotlog {

std::optional<ByteVector> read_whole_file(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file && (errno == ENOENT || errno == ENOTDIR)) return std::nullopt;
  if (!file) throw_system_error("opening " + path.string());
  ByteVector contents(std::filesystem::file_size(path));
  if (!file.read(reinterpret_cast<char*>(contents.data()), std::ssize(contents))) {
    throw_system_error("reading " + path.string());
  }
  return contents;
}

void replace_file_durably(const std::filesystem::path& path, ByteSpan contents) {
  const std::filesystem::path temporary_path = path.string() + ".tmp";
  std::ofstream file(temporary_path, std::ios::binary | std::ios::trunc);
  file.write(reinterpret_cast<const char*>(contents.data()), std::ssize(contents));
  file.close();
  if (!file) throw_system_error("writing " + temporary_path.string());
  sync_path(temporary_path);
  std::filesystem::rename(temporary_path, path);
  sync_path(std::filesystem::absolute(path).parent_path());
}

void sync_path(const std::filesystem::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open() || ::fsync(file.get()) != 0) throw_system_error("fsync of " + path.string());
}

}  // namespace slotlog
