#pragma once

#include <optional>
#include <vector>

#include "base/prefetch.h"
#include "base/units.h"
#include "protocol/order.h"

namespace slotlog::protocol {

// The last kSessionWindow orders of one session slot. Few of them are ever acknowledged again, so
// it keeps their payloads and computes a digest only on demand.
//
// An order that does not fit kSessionWindowBytes together with its successors cannot be
// outstanding, and has a zero digest. The const functions fill a cache, so they are not
// thread-safe. With the alignment, append_order() reads one cache line of this object.
class alignas(kCacheLineSize) OrderHistory {
 public:
  [[nodiscard]] std::uint64_t get_order_count() const { return order_count_; }

  // Allocates what append_order() needs for ordinary payloads.
  void reserve_memory();
  // Computes every digest, and frees the payloads.
  void release_payloads();

  void append_order(const Order& order, LogIndex index) {
    const std::size_t size = order.payload.size();
    if (size > spare_size_) [[unlikely]] {
      make_room(size);
    }
    spare_size_ -= size;
    const std::size_t offset = end_offset_ & (payloads_.size() - 1);
    const std::size_t first_size = std::min(size, payloads_.size() - offset);
    // GCC would expand a memcpy of bounded size to `rep movsq`, which takes 30 ns.
    std::memmove(&payloads_[offset], order.payload.data(), first_size);
    if (first_size < size) [[unlikely]] {
      copy_bytes(order.payload.subspan(first_size), payloads_.data());
    }
    add_record({order.session, order.sequence, index}, size);
    // The slot's next order then finds its lines in the cache.
    prefetch_for_write(&get_record(order_count_ + 2));
    for (std::size_t distance = kCacheLineSize; distance <= 3 * kCacheLineSize;
         distance += kCacheLineSize) {
      prefetch_for_write(&payloads_[(end_offset_ + distance) & (payloads_.size() - 1)]);
    }
  }
  // Disk formats 1 and 2 counted no payload, so their orders have a `payload_size` of 0.
  void append_acknowledgment(const Acknowledgment& acknowledgment, std::size_t payload_size);

  [[nodiscard]] std::optional<Acknowledgment> find_acknowledgment(SessionId session,
                                                                  std::uint64_t sequence) const;
  // Both oldest first: encoded Acknowledgments, and their 16-bit payload sizes.
  [[nodiscard]] ByteVector encode_acknowledgments() const;
  void append_payload_sizes(ByteVector& sizes) const;
  // Of encode_acknowledgments().
  [[nodiscard]] std::size_t get_encoded_size() const;

 private:
  struct Record {
    SessionId session{};
    std::uint64_t sequence = 0;
    LogIndex index{};
    // The payload bytes of all earlier orders, modulo 2^32.
    std::uint32_t offset = 0;
    std::uint16_t payload_size = 0;
    mutable bool has_digest = false;
  };

  [[nodiscard]] const Record& get_record(std::uint64_t number) const {
    return records_[number % kSessionWindow];
  }
  [[nodiscard]] std::uint64_t get_first_number() const {
    return order_count_ - std::min<std::uint64_t>(order_count_, kSessionWindow);
  }
  // Of the payloads of `record` and its successors.
  [[nodiscard]] std::size_t get_byte_count(const Record& record) const {
    return std::uint32_t{end_offset_ - record.offset};
  }
  void add_record(Record record, std::size_t payload_size) {
    record.offset = end_offset_;
    record.payload_size = static_cast<std::uint16_t>(payload_size);
    records_[order_count_++ % kSessionWindow] = record;
    end_offset_ += record.payload_size;
  }
  // Afterwards `spare_size_` is at least `added_size`.
  [[gnu::noinline]] void make_room(std::size_t added_size);
  [[nodiscard]] Acknowledgment make_acknowledgment(std::uint64_t number) const;

  std::uint64_t order_count_ = 0;
  std::uint32_t end_offset_ = 0;
  // Payloads of this total size overwrite none that has no digest yet and may need one. It saves
  // each order a load of the oldest record, which is never in the cache.
  std::size_t spare_size_ = 0;
  // Order number n is at n % kSessionWindow in these two.
  std::vector<Record> records_;
  // A ring whose size is a power of two.
  ByteVector payloads_;
  mutable std::vector<Digest> digests_;
};

}  // namespace slotlog::protocol
