#pragma once

#include <memory>
#include <vector>

#include "client/order_pool.h"

namespace slotlog::client {

// A session's unacknowledged entries, oldest first, with the encoded request of each. It allocates
// and touches all of its memory at construction.
class OrderWindow {
 public:
  // The bytes of a request besides its payload.
  static constexpr std::size_t kMessageOverhead = 1 + protocol::kOrderHeaderSize;

  // Without `pool`, the window has one of its own.
  explicit OrderWindow(std::shared_ptr<OrderPool> pool = nullptr);
  OrderWindow(const OrderWindow&) = delete;
  OrderWindow& operator=(const OrderWindow&) = delete;
  ~OrderWindow() { release_memory(); }

  // Drops all entries. The next one is sequence 0 of `session`.
  void restart(protocol::SessionId session);
  // Drops all entries and frees the memory. The window takes no more entries.
  void release_memory();

  [[nodiscard]] protocol::SessionId get_session() const { return session_; }
  [[nodiscard]] std::uint64_t get_first_sequence() const { return first_sequence_; }
  [[nodiscard]] std::size_t get_size() const { return size_; }
  [[nodiscard]] std::size_t get_payload_bytes() const { return payload_bytes_; }
  [[nodiscard]] bool is_empty() const { return size_ == 0; }
  [[nodiscard]] bool has_capacity(std::size_t payload_size) const {
    return size_ < protocol::kSessionWindow &&
           payload_bytes_ + payload_size <= protocol::kSessionWindowBytes;
  }

  // Requires has_capacity(). Returns the encoded ClientRequest.
  ByteSpan push_order(protocol::EntryType type, ByteSpan payload, std::uint64_t user_data);
  void pop_order();

  // `offset` counts from the oldest entry and is below get_size().
  [[nodiscard]] PendingOrder& get_pending(std::size_t offset) const {
    return *orders_[(first_slot_ + offset) & slot_mask_];
  }
  [[nodiscard]] ByteSpan get_message(std::size_t offset) const;
  [[nodiscard]] protocol::Order get_order(std::size_t offset) const;
  // Computed at the first call. An order that is acknowledged with its batch needs none.
  [[nodiscard]] const protocol::Digest& get_digest(std::size_t offset);

 private:
  static constexpr std::uint32_t kInlineSlotCount = 4;

  void widen_slots();
  [[nodiscard]] std::byte* allocate_long_message(std::size_t message_size);

  protocol::SessionId session_{};
  std::uint64_t first_sequence_ = 0;
  std::uint32_t first_slot_ = 0;
  std::uint32_t size_ = 0;
  std::uint32_t payload_bytes_ = 0;
  // `orders_` is a ring. It is `inline_slots_` from when the window is empty until they overflow.
  std::uint32_t slot_mask_ = kInlineSlotCount - 1;
  std::array<PendingOrder*, kInlineSlotCount> inline_slots_{};
  PendingOrder** orders_ = inline_slots_.data();
  std::shared_ptr<OrderPool> pool_;
  std::uint32_t next_message_offset_ = 0;
  std::vector<PendingOrder*> wide_slots_;
  ByteVector long_messages_;
};

}  // namespace slotlog::client
