#pragma once

#include <atomic>

#include "base/units.h"
#include "protocol/store.h"
#include "storage/buffer/lane_regions.h"
#include "storage/format/aligned_buffer.h"
#include "storage/format/checksum.h"
#include "storage/format/format_version.h"
#include "storage/format/options.h"

// The memory layout of the write-ahead buffer: a header, a circular sequence of entries, and the
// lanes' regions.
// Offsets are 64-bit and never wrap. An entry starts at its offset modulo the capacity and is
// contiguous: one that crosses the end extends into a margin of kMaxEntrySize bytes.
namespace slotlog::storage {

inline constexpr std::size_t kBufferHeaderSize = 3 * kDirectIoAlignment;
inline constexpr std::uint32_t kBufferMagic = 0x4257'4C53;  // SLWB

// Of the two values of a DoubleBuffered, each with its version.
using SlotChecksums = std::array<std::uint64_t, 2>;

// A value that is replaced atomically under `kill -9`.
template <class Value>
class DoubleBuffered {
 public:
  [[nodiscard]] const Value& get_value() const { return values_[version_ % 2]; }
  [[nodiscard]] std::uint64_t get_version() const { return version_; }

  [[nodiscard]] bool matches_checksum(const SlotChecksums& checksums) const {
    return checksums[version_ % 2] == compute_slot_checksum(version_);
  }

  void set_value(const Value& value, SlotChecksums& checksums) {
    values_[(version_ + 1) % 2] = value;
    checksums[(version_ + 1) % 2] = compute_slot_checksum(version_ + 1);
    std::atomic_ref(version_).store(version_ + 1, std::memory_order_release);
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }

 private:
  [[nodiscard]] std::uint64_t compute_slot_checksum(std::uint64_t version) const {
    return compute_checksum(std::as_bytes(std::span(&values_[version % 2], 1)), version);
  }

  std::uint64_t version_ = 0;
  std::array<Value, 2> values_{};
};

struct BufferEpochs {
  protocol::Epoch current{};
  // Repeats the disk's mark, which restoring an old copy of the disk would remove.
  std::uint8_t is_recovering = 0;
};

struct BufferTail {
  std::uint64_t offset = 0;
  // The segments held the log up to this batch when the space before `offset` was freed.
  std::uint64_t durable_batch_number = 0;
};

struct HeaderChecksums {
  SlotChecksums vote_record{};
  // Copies of the head, stored before and after it.
  std::array<std::uint64_t, 2> heads{};
  SlotChecksums tail{};
  SlotChecksums epochs{};
  SlotChecksums view_record{};
};

// Only the thread of the WriteAheadBuffer accesses it.
struct BufferHeader {
  // Zero until the buffer's first epoch begins. Until then a restart ignores the buffer.
  std::uint32_t magic = 0;
  std::uint32_t format_version = 0;
  Owner owner;
  std::uint64_t capacity = 0;
  DoubleBuffered<BufferEpochs> epochs;
  DoubleBuffered<protocol::ViewRecord> view_record;
  DoubleBuffered<BufferTail> tail;
  // The end of the last published entry.
  alignas(kCacheLineSize) std::uint64_t head = 0;
  DoubleBuffered<protocol::VoteRecord> vote_record;
  // A buffer on disk has no regions.
  alignas(kCacheLineSize) RegionLayout regions;
  alignas(kCacheLineSize) HeaderChecksums checksums;

  void set_epochs(const BufferEpochs& value) { epochs.set_value(value, checksums.epochs); }
  void set_view_record(const protocol::ViewRecord& value) {
    view_record.set_value(value, checksums.view_record);
  }
  void set_vote_record(const protocol::VoteRecord& value) {
    vote_record.set_value(value, checksums.vote_record);
  }
  void set_tail(const BufferTail& value) { tail.set_value(value, checksums.tail); }
  void set_head(std::uint64_t value) {
    checksums.heads[0] = value;
    std::atomic_ref(head).store(value, std::memory_order_release);
    std::atomic_ref(checksums.heads[1]).store(value, std::memory_order_release);
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }

