#pragma once

#include <memory>

#include "base/mapping.h"
#include "storage/buffer/buffer_mirror.h"

namespace slotlog::storage {

struct BufferLayout {
  // Of the entries.
  std::uint64_t capacity = 0;
  RegionLayout regions;
  // Only on a disk.
  std::uint64_t redo_log_size = 0;
};

// Divides Options::buffer_bytes. A buffer below 256 MiB takes up to half as much again.
[[nodiscard]] BufferLayout choose_buffer_layout(const Options& options);

// Owns the locked file of a write-ahead buffer and its memory. In shared memory the file is the
// memory; on a disk it is a mirror of private memory.
class BufferFile {
 public:
  // Returns null unless the file is a valid buffer of `options.owner`. Changes nothing. Throws if
  // another process holds the file, or if it is foreign or newer.
  static std::unique_ptr<BufferFile> open_existing(const Options& options);
  // Replaces the file by an empty buffer, which is not valid until its header gets the magic
  // number. Throws, naming the byte count, if the file system lacks the space.
  static std::unique_ptr<BufferFile> create_empty(const Options& options);

  // Use the two functions above.
  BufferFile(File file, std::uint64_t memory_size, bool is_on_disk, std::uint64_t redo_log_size);
  BufferFile(BufferFile&&) = delete;

  [[nodiscard]] BufferMemory get_memory() const { return BufferMemory(mapping_.get_bytes()); }
  // Null for a buffer in shared memory.
  [[nodiscard]] BufferMirror* get_mirror() { return mirror_ ? &*mirror_ : nullptr; }

  // Writes the file again if it was removed from shared memory and there is space, and returns
  // whether it did. The memory keeps its address. It must not change between the call of
  // `stop_writers` and the return.
  bool restore_file(const std::function<void()>& stop_writers);

 private:
  File file_;
  Mapping mapping_;
  std::optional<BufferMirror> mirror_;
};

}  // namespace slotlog::storage
