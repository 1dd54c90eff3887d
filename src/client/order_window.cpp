#include "client/order_window.h"

#include "protocol/client_messages.h"
#include "protocol/codec.h"

namespace slotlog::client {
namespace {

// A message never wraps. One maximum message of slack covers the bytes skipped at the buffer's end.
constexpr std::size_t kMessageBufferSize =
    protocol::kSessionWindowBytes + protocol::kSessionWindow * OrderWindow::kMessageOverhead +
    OrderWindow::kMessageOverhead + protocol::kMaxPayloadSize;

}  // namespace

OrderWindow::OrderWindow() : orders_(protocol::kSessionWindow), messages_(kMessageBufferSize) {}

void OrderWindow::restart(protocol::SessionId session) {
  while (!is_empty()) pop_order();
  session_ = session;
  first_sequence_ = 0;
}

void OrderWindow::release_memory() {
  orders_ = std::vector<PendingOrder>();
  messages_ = ByteVector();
}

ByteSpan OrderWindow::push_order(protocol::EntryType type, ByteSpan payload,
                                 std::uint64_t user_data) {
  const auto message_size = static_cast<std::uint32_t>(kMessageOverhead + payload.size());
  if (next_message_offset_ + message_size > kMessageBufferSize) next_message_offset_ = 0;
  std::byte* message = messages_.data() + next_message_offset_;
  message[0] = protocol::kMessageType<protocol::ClientRequest, protocol::Order>;
  protocol::write_value(message + 1,
                        protocol::Order{session_, first_sequence_ + size_, type, payload});
  get_pending(size_++) = {.user_data = user_data,
                          .message_offset = next_message_offset_,
                          .payload_size = static_cast<std::uint16_t>(payload.size()),
                          .type = type};
  next_message_offset_ += message_size;
  payload_bytes_ += static_cast<std::uint32_t>(payload.size());
  return {message, message_size};
}

void OrderWindow::pop_order() {
  payload_bytes_ -= get_pending(0).payload_size;
  ++first_sequence_;
  ++first_slot_;
  if (--size_ == 0) {
    // A session with few orders in flight reuses the same cache lines.
    first_slot_ = 0;
    next_message_offset_ = 0;
  }
}

ByteSpan OrderWindow::get_message(std::size_t offset) const {
  const PendingOrder& pending = get_pending(offset);
  return {messages_.data() + pending.message_offset, kMessageOverhead + pending.payload_size};
}

protocol::Order OrderWindow::get_order(std::size_t offset) const {
  return {session_, first_sequence_ + offset, get_pending(offset).type,
          get_message(offset).subspan(kMessageOverhead)};
}

}  // namespace slotlog::client
