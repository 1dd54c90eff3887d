#include "protocol/session_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

namespace slotlog::protocol {
namespace {

constexpr std::uint32_t kTableFormatVersion = 1;

struct EncodedHeader {
  std::uint32_t format_version = 0;
  LogTip tip;
  std::uint64_t log_size = 0;
};

// One per slot that was ever opened, in slot order.
struct EncodedSlot {
  SessionSlot slot{};
  SessionCursor cursor;
  Acknowledgment open;
  Acknowledgment close;
  ByteSpan history;
};

}  // namespace

SessionTable::SessionTable(std::uint32_t firm_count)
    : cursors_(firm_count), histories_(firm_count), events_(firm_count) {}

void SessionTable::throw_unknown_firm(FirmId firm) const {
  throw std::out_of_range(
      fmt::format("the log has an entry of firm {}, but only {} firms are configured",
                  get_value(firm), get_firm_count()));
}

std::optional<SessionTable> SessionTable::decode_table(ByteSpan bytes, std::uint32_t firm_count) {
  EncodedHeader header;
  if (!read_value(bytes, header) || header.format_version != kTableFormatVersion) return {};
  SessionTable table(firm_count);
  table.tip_ = header.tip;
  table.log_size_ = header.log_size;
  for (EncodedSlot encoded; !bytes.empty();) {
    if (!read_value(bytes, encoded) || !table.has_slot(encoded.slot)) return {};
    if (encoded.cursor.generation == 0) return {};
    table.cursors_[encoded.slot] = encoded.cursor;
    History& history = table.histories_[encoded.slot];
    history = {};
    table.events_[encoded.slot] = {encoded.open, encoded.close};
    if (!visit_list<Acknowledgment>(
            encoded.history, [&](const Acknowledgment& order) { append_order(history, order); })) {
      return {};
    }
  }
  return table;
}

ByteVector SessionTable::encode_table() const {
  ByteVector bytes;
  append_value(bytes, EncodedHeader{kTableFormatVersion, tip_, log_size_});
  for (std::uint32_t index = 0; index < get_slot_count(); ++index) {
    const SessionSlot slot{index};
    if (cursors_[slot].generation == 0) continue;
    const ByteVector history = encode_history(slot);
    append_value(
        bytes, EncodedSlot{slot, cursors_[slot], events_[slot].open, events_[slot].close, history});
  }
  return bytes;
}

void SessionTable::apply_batch(const DigestedBatch& batch) {
  apply_batch(batch, [](const Acknowledgment&) {});
}

const Acknowledgment* SessionTable::find_acknowledgment(SessionId session,
                                                        std::uint64_t sequence) const {
  const History& history = histories_[get_slot(session)];
  const SessionEvents& events = events_[get_slot(session)];
  const auto is_match = [&](const Acknowledgment& acknowledgment) {
    return acknowledgment.sequence == sequence && acknowledgment.session == session &&
           acknowledgment.index != LogIndex{};
  };
  if (is_match(events.open)) return &events.open;
  if (is_match(events.close)) return &events.close;
  if (history.orders.empty()) return nullptr;
  const Acknowledgment& newest = history.orders[(history.order_count - 1) % kSessionWindow];
  if (newest.session == session) {
    const std::uint64_t age = newest.sequence - sequence;
    const Acknowledgment& found = history.orders[(history.order_count - 1 - age) % kSessionWindow];
    return is_match(found) ? &found : nullptr;
  }
  const auto found = std::ranges::find_if(history.orders, is_match);
  return found == history.orders.end() ? nullptr : &*found;
}

ByteVector SessionTable::encode_history(SessionSlot slot) const {
  const History& history = histories_[slot];
  const std::uint64_t count = std::min<std::uint64_t>(history.order_count, kSessionWindow);
  ByteVector bytes(count * get_encoded_size(Acknowledgment{}));
  std::byte* end = bytes.data();
  for (std::uint64_t number = history.order_count - count; number < history.order_count; ++number) {
    end = write_value(end, history.orders[number % kSessionWindow]);
  }
  return bytes;
}

}  // namespace slotlog::protocol
