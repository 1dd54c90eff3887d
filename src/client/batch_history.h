#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "client/acknowledgment_set.h"
#include "client/batch_writer.h"

namespace slotlog::client {

class Session;

// The batches that one group of links has carried last, with their orders. Newer ones overwrite
// them, so an order that never commits holds no memory. Its resends are acknowledged singly.
class BatchHistory {
 public:
  struct Order {
    // Null once the session is removed.
    Session* session = nullptr;
    protocol::SessionId id{};
    std::uint64_t sequence = 0;
  };
  struct Batch {
    AcknowledgmentSet acknowledgments;
    std::uint64_t first_position = 0;
    std::uint32_t order_count = 0;
    bool is_accepted = false;
  };

  BatchHistory(std::size_t order_count, BatchNumber first_number) : first_number_(first_number) {
    set_capacity(order_count);
  }

  // Keeps at least the batches of the last `order_count` orders. Requires that it has none.
  void set_capacity(std::size_t order_count) {
    mask_ = std::bit_ceil(order_count) - 1;
    orders_.resize(mask_ + 1);
    batches_.resize(mask_ + 1);
  }

  // A batch's index counts from the latest clear_batches().
  [[nodiscard]] std::uint64_t get_end_index() const { return end_index_; }
  // No batch below it is kept.
  [[nodiscard]] std::uint64_t get_min_index() const {
    return end_index_ - std::min(end_index_, mask_ + 1);
  }
  // At least get_end_index(), unless a batch since the latest clear_batches() has `number`.
  [[nodiscard]] std::uint64_t get_index(BatchNumber number) const {
    return end_index_ - static_cast<BatchNumber>(get_number(end_index_) - number);
  }

  // Null unless the batch and all of its orders are kept.
  [[nodiscard]] Batch* find_batch(std::uint64_t index) {
    if (index < get_min_index() || index >= end_index_) return nullptr;
    Batch& batch = batches_[index & mask_];
    return end_position_ - batch.first_position <= mask_ + 1 ? &batch : nullptr;
  }
  [[nodiscard]] const Order& get_order(const Batch& batch, std::uint32_t offset) const {
    return orders_[(batch.first_position + offset) & mask_];
  }

  void add_order(const Order& order) { orders_[end_position_++ & mask_] = order; }
  // Makes a batch of the last `order_count` orders, and returns its number.
  BatchNumber add_batch(std::uint32_t order_count) {
    batches_[end_index_ & mask_] = {.first_position = end_position_ - order_count,
                                    .order_count = order_count};
    return get_number(end_index_++);
  }
  void remove_session(const Session& session) {
    for (Order& order : orders_) {
      if (order.session == &session) order.session = nullptr;
    }
  }
  // Numbers continue. The next batch reuses the first cache lines.
  void clear_batches() {
    first_number_ = get_number(end_index_);
    end_index_ = end_position_ = 0;
  }

 private:
  [[nodiscard]] BatchNumber get_number(std::uint64_t index) const {
    return static_cast<BatchNumber>(first_number_ + index);
  }

  std::uint64_t mask_ = 0;
  BatchNumber first_number_;
  std::uint64_t end_index_ = 0;
  std::uint64_t end_position_ = 0;
  std::vector<Order> orders_;
  std::vector<Batch> batches_;
};

}  // namespace slotlog::client
