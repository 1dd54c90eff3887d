#pragma once

#include <vector>

#include "base/huge_page_allocator.h"
#include "storage/format/aligned_buffer.h"

namespace slotlog::storage {

// The largest write that every disk completes atomically.
inline constexpr std::size_t kSectorSize = 512;

// Consecutively numbered records in a preallocated part of a file. One write and one fdatasync make
// a record durable, and a reader still tells an interrupted write from damage: every sector has its
// own checksum and the number of its record, so a sector that was not written is valid and older,
// and a damaged one is invalid.
class RedoLog {
 public:
  // `offset` and `size` are multiples of kDirectIoAlignment. `file` must outlive this object.
  RedoLog(const File& file, std::uint64_t offset, std::uint64_t size);

  [[nodiscard]] std::uint64_t get_size() const { return size_; }
  // Fills a new file with sectors of record 0. The caller syncs it.
  void write_empty_sectors();

  // Returns the whole records from `first_number` on, or nothing if one may be lost.
  [[nodiscard]] std::optional<std::vector<ByteVector>> read_records(
      std::uint64_t first_number) const;

  // Precedes the first append. Requires that no earlier record is needed any more.
  void restart_log() { head_ = 0; }
  [[nodiscard]] bool can_append(std::uint64_t record_size) const;
  // Durable. Requires can_append(), and a `number` above that of every sector.
  void append_record(std::uint64_t number, ByteSpan record);

 private:
  // Returns the number of bytes that it wrote at `head_`.
  std::uint64_t write_sectors(std::uint64_t number, ByteSpan record);

  const File* file_;
  std::uint64_t offset_;
  std::uint64_t size_;
  std::uint64_t head_ = size_;
  std::vector<std::byte, HugePageAllocator<std::byte>> sectors_;
};

}  // namespace slotlog::storage