  // Describes an empty buffer without the magic number.
  void initialize_fields(const Owner& buffer_owner, std::uint64_t entry_capacity,
                         const RegionLayout& region_layout) {
    *this = {.format_version = kFormatVersion,
             .owner = buffer_owner,
             .capacity = entry_capacity,
             .regions = region_layout};
    set_epochs({});
    set_view_record({});
    set_vote_record({});
    set_tail({});
  }
  [[nodiscard]] bool has_valid_checksums() const {
    return epochs.matches_checksum(checksums.epochs) && tail.matches_checksum(checksums.tail) &&
           view_record.matches_checksum(checksums.view_record) &&
           vote_record.matches_checksum(checksums.vote_record) &&
           (head == checksums.heads[0] || head == checksums.heads[1]);
  }
};

static_assert(sizeof(BufferHeader) <= kBufferHeaderSize);

enum class EntryState : std::uint8_t { kUncommitted, kCommitted, kDiscarded };

// Followed by the digests and the batch record or, in a *cut*, by the encoded batch header
// and the StoredBlocks. Then padding to a cache line.
struct EntryHeader {
  // The EntryState in the low byte. Above it, in a buffer on disk, the number of the sync that
  // makes this state durable, and in shared memory make_state_guard(). The only field that changes
  // after publication.
  std::uint64_t state_word = 0;
  // In a buffer on disk, covers the rest of the entry.
  std::uint64_t checksum = 0;
  std::uint32_t record_size = 0;
  std::uint16_t order_count = 0;
  // 0 unless the entry is a cut.
  std::uint8_t block_count = 0;
  // Of an entry that is not a cut. 0 if there is one for each order.
  std::uint8_t block_digest_count = 0;
};

constexpr std::uint64_t make_state_word(EntryState state, std::uint64_t sync_number) {
  return sync_number << 8 | static_cast<std::uint8_t>(state);
}

inline constexpr unsigned kStateGuardShift = 48;

// Takes the place of the sync number in shared memory. It repeats `state` in the word's top byte,
// which is 0 on a disk.
constexpr std::uint64_t make_state_guard(EntryState state) {
  return (std::uint64_t{0xF0} ^ static_cast<std::uint8_t>(state)) << kStateGuardShift;
}

constexpr std::uint64_t get_entry_size(std::uint64_t record_size, std::uint64_t digest_count) {
  return align_up(sizeof(EntryHeader) + digest_count * sizeof(protocol::Digest) + record_size,
                  kCacheLineSize);
}

constexpr std::uint64_t get_entry_size(const protocol::BatchHeader& header) {
  return get_entry_size(header.record_size, count_digests(header));
}

constexpr std::uint64_t get_cut_size(std::uint64_t block_count) {
  return align_up(sizeof(EntryHeader) + protocol::kBatchHeaderSize +
                      block_count * sizeof(protocol::StoredBlock),
                  kCacheLineSize);
}

inline constexpr std::uint64_t kMaxEntrySize =
    get_entry_size(protocol::kMaxBatchRecordSize, protocol::kMaxBatchOrderCount);

// Without the regions. `capacity` is a multiple of kDirectIoAlignment.
constexpr std::uint64_t get_buffer_file_size(std::uint64_t capacity) {
  return kBufferHeaderSize + capacity + align_up(kMaxEntrySize, kDirectIoAlignment);
}

// Refers to one entry.
class Entry {
 public:
  explicit Entry(std::byte* address) : address_(address) {}

  [[nodiscard]] std::byte* get_address() const { return address_; }
  [[nodiscard]] EntryHeader& get_header() const {
    return *reinterpret_cast<EntryHeader*>(address_);
  }
  [[nodiscard]] bool is_cut() const { return get_header().block_count != 0; }
  [[nodiscard]] std::uint64_t get_size() const {
    return is_cut() ? get_cut_size(get_header().block_count)
                    : get_entry_size(get_header().record_size, get_digest_count());
  }
  // Whether the entry is within the limits of a batch, and so within the buffer's memory.
  [[nodiscard]] bool has_valid_size() const {
    return get_header().record_size <= protocol::kMaxBatchRecordSize &&
           get_header().order_count <= protocol::kMaxBatchOrderCount &&
           get_header().block_count <= protocol::kMaxBatchBlockCount &&
           get_header().block_digest_count <= protocol::kMaxBatchBlockCount;
  }

  [[nodiscard]] EntryState get_state() const {
    return static_cast<EntryState>(get_state_word().load(std::memory_order_relaxed));
  }
  [[nodiscard]] std::uint64_t get_sync_number() const {
    return get_state_word().load(std::memory_order_relaxed) >> 8;
  }
  [[nodiscard]] bool has_valid_state_guard() const {
    return get_sync_number() >> kStateGuardShift == 0 ||
           get_sync_number() == make_state_guard(get_state());
  }
  void set_state(EntryState state, std::uint64_t sync_number) const {
    get_state_word().store(make_state_word(state, sync_number), std::memory_order_release);
  }

