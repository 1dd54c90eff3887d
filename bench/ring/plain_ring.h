#pragma once

#include <optional>

#include "ring/slot_format.h"

namespace slotlog::ring {

// The baseline for the price of torn safety: a ring that trusts its writer and must not be overrun.
// A record is one header word, stored last, and an untagged body. It has no checksum. The reader
// still copies the body out, as the tagged ring's reader does.
class PlainRing {
 public:
  static constexpr std::size_t kMaxRecordSize = 4096;

  // A record that starts near the ring's end continues into the spare second half of `memory`.
  explicit PlainRing(MutableByteSpan memory) : memory_(memory.data()), size_(memory.size() / 2) {}

  [[nodiscard]] std::size_t get_record_capacity(std::size_t size) const {
    return size_ / get_footprint(size);
  }

  void write_record(ByteSpan record) {
    Word* header = get_header(write_offset_);
    std::memcpy(header + 1, record.data(), record.size());
    store_word(header, make_sequence_bits(write_offset_) | record.size());
    write_offset_ += get_footprint(record.size());
  }

  std::optional<ByteSpan> read_record() {
    const Word* header = get_header(read_offset_);
    const Word size = load_word(header) ^ make_sequence_bits(read_offset_);
    if (size > kMaxRecordSize) return std::nullopt;
    std::memcpy(copy_, header + 1, size);
    read_offset_ += get_footprint(size);
    return ByteSpan(copy_, size);
  }

 private:
  static Word make_sequence_bits(std::uint64_t offset) { return (offset + 1) << 16; }
  static std::size_t get_footprint(std::size_t size) {
    return (sizeof(Word) + size + kLineSize - 1) / kLineSize * kLineSize;
  }
  [[nodiscard]] Word* get_header(std::uint64_t offset) const {
    return reinterpret_cast<Word*>(memory_ + (offset & (size_ - 1)));
  }

  static inline thread_local std::byte copy_[kMaxRecordSize];

  std::byte* memory_;
  std::size_t size_;
  alignas(2 * kLineSize) std::uint64_t write_offset_ = 0;
  alignas(2 * kLineSize) std::uint64_t read_offset_ = 0;
};

}  // namespace slotlog::ring
