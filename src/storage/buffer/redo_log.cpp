#include "storage/buffer/redo_log.h"

#include <algorithm>

#include "protocol/codec.h"
#include "storage/format/checksum.h"

namespace slotlog::storage {
namespace {

// Starts each sector.
struct RedoSectorHeader {
  // Of the rest of the sector, seeded with its offset in the log.
  std::uint64_t checksum = 0;
  std::uint64_t record_number = 0;
  std::uint32_t record_size = 0;
};

constexpr std::size_t kHeaderSize = protocol::get_encoded_size(RedoSectorHeader{});
constexpr std::size_t kPayloadSize = kSectorSize - kHeaderSize;
// The allocator aligns memory of this size for a direct write.
constexpr std::uint64_t kMaxWriteSize = kHugePageSize;

// Whole pages, so that an append never rewrites a synced sector.
constexpr std::uint64_t get_stored_size(std::uint64_t record_size) {
  return align_up((record_size / kPayloadSize + 1) * kSectorSize, kDirectIoAlignment);
}

std::uint64_t compute_sector_checksum(ByteSpan sector, std::uint64_t offset) {
  return compute_checksum(sector.subspan(sizeof(RedoSectorHeader::checksum)), offset);
}

std::optional<RedoSectorHeader> decode_sector(ByteSpan log, std::uint64_t offset) {
  const ByteSpan sector = log.subspan(offset, kSectorSize);
  const auto header = protocol::decode_value<RedoSectorHeader>(sector.first(kHeaderSize));
  return header && header->checksum == compute_sector_checksum(sector, offset) ? header
                                                                               : std::nullopt;
}

enum class RecordState : std::uint8_t { kWhole, kUnwritten, kDamaged };

RecordState read_record(ByteSpan log, std::uint64_t begin, std::uint64_t number,
                        ByteVector& record) {
  if (begin == log.size()) return RecordState::kUnwritten;
  const auto first = decode_sector(log, begin);
  if (!first) return RecordState::kDamaged;
  if (first->record_number != number) return RecordState::kUnwritten;
  const std::uint64_t end = begin + get_stored_size(first->record_size);
  if (end > log.size()) return RecordState::kDamaged;
  for (std::uint64_t offset = begin; offset < end; offset += kSectorSize) {
    const auto header = decode_sector(log, offset);
    if (!header) return RecordState::kDamaged;
    if (header->record_number != number) return RecordState::kUnwritten;
    const ByteSpan payload = log.subspan(offset + kHeaderSize, kPayloadSize);
    record.insert(record.end(), payload.begin(), payload.end());
  }
  record.resize(first->record_size);
  return RecordState::kWhole;
}

bool has_record_after(ByteSpan log, std::uint64_t number) {
  for (std::uint64_t offset = 0; offset < log.size(); offset += kSectorSize) {
    const auto header = decode_sector(log, offset);
    if (header && header->record_number > number) return true;
  }
  return false;
}

}  // namespace

RedoLog::RedoLog(const File& file, std::uint64_t offset, std::uint64_t size)
    : file_(&file), offset_(offset), size_(size), sectors_(size == 0 ? 0 : kMaxWriteSize) {}

void RedoLog::write_empty_sectors() {
  for (head_ = 0; head_ < size_;) {
    const std::uint64_t sector_count = std::min(size_ - head_, kMaxWriteSize) / kSectorSize;
    head_ += write_sectors(0, ByteVector(sector_count * kPayloadSize - 1));
  }
}

std::optional<std::vector<ByteVector>> RedoLog::read_records(std::uint64_t first_number) const {
  std::vector<ByteVector> records;
  if (size_ == 0) return records;
  AlignedBuffer memory(size_);
  const auto log = file_->try_read_at(offset_, memory);
  if (!log || log->size() != size_) return std::nullopt;
  for (std::uint64_t offset = 0;; offset += get_stored_size(records.back().size())) {
    const std::uint64_t number = first_number + records.size();
    ByteVector record;
    const RecordState state = read_record(*log, offset, number, record);
    if (state == RecordState::kDamaged) return std::nullopt;
    if (state == RecordState::kUnwritten) {
      // A later record shows that the disk has lost a synced write.
      return has_record_after(*log, number) ? std::nullopt : std::optional(std::move(records));
    }
    records.push_back(std::move(record));
  }
}

bool RedoLog::can_append(std::uint64_t record_size) const {
  return get_stored_size(record_size) <= std::min(size_ - head_, kMaxWriteSize);
}

void RedoLog::append_record(std::uint64_t number, ByteSpan record) {
  const std::uint64_t size = write_sectors(number, record);
  file_->sync_data();
  head_ += size;
}

std::uint64_t RedoLog::write_sectors(std::uint64_t number, ByteSpan record) {
  const MutableByteSpan output = std::span(sectors_).first(get_stored_size(record.size()));
  const RedoSectorHeader header{0, number, static_cast<std::uint32_t>(record.size())};
  for (std::uint64_t offset = 0; offset < output.size(); offset += kSectorSize) {
    const MutableByteSpan sector = output.subspan(offset, kSectorSize);
    const ByteSpan payload = record.first(std::min(record.size(), kPayloadSize));
    record = record.subspan(payload.size());
    copy_bytes(payload, protocol::write_value(sector.data(), header));
    std::ranges::fill(sector.subspan(kHeaderSize + payload.size()), std::byte{0});
    protocol::write_value(sector.data(), compute_sector_checksum(sector, head_ + offset));
  }
  file_->write_at(offset_ + head_, output);
  return output.size();
}

}  // namespace slotlog::storage
