#pragma once

#include <utility>

#include "protocol/client_messages.h"

namespace slotlog::client {

using BatchNumber = decltype(protocol::OrderBatch::number);

// Builds the ClientRequest of one OrderBatch in place.
class BatchWriter {
 public:
  // The bytes of the request besides its orders.
  static constexpr std::size_t kOverhead = 1 + protocol::get_encoded_size(protocol::OrderBatch{});

  [[nodiscard]] std::uint32_t get_order_count() const { return order_count_; }
  [[nodiscard]] bool has_capacity(std::size_t order_size) const {
    return order_count_ < protocol::kMaxOrderBatchCount &&
           orders_size_ + order_size <= protocol::kMaxOrderBatchSize;
  }

  // Requires has_capacity() for the encoded `order`.
  void add_order(ByteSpan order) {
    copy_bytes(order, bytes_.data() + kOverhead + orders_size_);
    orders_size_ += static_cast<std::uint32_t>(order.size());
    ++order_count_;
  }

  // Empties the batch. The result is valid until the next add_order().
  ByteSpan take_request(BatchNumber number) {
    bytes_[0] = protocol::kMessageType<protocol::ClientRequest, protocol::OrderBatch>;
    protocol::write_value(protocol::write_value(bytes_.data() + 1, number), orders_size_);
    order_count_ = 0;
    return {bytes_.data(), kOverhead + std::exchange(orders_size_, 0)};
  }

 private:
  std::uint32_t order_count_ = 0;
  std::uint32_t orders_size_ = 0;
  ByteVector bytes_ = ByteVector(kOverhead + protocol::kMaxOrderBatchSize);
};

}  // namespace slotlog::client
