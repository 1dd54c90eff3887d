#include "protocol/session_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "base/huge_page_allocator.h"

namespace slotlog::protocol {
namespace {

// Certificates cover a table's bytes, so a table stays in the first format that can hold it.
constexpr std::uint32_t kFormatWithoutEvents = 1;
constexpr std::uint32_t kFormatWithEvents = 2;
// EncodedEvents is followed by a list of the slots whose session named a day.
constexpr std::uint32_t kFormatWithDays = 3;
// That list is followed by one of the 16-bit payload size of each order of each history.
constexpr std::uint32_t kFormatWithSizes = 4;

struct EncodedHeader {
  std::uint32_t format_version = 0;
  LogTip tip;
  std::uint64_t log_size = 0;
};

// Follows the header from kFormatWithEvents on.
struct EncodedEvents {
  ByteSpan registry;
  ByteSpan disconnects;
};

// One per slot whose session has a disconnect, in slot order.
struct EncodedDisconnect {
  SessionSlot slot{};
  LogIndex index{};
  bool is_last_entry = false;
};

// One per slot that was ever opened, in slot order.
struct EncodedSlot {
  SessionSlot slot{};
  std::uint64_t generation = 0;
  std::uint64_t next_sequence = 0;
  bool is_open = false;
  Acknowledgment open;
  Acknowledgment close;
  ByteSpan history;
};

}  // namespace

SessionTable::SessionTable(std::uint32_t firm_count)
    : cursors_(firm_count), histories_(firm_count), events_(firm_count) {}

void SessionTable::throw_unknown_firm(FirmId firm) const {
  throw FirmCapacityError(
      fmt::format("the log has an entry of firm {}, but only {} firms are configured",
                  get_value(firm), get_firm_count()));
}

std::optional<SessionTable> SessionTable::decode_table(ByteSpan bytes, std::uint32_t firm_count) {
  EncodedHeader header;
  if (!read_value(bytes, header) || header.format_version < kFormatWithoutEvents ||
      header.format_version > kFormatWithSizes) {
    return {};
  }
  SessionTable table(firm_count);
  if (header.format_version >= kFormatWithEvents && !table.decode_events(bytes)) return {};
  if (header.format_version >= kFormatWithDays && !table.decode_day_slots(bytes)) return {};
  ByteSpan sizes;
  if (header.format_version >= kFormatWithSizes && !read_value(bytes, sizes)) return {};
  table.tip_ = header.tip;
  table.log_size_ = header.log_size;
  for (EncodedSlot encoded; !bytes.empty();) {
    if (!read_value(bytes, encoded) || !table.has_slot(encoded.slot)) return {};
    if (encoded.generation == 0) return {};
    SessionCursor& cursor = table.cursors_[encoded.slot];
    cursor.generation = encoded.generation;
    cursor.next_sequence = encoded.next_sequence;
    cursor.is_open = encoded.is_open;
    OrderHistory& history = table.histories_[encoded.slot];
    history = {};
    table.events_[encoded.slot].open = encoded.open;
    table.events_[encoded.slot].close = encoded.close;
    for (Acknowledgment order; !encoded.history.empty();) {
      std::uint16_t size = 0;
      if (!read_value(encoded.history, order) ||
          (header.format_version >= kFormatWithSizes && !read_value(sizes, size)) ||
          size > kMaxPayloadSize) {
        return {};
      }
      history.append_acknowledgment(order, size);
      table.last_order_index_ = std::max(table.last_order_index_, order.index);
    }
  }
  return table;
}

std::optional<SessionTable> SessionTable::decode_trusted_table(ByteSpan bytes,
                                                               std::uint32_t firm_count) {
  std::optional<SessionTable> table = decode_table(bytes, firm_count);
  if (!table && decode_table(bytes, kMaxFirmCount)) {
    throw FirmCapacityError(fmt::format(
        "a session table has more than the {} firms that cluster.toml allows", firm_count));
  }
  return table;
}

bool SessionTable::decode_events(ByteSpan& bytes) {
  EncodedEvents events;
  if (!read_value(bytes, events)) return false;
  std::optional<Registry> registry = Registry::decode_registry(events.registry);
  if (!registry) return false;
  registry_ = std::move(*registry);
  cursors_[get_slot(kCommandSession)].command_count =
      registry_.get_entry_count() & SessionCursor::kMaxCommandCount;
  for (EncodedDisconnect disconnect; !events.disconnects.empty();) {
    if (!read_value(events.disconnects, disconnect) || !has_slot(disconnect.slot)) return false;
    events_[disconnect.slot].disconnect_index = disconnect.index;
    cursors_[disconnect.slot].is_disconnected = disconnect.is_last_entry;
  }
  return true;
}

bool SessionTable::decode_day_slots(ByteSpan& bytes) {
  ByteSpan slots;
  if (!read_value(bytes, slots)) return false;
  for (SessionSlot slot{}; !slots.empty();) {
    if (!read_value(slots, slot) || !has_slot(slot)) return false;
    events_[slot].names_day = true;
  }
  return true;
}

ByteVector SessionTable::encode_day_slots() const {
  ByteVector bytes;
  for (std::uint32_t index = 0; index < get_slot_count(); ++index) {
    const SessionSlot slot{index};
    if (cursors_[slot].generation != 0 && events_[slot].names_day) append_value(bytes, slot);
  }
  return bytes;
}

ByteVector SessionTable::encode_disconnects() const {
  ByteVector bytes;
  for (std::uint32_t index = 0; index < get_slot_count(); ++index) {
    const SessionSlot slot{index};
    if (cursors_[slot].generation == 0 || get_disconnect_index(slot) == LogIndex{}) continue;
    append_value(
        bytes, EncodedDisconnect{slot, get_disconnect_index(slot), cursors_[slot].is_disconnected});
  }
  return bytes;
}

ByteVector SessionTable::encode_payload_sizes(const std::function<void()>& after_slot) const {
  ByteVector sizes;
  for (std::uint32_t index = 0; index < get_slot_count(); ++index) {
    const SessionSlot slot{index};
    if (cursors_[slot].generation == 0) continue;
    histories_[slot].append_payload_sizes(sizes);
    after_slot();
  }
  const auto is_zero = [](std::byte value) { return value == std::byte{}; };
  return std::ranges::all_of(sizes, is_zero) ? ByteVector() : sizes;
}

ByteVector SessionTable::encode_table(const std::function<void()>& after_slot) const {
  const ByteVector sizes = encode_payload_sizes(after_slot);
  const ByteVector disconnects = encode_disconnects();
  const ByteVector day_slots = encode_day_slots();
  std::uint32_t format = kFormatWithoutEvents;
  if (!disconnects.empty() || registry_.get_entry_count() > 0) format = kFormatWithEvents;
  if (!day_slots.empty()) format = kFormatWithDays;
  if (!sizes.empty()) format = kFormatWithSizes;
  ByteVector bytes;
  bytes.reserve(sizes.size() / sizeof(std::uint16_t) * get_encoded_size(Acknowledgment{}) * 9 / 8);
  advise_huge_pages(bytes.data(), bytes.capacity());
  append_value(bytes, EncodedHeader{format, tip_, log_size_});
  if (format >= kFormatWithEvents) {
    append_value(bytes, EncodedEvents{registry_.encode_registry(), disconnects});
  }
  if (format >= kFormatWithDays) append_value(bytes, ByteSpan(day_slots));
  if (format >= kFormatWithSizes) append_value(bytes, ByteSpan(sizes));
  for (std::uint32_t index = 0; index < get_slot_count(); ++index) {
    const SessionSlot slot{index};
    const SessionCursor& cursor = cursors_[slot];
    if (cursor.generation == 0) continue;
    const ByteVector history = encode_history(slot);
    append_value(bytes, EncodedSlot{slot, cursor.generation, cursor.next_sequence, cursor.is_open,
                                    events_[slot].open, events_[slot].close, history});
    after_slot();
  }
  return bytes;
}

[[gnu::flatten]] void SessionTable::apply_batch(const BatchRecord& batch) {
  const BatchHeader& header = batch.header;
  std::uint64_t index = get_value(header.first_index);
  visit_list<Order>(batch.get_orders(), [&](const Order& entry) {
    apply_entry(entry, LogIndex{index}, has_order_digests(header));
    if (entry.type == EntryType::kOrder) [[likely]] {
      last_order_index_ = LogIndex{index};
    } else if (entry.session == kCommandSession && is_event(entry.sequence)) {
      apply_command(entry, LogIndex{index});
    }
    ++index;
  });
  tip_ = protocol::get_tip(header);
  log_size_ += header.record_size;
}

std::uint64_t SessionTable::get_interval_factor(std::uint64_t history_bytes) {
  return std::bit_ceil(history_bytes / kHistoryBytesPerInterval + 1);
}

bool SessionTable::is_checkpoint_due(std::uint64_t previous_log_size,
                                     std::uint64_t min_interval_bytes) const {
  const std::uint64_t previous_count = previous_log_size / min_interval_bytes;
  const std::uint64_t interval_count = log_size_ / min_interval_bytes;
  if (interval_count == previous_count) [[likely]] {
    return false;
  }
  std::uint64_t history_bytes = 0;
  for (std::uint32_t index = 0; index < get_slot_count(); ++index) {
    history_bytes += histories_[SessionSlot{index}].get_encoded_size();
  }
  const std::uint64_t factor =
      std::min(get_interval_factor(history_bytes), std::bit_floor(interval_count));
  return interval_count / factor != previous_count / factor;
}

SessionTable SessionTable::copy_lane(LaneId lane, std::uint32_t lane_count) const {
  SessionTable copy(get_firm_count());
  copy.registry_ = registry_;
  for (std::uint32_t index = 0; index < get_slot_count(); ++index) {
    const SessionSlot slot{index};
    if (get_lane(get_firm(slot), lane_count) != lane) continue;
    copy.cursors_[slot] = cursors_[slot];
    copy.histories_[slot] = histories_[slot];
    copy.events_[slot] = events_[slot];
  }
  return copy;
}

[[gnu::noinline]] void SessionTable::apply_digested_entry(const Acknowledgment& entry,
                                                          EntryType type,
                                                          std::size_t payload_size) {
  const SessionSlot slot = get_slot(entry.session);
  require_slot(slot);
  cursors_[slot].advance_past({entry.session, entry.sequence, type});
  SessionEvents& events = events_[slot];
  if (type == EntryType::kOrder) {
    histories_[slot].append_acknowledgment(entry, payload_size);
  } else if (is_open(type)) {
    events.open = entry;
    events.names_day = type == EntryType::kDaySessionOpen;
    events.disconnect_index = {};
    histories_[slot].reserve_memory();
  } else if (type == EntryType::kSessionClose) {
    events.close = entry;
    histories_[slot].release_payloads();
  } else if (type == EntryType::kSessionDisconnect) {
    events.disconnect_index = entry.index;
  }
}

std::optional<Acknowledgment> SessionTable::find_acknowledgment(SessionId session,
                                                                std::uint64_t sequence) const {
  const SessionEvents& events = events_[get_slot(session)];
  for (const Acknowledgment& entry : {events.open, events.close}) {
    if (entry.sequence == sequence && entry.session == session && entry.index != LogIndex{}) {
      return entry;
    }
  }
  return histories_[get_slot(session)].find_acknowledgment(session, sequence);
}

}  // namespace slotlog::protocol
