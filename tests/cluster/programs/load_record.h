// The binary files of a campaign under load. harness/load_record.py reads them.
#pragma once

#include <sys/mman.h>
#include <xxhash.h>

#include <atomic>
#include <cstring>
#include <filesystem>
#include <system_error>

#include "base/bytes.h"
#include "base/file_io.h"

namespace slotlog {

enum class OrderStatus : std::uint32_t { kWaiting, kSent, kCommitted, kRefused };

// The times are nanoseconds since the Unix epoch, or 0 before the event.
struct OrderRecord {
  std::uint64_t fingerprint = 0;
  std::uint64_t index = 0;
  std::int64_t schedule_time_ns = 0;
  std::int64_t submit_time_ns = 0;
  std::int64_t outcome_time_ns = 0;
  std::uint32_t firm = 0;
  OrderStatus status = OrderStatus::kWaiting;
};

struct EntryRecord {
  std::uint64_t fingerprint = 0;
  std::uint64_t index = 0;
  std::uint64_t timestamp_ns = 0;
  // The sum of all fingerprints through this entry, which is the engine's state.
  std::uint64_t state = 0;
  // Of a command, its subject.
  std::uint32_t firm = 0;
  std::uint16_t kind = 0;
  // The AdminAction of a command.
  std::uint16_t action = 0;
};

// The payload of an engine's answer to an order.
struct Answer {
  std::uint64_t fingerprint = 0;
  std::uint64_t index = 0;
};

struct AnswerRecord {
  Answer payload;
  std::uint64_t index = 0;
  std::uint64_t sequence = 0;
  std::uint32_t firm = 0;
  std::uint32_t day = 0;
};

// The engines answer each order whose fingerprint is a multiple of this.
inline constexpr std::uint64_t kAnswerInterval = 4;

// A payload of 8 bytes is its own fingerprint.
inline std::uint64_t compute_fingerprint(ByteSpan payload) {
  if (payload.size() != sizeof(std::uint64_t)) return XXH3_64bits(payload.data(), payload.size());
  std::uint64_t fingerprint = 0;
  std::memcpy(&fingerprint, payload.data(), payload.size());
  return fingerprint;
}

// A 64-bit count and that many records, in a shared mapping, so that they survive SIGKILL.
template <class Record>
class RecordFile {
 public:
  explicit RecordFile(const std::filesystem::path& path) : file_(path, O_RDWR | O_CREAT | O_EXCL) {
    grow_file();
    void* address =
        ::mmap(nullptr, kMaxSize, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get_descriptor(), 0);
    if (address == MAP_FAILED) throw std::system_error(errno, std::generic_category(), path);
    count_ = static_cast<std::uint64_t*>(address);
  }
  RecordFile(const RecordFile&) = delete;
  RecordFile& operator=(const RecordFile&) = delete;
  ~RecordFile() { ::munmap(count_, kMaxSize); }

  // Returns the record's number.
  std::uint64_t append_record(const Record& record) {
    const std::uint64_t number = *count_;
    if (sizeof(*count_) + (number + 1) * sizeof(Record) > file_size_) grow_file();
    get_record(number) = record;
    std::atomic_ref(*count_).store(number + 1, std::memory_order_release);
    return number;
  }
  [[nodiscard]] Record& get_record(std::uint64_t number) {
    return reinterpret_cast<Record*>(count_ + 1)[number];
  }

 private:
  static constexpr std::size_t kMaxSize = std::size_t{64} << 30;
  static constexpr std::size_t kGrowthSize = std::size_t{1} << 20;

  void grow_file() {
    file_size_ += kGrowthSize;
    if (file_size_ > kMaxSize) throw std::length_error("the record file exceeds 64 GiB");
    file_.set_size(file_size_);
  }

  File file_;
  std::size_t file_size_ = 0;
  std::uint64_t* count_ = nullptr;
};

}  // namespace slotlog
