#include "protocol/order.h"

#include "protocol/codec.h"
#include "protocol/domain.h"

namespace slotlog::protocol {

Digest compute_order_digest(const Order& order) {
  struct Prefix {
    Domain domain;
    SessionId session;
    std::uint64_t sequence;
    EntryType type;
  };
  std::array<std::byte, get_encoded_size(Prefix{})> prefix;
  write_value(prefix.data(), Prefix{Domain::kOrder, order.session, order.sequence, order.type});
  return crypto::compute_digest({prefix, order.payload});
}

}  // namespace slotlog::protocol
