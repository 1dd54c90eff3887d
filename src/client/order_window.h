#pragma once

#include <vector>

#include "base/time.h"
#include "protocol/order.h"

namespace slotlog::client {

// One unacknowledged log entry.
struct PendingOrder {
  protocol::Digest digest{};
  // The index that each replica acknowledged with this digest, or 0.
  protocol::PerReplica<protocol::LogIndex> acknowledged_indexes;
  std::uint64_t user_data = 0;
  MonotonicTime send_time{};
  std::uint32_t message_offset = 0;
  std::uint16_t payload_size = 0;
  protocol::EntryType type = protocol::EntryType::kOrder;
};

// A session's unacknowledged entries, oldest first, with the encoded request of each. It allocates
// and touches all of its memory at construction.
class OrderWindow {
 public:
  // The bytes of a request besides its payload.
  static constexpr std::size_t kMessageOverhead = 1 + protocol::kOrderHeaderSize;

  OrderWindow();

  // Drops all entries. The next one is sequence 0 of `session`.
  void restart(protocol::SessionId session);
  // Frees the memory of an empty window that takes no more entries.
  void release_memory();

  [[nodiscard]] protocol::SessionId get_session() const { return session_; }
  [[nodiscard]] std::uint64_t get_first_sequence() const { return first_sequence_; }
  [[nodiscard]] std::size_t get_size() const { return size_; }
  [[nodiscard]] bool is_empty() const { return size_ == 0; }
  [[nodiscard]] bool has_capacity(std::size_t payload_size) const {
    return size_ < protocol::kSessionWindow &&
           payload_bytes_ + payload_size <= protocol::kSessionWindowBytes;
  }

  // Requires has_capacity(). Returns the encoded ClientRequest. The digest is left to the caller.
  ByteSpan push_order(protocol::EntryType type, ByteSpan payload, std::uint64_t user_data);
  void pop_order();

  // `offset` counts from the oldest entry and is below get_size().
  [[nodiscard]] PendingOrder& get_pending(std::size_t offset) {
    return orders_[(first_slot_ + offset) % protocol::kSessionWindow];
  }
  [[nodiscard]] const PendingOrder& get_pending(std::size_t offset) const {
    return orders_[(first_slot_ + offset) % protocol::kSessionWindow];
  }
  [[nodiscard]] ByteSpan get_message(std::size_t offset) const;
  [[nodiscard]] protocol::Order get_order(std::size_t offset) const;

 private:
  protocol::SessionId session_{};
  std::uint64_t first_sequence_ = 0;
  std::uint32_t first_slot_ = 0;
  std::uint32_t size_ = 0;
  std::uint32_t payload_bytes_ = 0;
  std::uint32_t next_message_offset_ = 0;
  std::vector<PendingOrder> orders_;
  ByteVector messages_;
};

}  // namespace slotlog::client
