#include "client/order_window.h"

#include <bit>
#include <utility>

#include "protocol/client_messages.h"
#include "protocol/codec.h"

namespace slotlog::client {
namespace {

// A message never wraps. One maximum message of slack covers the bytes skipped at the buffer's end.
constexpr std::size_t kMessageBufferSize =
    protocol::kSessionWindowBytes + protocol::kSessionWindow * OrderWindow::kMessageOverhead +
    OrderWindow::kMessageOverhead + protocol::kMaxPayloadSize;
static_assert(std::has_single_bit(protocol::kSessionWindow));

}  // namespace

OrderWindow::OrderWindow(std::shared_ptr<OrderPool> pool)
    : pool_(pool ? std::move(pool) : std::make_shared<OrderPool>()),
      wide_slots_(protocol::kSessionWindow),
      long_messages_(kMessageBufferSize) {
  pool_->reserve_window();
}

void OrderWindow::restart(protocol::SessionId session) {
  while (!is_empty()) pop_order();
  session_ = session;
  first_sequence_ = 0;
}

void OrderWindow::release_memory() {
  if (!pool_) return;
  while (!is_empty()) pop_order();
  std::exchange(pool_, nullptr)->release_window();
  wide_slots_ = std::vector<PendingOrder*>();
  long_messages_ = ByteVector();
}

ByteSpan OrderWindow::push_order(protocol::EntryType type, ByteSpan payload,
                                 std::uint64_t user_data) {
  const std::size_t message_size = kMessageOverhead + payload.size();
  PendingOrder& order = pool_->take_order();
  order.acknowledgments = {};
  order.has_digest = false;
  order.payload_size = static_cast<std::uint16_t>(payload.size());
  order.type = type;
  order.user_data = user_data;
  order.message = message_size <= order.short_message.size() ? order.short_message.data()
                                                             : allocate_long_message(message_size);
  order.message[0] = protocol::kMessageType<protocol::ClientRequest, protocol::Order>;
  protocol::write_value(order.message + 1,
                        protocol::Order{session_, first_sequence_ + size_, type, payload});
  if (size_ > slot_mask_) widen_slots();
  orders_[(first_slot_ + size_++) & slot_mask_] = &order;
  payload_bytes_ += order.payload_size;
  return {order.message, message_size};
}

void OrderWindow::widen_slots() {
  for (std::size_t offset = 0; offset < size_; ++offset) wide_slots_[offset] = &get_pending(offset);
  first_slot_ = 0;
  slot_mask_ = protocol::kSessionWindow - 1;
  orders_ = wide_slots_.data();
}

std::byte* OrderWindow::allocate_long_message(std::size_t message_size) {
  if (next_message_offset_ + message_size > kMessageBufferSize) next_message_offset_ = 0;
  std::byte* message = long_messages_.data() + next_message_offset_;
  next_message_offset_ += static_cast<std::uint32_t>(message_size);
  return message;
}

void OrderWindow::pop_order() {
  PendingOrder& order = get_pending(0);
  payload_bytes_ -= order.payload_size;
  pool_->return_order(order);
  ++first_sequence_;
  ++first_slot_;
  if (--size_ == 0) {
    // A session with few orders in flight reuses the same cache lines.
    slot_mask_ = kInlineSlotCount - 1;
    orders_ = inline_slots_.data();
    next_message_offset_ = 0;
  }
}

ByteSpan OrderWindow::get_message(std::size_t offset) const {
  const PendingOrder& pending = get_pending(offset);
  return {pending.message, kMessageOverhead + pending.payload_size};
}

protocol::Order OrderWindow::get_order(std::size_t offset) const {
  return {session_, first_sequence_ + offset, get_pending(offset).type,
          get_message(offset).subspan(kMessageOverhead)};
}

const protocol::Digest& OrderWindow::get_digest(std::size_t offset) {
  PendingOrder& pending = get_pending(offset);
  if (!std::exchange(pending.has_digest, true)) {
    pending.digest = protocol::compute_order_digest(get_order(offset));
  }
  return pending.digest;
}

}  // namespace slotlog::client