  // Of an entry that is not a cut.
  [[nodiscard]] protocol::BatchSpace get_space() const {
    const std::span digests(reinterpret_cast<protocol::Digest*>(address_ + sizeof(EntryHeader)),
                            get_digest_count());
    return {{address_ + sizeof(EntryHeader) + digests.size_bytes(), get_header().record_size},
            digests};
  }
  // Of a cut.
  [[nodiscard]] MutableByteSpan get_cut_header() const {
    return {address_ + sizeof(EntryHeader), protocol::kBatchHeaderSize};
  }
  // Empty unless the entry is a cut.
  [[nodiscard]] std::span<protocol::StoredBlock> get_blocks() const {
    return {reinterpret_cast<protocol::StoredBlock*>(get_cut_header().data() +
                                                     protocol::kBatchHeaderSize),
            get_header().block_count};
  }
  // Unspecified unless the entry holds a valid one.
  [[nodiscard]] protocol::BatchHeader get_batch_header() const {
    protocol::BatchHeader header;
    ByteSpan input = is_cut() ? get_cut_header() : get_space().record;
    static_cast<void>(protocol::read_value(input, header));
    return header;
  }

 private:
  [[nodiscard]] std::uint64_t get_digest_count() const {
    const EntryHeader& header = get_header();
    return header.block_digest_count == 0 ? header.order_count : header.block_digest_count;
  }
  [[nodiscard]] std::atomic_ref<std::uint64_t> get_state_word() const {
    return std::atomic_ref(get_header().state_word);
  }

  std::byte* address_;
};

// Refers to a buffer's memory. Copyable, so that each thread has its own.
class BufferMemory {
 public:
  // `bytes` has the size get_buffer_file_size(capacity), plus that of the regions in its header.
  explicit BufferMemory(MutableByteSpan bytes)
      : bytes_(bytes), capacity_(bytes.size() - get_buffer_file_size(0)) {
    const RegionLayout& layout = get_header().regions;
    if (layout.lane_count > protocol::kMaxLaneCount || layout.capacity == 0 ||
        layout.capacity % kDirectIoAlignment != 0 || layout.capacity > capacity_ ||
        layout.get_total_size() + kMinBufferBytes > capacity_) {
      return;
    }
    capacity_ -= layout.get_total_size();
    regions_ = {bytes.data() + get_buffer_file_size(capacity_), layout};
  }

  [[nodiscard]] const LaneRegions& get_lane_regions() const { return regions_; }
  [[nodiscard]] MutableByteSpan get_bytes() const { return bytes_; }
  [[nodiscard]] std::uint64_t get_capacity() const { return capacity_; }
  [[nodiscard]] BufferHeader& get_header() const {
    return *reinterpret_cast<BufferHeader*>(bytes_.data());
  }
  [[nodiscard]] std::uint64_t get_file_offset(std::uint64_t offset) const {
    return kBufferHeaderSize + offset % capacity_;
  }
  [[nodiscard]] Entry get_entry(std::uint64_t offset) const {
    return Entry(bytes_.data() + get_file_offset(offset));
  }

  // Calls `visitor(offset, entry)` for the entries in [begin, end) while it returns true. Returns
  // the offset at which it stopped, which is that of the first malformed entry if there is one.
  template <class Visitor>
  std::uint64_t visit_entries(std::uint64_t begin, std::uint64_t end, Visitor&& visitor) const {
    while (begin < end) {
      const Entry entry = get_entry(begin);
      if (!entry.has_valid_size() || entry.get_size() > end - begin || !visitor(begin, entry)) {
        break;
      }
      begin += entry.get_size();
    }
    return begin;
  }

  // Whether the header describes this memory and bounds a range of entries within it.
  [[nodiscard]] bool has_valid_header() const {
    const BufferHeader& header = get_header();
    const std::uint64_t tail = header.tail.get_value().offset;
    return header.magic == kBufferMagic && header.capacity == capacity_ &&
           tail % kCacheLineSize == 0 && tail <= header.head && header.head - tail <= capacity_;
  }

 private:
  MutableByteSpan bytes_;
  std::uint64_t capacity_;
  LaneRegions regions_;
};

}  // namespace slotlog::storage
