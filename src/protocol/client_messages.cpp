#include "protocol/client_messages.h"

#include "protocol/codec.h"

namespace slotlog::protocol {

bool is_valid(const SignedOrders& message) {
  std::uint64_t order_count = 0;
  std::size_t payload_bytes = 0;
  bool is_consecutive = true;
  const bool is_decoded = visit_list<Order>(message.orders, [&](const Order& order) {
    is_consecutive = is_consecutive && order.session == message.session &&
                     order.sequence == message.first_sequence + order_count &&
                     !is_event(order.sequence);
    ++order_count;
    payload_bytes += order.payload.size();
  });
  return is_decoded && is_consecutive && order_count == message.order_count && order_count > 0 &&
         order_count <= kSessionWindow && payload_bytes <= kSessionWindowBytes;
}

}  // namespace slotlog::protocol
