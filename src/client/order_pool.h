#pragma once

#include <deque>
#include <vector>

#include "base/time.h"
#include "client/acknowledgment_set.h"

namespace slotlog::client {

// One unacknowledged log entry.
struct alignas(64) PendingOrder {
  AcknowledgmentSet acknowledgments;
  std::uint64_t user_data = 0;
  MonotonicTime send_time{};
  // The encoded request, in `short_message` if it fits.
  std::byte* message = nullptr;
  std::uint16_t payload_size = 0;
  protocol::EntryType type = protocol::EntryType::kOrder;
  bool has_digest = false;
  std::array<std::byte, 164> short_message{};
  protocol::Digest digest{};
};

// The PendingOrders of all sessions of a client. The one freed last is taken first, so they stay in
// the cache however many sessions take turns.
class OrderPool {
 public:
  // Each window reserves its capacity, so that take_order() never allocates.
  void reserve_window();
  void release_window() { --window_count_; }

  [[nodiscard]] PendingOrder& take_order() {
    PendingOrder& order = *free_orders_.back();
    free_orders_.pop_back();
    return order;
  }
  void return_order(PendingOrder& order) { free_orders_.push_back(&order); }

 private:
  std::size_t window_count_ = 0;
  std::deque<std::array<PendingOrder, protocol::kSessionWindow>> blocks_;
  std::vector<PendingOrder*> free_orders_;
};

}  // namespace slotlog::client
