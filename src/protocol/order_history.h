#pragma once

#include <optional>
#include <vector>

#include "protocol/order.h"

namespace slotlog::protocol {

// The last kSessionWindow orders of one session slot. Few of them are ever acknowledged again, so
// it keeps their payloads and computes a digest only on demand.
//
// An order that does not fit kSessionWindowBytes together with its successors cannot be
// outstanding, and has a zero digest. The const functions fill a cache, so they are not
// thread-safe.
class OrderHistory {
 public:
  [[nodiscard]] std::uint64_t get_order_count() const { return order_count_; }

  // Allocates what append_order() needs for ordinary payloads.
  void reserve_memory();
  // Computes every digest, and frees the payloads.
  void release_payloads();

  void append_order(const Order& order, LogIndex index) {
    const std::size_t size = order.payload.size();
    if (payloads_.size() < kSessionWindowBytes &&
        (payloads_.empty() || get_byte_count(get_record(order_count_)) + size > payloads_.size()))
        [[unlikely]] {
      grow_payloads(size);
    }
    const std::size_t offset = end_offset_ & (payloads_.size() - 1);
    const std::size_t first_size = std::min(size, payloads_.size() - offset);
    std::memcpy(&payloads_[offset], order.payload.data(), first_size);
    if (first_size < size) [[unlikely]] {
      copy_bytes(order.payload.subspan(first_size), payloads_.data());
    }
    add_record({order.session, order.sequence, index}, size);
  }
  // Disk formats 1 and 2 counted no payload, so their orders have a `payload_size` of 0.
  void append_acknowledgment(const Acknowledgment& acknowledgment, std::size_t payload_size);

  [[nodiscard]] std::optional<Acknowledgment> find_acknowledgment(SessionId session,
                                                                  std::uint64_t sequence) const;
  // Both oldest first: encoded Acknowledgments, and their 16-bit payload sizes.
  [[nodiscard]] ByteVector encode_acknowledgments() const;
  void append_payload_sizes(ByteVector& sizes) const;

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
  [[gnu::noinline]] void grow_payloads(std::size_t added_size);
  [[nodiscard]] Acknowledgment make_acknowledgment(std::uint64_t number) const;

  std::uint64_t order_count_ = 0;
  std::uint32_t end_offset_ = 0;
  // Order number n is at n % kSessionWindow in these two.
  std::vector<Record> records_;
  // A ring whose size is a power of two.
  ByteVector payloads_;
  mutable std::vector<Digest> digests_;
};

}  // namespace slotlog::protocol
