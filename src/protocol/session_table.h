#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/errors.h"
#include "protocol/batch_record.h"
#include "protocol/order_history.h"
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
  // About 4,600 full histories.
  static constexpr std::uint64_t kHistoryBytesPerInterval = 64 * kMebibyte;

  // By how much `history_bytes` of encoded histories lengthen the checkpoint interval.
  static std::uint64_t get_interval_factor(std::uint64_t history_bytes);

  explicit SessionTable(std::uint32_t firm_count);

  // Returns nothing if `bytes` is not the result of encode_table() for at most `firm_count` firms.
  static std::optional<SessionTable> decode_table(ByteSpan bytes, std::uint32_t firm_count);
  // For bytes with a valid checksum or certificate. Throws FirmCapacityError if only `firm_count`
  // prevents the decoding.
  static std::optional<SessionTable> decode_trusted_table(ByteSpan bytes, std::uint32_t firm_count);
  // Equal log prefixes give equal bytes. Calls `after_slot` after each slot's history.
  [[nodiscard]] ByteVector encode_table(const std::function<void()>& after_slot = [] {}) const;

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
    return histories_[slot].get_order_count() + cursors_[slot].generation;
  }
  // Of the whole table; 0 if it has no order.
  [[nodiscard]] LogIndex get_last_order_index() const { return last_order_index_; }
  [[nodiscard]] const Registry& get_registry() const { return registry_; }

  // Starts loading what an order of `slot` reads. Requires has_slot(slot).
  void prefetch_slot(SessionSlot slot) const {
    cursors_.prefetch_value(slot);
    histories_.prefetch_value(slot);
  }

  // Applies the committed successor of the tip.
  void apply_batch(const BatchRecord& batch);
  // Whether the log has crossed a multiple of the checkpoint interval since it had
  // `previous_log_size`. The interval is `min_interval_bytes`, doubled until the encoded histories
  // have at most kHistoryBytesPerInterval for each `min_interval_bytes`, so that the cost of
  // checkpoints per byte of log does not grow with the table. It never exceeds the log's size.
  [[nodiscard]] bool is_checkpoint_due(std::uint64_t previous_log_size,
                                       std::uint64_t min_interval_bytes) const;

  // A lane's copy has only that lane's slots and the registry, and its tip is not maintained. An
  // entry of kCommandSession goes to apply_entry() in lane 0, and to apply_command() in every lane.
  [[nodiscard]] SessionTable copy_lane(LaneId lane, std::uint32_t lane_count) const;
  // `has_order_digest` is has_order_digests() of the entry's batch.
  void apply_entry(const Order& entry, LogIndex index, bool has_order_digest = false) {
    if (entry.type != EntryType::kOrder || has_order_digest) [[unlikely]] {
      return apply_digested_entry(
          {entry.session, entry.sequence, compute_order_digest(entry), index}, entry.type, 0);
    }
    const SessionSlot slot = get_slot(entry.session);
    require_slot(slot);
    cursors_[slot].advance_past(entry);
    histories_[slot].append_order(entry, index);
  }
  // The same for an entry whose digest is known.
  void apply_digested_entry(const Acknowledgment& entry, EntryType type, std::size_t payload_size);
  void apply_command(const Order& entry, LogIndex index) { registry_.apply_entry(entry, index); }

  // Finds the slot's latest open or close, or an order that may still be outstanding.
  [[nodiscard]] std::optional<Acknowledgment> find_acknowledgment(SessionId session,
                                                                  std::uint64_t sequence) const;
  // The encoded Acknowledgments of the slot's last kSessionWindow orders, oldest first.
  [[nodiscard]] ByteVector encode_history(SessionSlot slot) const {
    return histories_[slot].encode_acknowledgments();
  }

 private:
  struct SessionEvents {
    Acknowledgment open;
    Acknowledgment close;
    LogIndex disconnect_index{};
    bool names_day = false;
  };

  [[nodiscard]] ByteVector encode_disconnects() const;
  [[nodiscard]] ByteVector encode_day_slots() const;
  // Empty if no history has a payload size above 0.
  [[nodiscard]] ByteVector encode_payload_sizes(const std::function<void()>& after_slot) const;
  [[nodiscard]] bool decode_events(ByteSpan& bytes);
  [[nodiscard]] bool decode_day_slots(ByteSpan& bytes);
  [[noreturn]] void throw_unknown_firm(FirmId firm) const;

  LogTip tip_;
  std::uint64_t log_size_ = 0;
  // Not encoded, because the histories determine it.
  LogIndex last_order_index_{};
  SlotMap<SessionCursor> cursors_;
  SlotMap<OrderHistory> histories_;
  SlotMap<SessionEvents> events_;
  Registry registry_;
};

}  // namespace slotlog::protocol
