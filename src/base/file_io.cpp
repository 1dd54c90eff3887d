#include "base/file_io.h"

#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/errors.h"
#include "base/file_owner.h"
#include "base/read_error_guard.h"
#include "base/whole_file.h"

namespace slotlog {

File::File(std::filesystem::path path, int flags, mode_t mode)
    : path_(std::move(path)),
      descriptor_(open_with_inherited_owner(path_, (flags & ~O_DIRECT) | O_CLOEXEC, mode)) {
  if (!descriptor_.is_open()) throw_error("open");
  is_direct_ = (flags & O_DIRECT) != 0 && ::fcntl(descriptor_.get(), F_SETFL, flags) == 0;
}

std::optional<File> File::open_existing(const std::filesystem::path& path, int flags) {
  try {
    return File(path, flags);
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::no_such_file_or_directory) return std::nullopt;
    throw;
  }
}

std::uint64_t File::get_size() const {
  struct stat status {};
  if (::fstat(descriptor_.get(), &status) != 0) throw_error("fstat");
  return status.st_size;
}

ByteSpan File::read_at(std::uint64_t offset, MutableByteSpan output) const {
  std::size_t size = 0;
  while (size < output.size()) {
    const ssize_t count = ::pread(descriptor_.get(), output.data() + size, output.size() - size,
                                  static_cast<off_t>(offset + size));
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) throw_error("pread");
    size += count;
    // A direct read that ends unaligned reached the end of the file, and cannot be continued.
    if (count == 0 || (is_direct_ && size % kDirectIoAlignment != 0)) break;
  }
  return output.first(size);
}

std::optional<ByteSpan> File::try_read_at(std::uint64_t offset, MutableByteSpan output) const try {
  return read_at(offset, output);
} catch (const std::system_error& error) {
  if (!is_media_error(error)) throw;
  ReadErrorGuard::record_error();
  return std::nullopt;
}

ByteSpan File::read_pages_at(std::uint64_t offset, MutableByteSpan output) const {
  if (const auto bytes = try_read_at(offset, output)) return *bytes;
  const std::size_t size = std::min(output.size(), std::max(get_size(), offset) - offset);
  for (std::size_t start = 0; start < size; start += kDirectIoAlignment) {
    const auto page = output.subspan(start, std::min(kDirectIoAlignment, output.size() - start));
    if (!try_read_at(offset + start, page)) std::ranges::fill(page, std::byte{});
  }
  return output.first(size);
}

ByteSpan File::read_for_copy_at(std::uint64_t offset, MutableByteSpan output,
                                ZeroedPages zeroed_pages) const {
  if (zeroed_pages == ZeroedPages::kNone) return read_at(offset, output);
  if (zeroed_pages == ZeroedPages::kAll) return read_pages_at(offset, output);
  const ReadErrorGuard guard;
  if (const auto bytes = try_read_at(offset, output)) return *bytes;
  const std::uint64_t file_size = get_size();
  const auto is_unreadable = [&](std::uint64_t page_offset) {
    std::byte first_byte{};
    return page_offset < file_size && !try_read_at(page_offset, {&first_byte, 1});
  };
  const std::size_t size = std::min(output.size(), std::max(file_size, offset) - offset);
  for (std::size_t start = 0; start < size; start += kDirectIoAlignment) {
    const std::uint64_t page_offset = offset + start;
    const auto page = output.subspan(start, std::min(kDirectIoAlignment, output.size() - start));
    if (try_read_at(page_offset, page)) continue;
    if (file_size <= kDirectIoAlignment || is_unreadable(page_offset + kDirectIoAlignment) ||
        (page_offset > 0 && is_unreadable(page_offset - kDirectIoAlignment))) {
      guard.check_reads(get_path());
    }
    static_cast<void>(read_pages_at(page_offset, page));
  }
  return output.first(size);
}

void File::write_at(std::uint64_t offset, ByteSpan bytes) const {
  while (!bytes.empty()) {
    const ssize_t count =
        ::pwrite(descriptor_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) throw_error("pwrite");
    offset += count;
    bytes = bytes.subspan(count);
  }
}

void File::set_size(std::uint64_t size) const {
  if (::ftruncate(descriptor_.get(), static_cast<off_t>(size)) != 0) throw_error("ftruncate");
}

void File::start_write_back(std::uint64_t offset, std::uint64_t size) const {
  static_cast<void>(::sync_file_range(descriptor_.get(), static_cast<off_t>(offset),
                                      static_cast<off_t>(size), SYNC_FILE_RANGE_WRITE));
}

void File::sync_data() const {
  if (::fdatasync(descriptor_.get()) != 0) throw_error("fdatasync");
}

File File::lock_directory(const std::filesystem::path& path) {
  File directory(path, O_RDONLY | O_DIRECTORY);
  if (::flock(directory.get_descriptor(), LOCK_EX) != 0) directory.throw_error("locking");
  return directory;
}

bool File::try_lock() const {
  if (::flock(descriptor_.get(), LOCK_EX | LOCK_NB) == 0) return true;
  if (errno != EWOULDBLOCK) throw_error("flock");
  return false;
}

void File::throw_error(const char* operation) const {
  throw_system_error(fmt::format("{} of {}", operation, path_.string()));
}

void create_directories_durably(const std::filesystem::path& directory) {
  if (std::filesystem::is_directory(directory)) return;
  const std::filesystem::path parent = get_parent_directory(directory);
  create_directories_durably(parent);
  create_directory_with_inherited_owner(directory);
  sync_path(parent);
}

void remove_file_durably(const std::filesystem::path& path) {
  std::filesystem::remove(path);
  // Also without a file: a process may have died between its removal and this sync.
  const std::filesystem::path directory = get_parent_directory(path);
  if (std::filesystem::exists(directory)) sync_path(directory);
}

}  // namespace slotlog
