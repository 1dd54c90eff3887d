#pragma once

#include <fcntl.h>

#include <cstdint>
#include <filesystem>
#include <optional>

#include "base/bytes.h"
#include "base/file_descriptor.h"

// File operations that complete or throw std::system_error naming the path.
namespace slotlog {

// The alignment of addresses, offsets and sizes in transfers of a file opened with O_DIRECT.
inline constexpr std::size_t kDirectIoAlignment = 4096;

// Which pages with a media error a copy replaces by zeros. It throws for any other.
enum class ZeroedPages : std::uint8_t {
  kNone,
  // Those with readable neighbors. Anything else may be a passing outage, which a copy would turn
  // into permanent damage.
  kIsolated,
  // For an original that stays in use.
  kAll,
};

class File {
 public:
  // `flags` are those of open(2). O_DIRECT is dropped on a file system that lacks it.
  File(std::filesystem::path path, int flags, mode_t mode = 0600);
  // Returns nothing if `path` does not exist.
  static std::optional<File> open_existing(const std::filesystem::path& path, int flags);

  // Waits for an exclusive flock on the directory `path`, which the result holds.
  [[nodiscard]] static File lock_directory(const std::filesystem::path& path);

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] std::uint64_t get_size() const;

  // Returns the bytes read, which are fewer than `output` holds only at the end of the file.
  [[nodiscard]] ByteSpan read_at(std::uint64_t offset, MutableByteSpan output) const;
  // The same, but returns nothing after a media error.
  [[nodiscard]] std::optional<ByteSpan> try_read_at(std::uint64_t offset,
                                                    MutableByteSpan output) const;
  // For contents with checksums: a page with a media error reads as zeros, and so as other damage.
  [[nodiscard]] ByteSpan read_pages_at(std::uint64_t offset, MutableByteSpan output) const;
  // As read_pages_at(), but throws for a failed page that `zeroed_pages` excludes.
  [[nodiscard]] ByteSpan read_for_copy_at(std::uint64_t offset, MutableByteSpan output,
                                          ZeroedPages zeroed_pages) const;
  void write_at(std::uint64_t offset, ByteSpan bytes) const;
  void set_size(std::uint64_t size) const;
  // Starts to write the range's dirty pages, without waiting. sync_data() reports any failure.
  void start_write_back(std::uint64_t offset, std::uint64_t size) const;
  void sync_data() const;
  // An exclusive flock, held until the file is closed and unmapped. False if it is taken.
  [[nodiscard]] bool try_lock() const;

 private:
  [[noreturn]] void throw_error(const char* operation) const;

  std::filesystem::path path_;
  FileDescriptor descriptor_;
  bool is_direct_ = false;
};

// These are durable when they return.
void create_directories_durably(const std::filesystem::path& directory);
// `path` need not exist.
void remove_file_durably(const std::filesystem::path& path);

}  // namespace slotlog
