#pragma once

#include <vector>

#include "base/prefetch.h"
#include "protocol/ids.h"

namespace slotlog::protocol {

// One value per session slot. Most firms use only session number 0, so within each block of firms
// the values are grouped by session number: those in use then share cache lines and pages.
template <class Value>
class SlotMap {
 public:
  explicit SlotMap(std::uint32_t firm_count)
      : slot_count_(std::size_t{firm_count} * kSessionsPerFirm),
        values_((slot_count_ + kBlockSize - 1) / kBlockSize * kBlockSize) {}

  [[nodiscard]] std::uint32_t get_firm_count() const {
    return static_cast<std::uint32_t>(slot_count_ / kSessionsPerFirm);
  }
  [[nodiscard]] std::size_t get_slot_count() const { return slot_count_; }
  [[nodiscard]] bool has_slot(SessionSlot slot) const { return get_value(slot) < slot_count_; }

  // Both require has_slot(slot).
  Value& operator[](SessionSlot slot) { return values_[get_index(slot)]; }
  const Value& operator[](SessionSlot slot) const { return values_[get_index(slot)]; }
  // Starts loading the value's first cache line. Requires has_slot(slot).
  void prefetch_value(SessionSlot slot) const { prefetch_for_read(&(*this)[slot]); }

 private:
  static constexpr std::size_t kFirmsPerBlock = 64;
  static constexpr std::size_t kBlockSize = kFirmsPerBlock * kSessionsPerFirm;

  // Reads no member, so that lookups of one slot in several maps share the computation.
  static constexpr std::size_t get_index(SessionSlot slot) {
    const std::size_t offset = get_value(slot) % kBlockSize;
    return get_value(slot) - offset + offset % kSessionsPerFirm * kFirmsPerBlock +
           offset / kSessionsPerFirm;
  }

  std::size_t slot_count_;
  std::vector<Value> values_;
};

}  // namespace slotlog::protocol
