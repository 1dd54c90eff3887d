#include "protocol/order_batch.h"

#include "protocol/domain.h"

namespace slotlog::protocol {

OrderDescriptor describe_batch(ByteSpan orders) {
  constexpr std::array kPrefix{std::byte{get_value(Domain::kOrderBatch)}};
  const Digest digest = crypto::compute_digest({kPrefix, orders});
  Order first;
  static_cast<void>(read_unchecked_order(orders, first));
  return {first.session, first.sequence, digest};
}

}  // namespace slotlog::protocol
