#pragma once

#include <optional>
#include <vector>

#include "base/errors.h"
#include "base/prefetch.h"
#include "protocol/batch_record.h"
#include "protocol/registry.h"
#include "protocol/session_cursor.h"
#include "protocol/slot_map.h"

namespace slotlog::protocol {

// The log names a firm beyond a table's firm count.
class FirmCapacityError : public InputError {
 public:
  using InputError::InputError;
};

// The state of every session slot and the registry, as a function of a log prefix.
class SessionTable {
 public:
  explicit SessionTable(std::uint32_t firm_count);

  // Returns nothing if `bytes` is not the result of encode_table() for at most `firm_count` firms.
  static std::optional<SessionTable> decode_table(ByteSpan bytes, std::uint32_t firm_count);
  // For bytes with a valid checksum or certificate. Throws FirmCapacityError if only `firm_count`
  // prevents the decoding.
  static std::optional<SessionTable> decode_trusted_table(ByteSpan bytes, std::uint32_t firm_count);
  // Equal log prefixes give equal bytes.
  [[nodiscard]] ByteVector encode_table() const;

  [[nodiscard]] const LogTip& get_tip() const { return tip_; }
  // The total size of the prefix's batch records.
  [[nodiscard]] std::uint64_t get_log_size() const { return log_size_; }
  [[nodiscard]] std::uint32_t get_firm_count() const { return cursors_.get_firm_count(); }
  [[nodiscard]] std::size_t get_slot_count() const { return cursors_.get_slot_count(); }
  [[nodiscard]] bool has_slot(SessionSlot slot) const { return cursors_.has_slot(slot); }
  // For the slot of an entry in the log. Throws FirmCapacityError unless has_slot(slot).
  void require_slot(SessionSlot slot) const {
    if (!has_slot(slot)) [[unlikely]] {
      throw_unknown_firm(get_firm(slot));
    }
  }
  [[nodiscard]] const SessionCursor& get_cursor(SessionSlot slot) const { return cursors_[slot]; }
  // The index of the open, and of the latest disconnect, of the slot's session; 0 if there is none.
  [[nodiscard]] LogIndex get_open_index(SessionSlot slot) const { return events_[slot].open.index; }
  [[nodiscard]] LogIndex get_disconnect_index(SessionSlot slot) const {
    return events_[slot].disconnect_index;
  }
  // Whether the open of the slot's session named a day that has closed.
  [[nodiscard]] bool is_expired(SessionSlot slot) const {
    return events_[slot].names_day &&
           get_open_index(slot) < registry_.get_day().previous_close_index;
  }
  // Rises by one with each order and open that is applied to `slot`, in any generation.
  [[nodiscard]] std::uint64_t get_commit_count(SessionSlot slot) const {
    return histories_[slot].order_count + cursors_[slot].generation;
  }
  // Of the whole table; 0 if it has no order.
  [[nodiscard]] LogIndex get_last_order_index() const { return last_order_index_; }
  [[nodiscard]] const Registry& get_registry() const { return registry_; }

  // Starts loading what the commit of this pending entry will write.
  void prefetch_history(SessionSlot slot, std::uint64_t sequence) const {
    const History& history = histories_[slot];
    if (history.orders.empty()) return;
    const std::uint64_t number = history.order_count + sequence - cursors_[slot].next_sequence;
    const Acknowledgment& entry = history.orders[number % kSessionWindow];
    prefetch_for_write(&entry.session);
    prefetch_for_write(&entry.index);
  }

  // Applies the committed successor of the tip.
  void apply_batch(const DigestedBatch& batch);

  // A lane's copy has only that lane's slots and the registry, and its tip is not maintained. An
  // entry of kCommandSession goes to apply_entry() in lane 0, and to apply_command() in every lane.
  [[nodiscard]] SessionTable copy_lane(LaneId lane, std::uint32_t lane_count) const;
  void apply_entry(const Acknowledgment& entry, EntryType type) {
    const Order order{entry.session, entry.sequence, type};
    if (entry.session != kCommandSession) [[likely]] {
      return apply_order(order, entry);
    }
    cursors_[get_slot(kCommandSession)].advance_past(order);
  }
  void apply_command(const Order& entry, LogIndex index) { registry_.apply_entry(entry, index); }

  // Finds the slot's latest open or close, or one of its last kSessionWindow orders.
  [[nodiscard]] const Acknowledgment* find_acknowledgment(SessionId session,
                                                          std::uint64_t sequence) const;
  // The encoded Acknowledgments of the slot's last kSessionWindow orders, oldest first.
  [[nodiscard]] ByteVector encode_history(SessionSlot slot) const;

 private:
  struct SessionEvents {
    Acknowledgment open;
    Acknowledgment close;
    LogIndex disconnect_index{};
    bool names_day = false;
  };

  struct History {
    std::uint64_t order_count = 0;
    // Order number n of the slot is at n % kSessionWindow. Empty until the first order.
    std::vector<Acknowledgment> orders;
  };

  // Inline, so that the acknowledgment stays in registers. Reloading it from the stack would wait
  // for every earlier store's cache miss.
  void apply_order(const Order& order, const Acknowledgment& acknowledgment) {
    const SessionSlot slot = get_slot(order.session);
    require_slot(slot);
    cursors_[slot].advance_past(order);
    if (order.type == EntryType::kOrder) {
      append_order(histories_[slot], acknowledgment);
    } else {
      apply_other_entry(order, acknowledgment);
    }
  }

  // By value, so that the caller's copies do not have to be in memory.
  [[gnu::noinline]] void apply_other_entry(Order order, Acknowledgment acknowledgment);
  [[nodiscard]] ByteVector encode_disconnects() const;
  [[nodiscard]] ByteVector encode_day_slots() const;
  [[nodiscard]] bool decode_events(ByteSpan& bytes);
  [[nodiscard]] bool decode_day_slots(ByteSpan& bytes);
  [[noreturn]] void throw_unknown_firm(FirmId firm) const;

  static void append_order(History& history, const Acknowledgment& acknowledgment) {
    if (history.orders.empty()) history.orders.resize(kSessionWindow);
    history.orders[history.order_count++ % kSessionWindow] = acknowledgment;
  }

  LogTip tip_;
  std::uint64_t log_size_ = 0;
  // Not encoded, because the histories determine it.
  LogIndex last_order_index_{};
  SlotMap<SessionCursor> cursors_;
  SlotMap<History> histories_;
  SlotMap<SessionEvents> events_;
  Registry registry_;
};

}  // namespace slotlog::protocol
