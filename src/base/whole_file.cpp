#include "base/whole_file.h"

#include <fcntl.h>

#include <cerrno>

#include "base/errors.h"
#include "base/file_descriptor.h"
#include "base/file_io.h"
#include "base/file_owner.h"

namespace slotlog {
namespace {

constexpr std::size_t kCopyBufferSize = 1 << 20;

}  // namespace

// The size is that of the open file, since another process may remove or replace `path` meanwhile.
std::optional<ByteVector> read_whole_file(const std::filesystem::path& path) try {
  const File file(path, O_RDONLY);
  ByteVector contents(file.get_size());
  contents.resize(file.read_at(0, contents).size());
  return contents;
} catch (const std::system_error& error) {
  if (error.code().value() == ENOENT || error.code().value() == ENOTDIR) return std::nullopt;
  throw;
}

std::optional<ByteVector> read_checksummed_file(const std::filesystem::path& path) try {
  return read_whole_file(path);
} catch (const std::system_error& error) {
  if (!is_media_error(error)) throw;
  const File file(path, O_RDONLY);
  ByteVector contents(file.get_size());
  contents.resize(file.read_pages_at(0, contents).size());
  return contents;
}

void replace_file_durably(const std::filesystem::path& path, ByteSpan contents) {
  const std::filesystem::path temporary_path = path.string() + ".tmp";
  std::filesystem::remove(temporary_path);
  const File file(temporary_path, O_WRONLY | O_CREAT | O_EXCL, 0666);
  try {
    copy_owner_and_mode(path, file.get_descriptor());
    file.write_at(0, contents);
    sync_path(temporary_path);
  } catch (const std::system_error&) {
    // It may have all the space that was free.
    std::error_code ignored;
    std::filesystem::remove(temporary_path, ignored);
    throw;
  }
  std::filesystem::rename(temporary_path, path);
  sync_path(std::filesystem::absolute(path).parent_path());
}

void copy_file_durably(const std::filesystem::path& source, const std::filesystem::path& target,
                       ZeroedPages zeroed_pages) {
  namespace fs = std::filesystem;
  if (!fs::exists(source)) return;
  const fs::path temporary_path = target.parent_path() / "copy.tmp";
  create_directories_durably(target.parent_path());
  const File source_file(source, O_RDONLY);
  fs::remove(temporary_path);
  const File temporary_file(temporary_path, O_WRONLY | O_CREAT | O_EXCL);
  fs::permissions(temporary_path, fs::status(source).permissions());
  ByteVector buffer(kCopyBufferSize);
  for (std::uint64_t offset = 0; offset < source_file.get_size(); offset += buffer.size()) {
    temporary_file.write_at(offset, source_file.read_for_copy_at(offset, buffer, zeroed_pages));
  }
  sync_path(temporary_path);
  fs::rename(temporary_path, target);
  sync_path(target.parent_path());
}

void copy_missing_files(const std::filesystem::path& source, const std::filesystem::path& target) {
  namespace fs = std::filesystem;
  if (fs::is_directory(source)) {
    create_directory_with_inherited_owner(target);
    for (const fs::path& path : fs::directory_iterator(source)) {
      copy_missing_files(path, target / path.filename());
    }
    return;
  }
  if (fs::exists(target)) return;
  const File source_file(source, O_RDONLY);
  const File target_file(target, O_WRONLY | O_CREAT | O_EXCL,
                         static_cast<mode_t>(fs::status(source).permissions() & fs::perms::all));
  const std::uint64_t size = source_file.get_size();
  ByteVector buffer(std::min(size, kCopyBufferSize));
  for (std::uint64_t offset = 0; offset < size; offset += buffer.size()) {
    target_file.write_at(offset, source_file.read_at(offset, buffer));
  }
}

void sync_path(const std::filesystem::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open() || ::fsync(file.get()) != 0) throw_system_error("fsync of " + path.string());
}

}  // namespace slotlog
