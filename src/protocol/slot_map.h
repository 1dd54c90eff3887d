#pragma once

#include <vector>

#include "protocol/ids.h"

namespace slotlog::protocol {

// One value per session slot. Most firms use only session number 0, so the values are grouped by
// session number: those in use then share cache lines and pages.
template <class Value>
class SlotMap {
 public:
  explicit SlotMap(std::uint32_t firm_count)
      : firm_count_(firm_count), values_(std::size_t{firm_count} * kSessionsPerFirm) {}

  [[nodiscard]] std::uint32_t get_firm_count() const { return firm_count_; }
  [[nodiscard]] std::size_t get_slot_count() const { return values_.size(); }
  [[nodiscard]] bool has_slot(SessionSlot slot) const {
    return get_value(get_firm(slot)) < firm_count_;
  }

  // Both require has_slot(slot).
  Value& operator[](SessionSlot slot) { return values_[get_index(slot)]; }
  const Value& operator[](SessionSlot slot) const { return values_[get_index(slot)]; }

 private:
  [[nodiscard]] std::size_t get_index(SessionSlot slot) const {
    return std::size_t{get_session_number(slot)} * firm_count_ + get_value(get_firm(slot));
  }

  std::uint32_t firm_count_;
  std::vector<Value> values_;
};

}  // namespace slotlog::protocol
