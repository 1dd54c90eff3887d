#pragma once

#include <atomic>

#include "base/time.h"
#include "protocol/slot_map.h"

namespace slotlog::replica {

// Names one firm link for the lifetime of the process. The default value names none.
struct alignas(8) ConnectionId {
  std::uint64_t bits = 0;

  // `serial` is positive and unique within the lane.
  static constexpr ConnectionId make_id(std::size_t lane_index, std::size_t table_index,
                                        std::uint32_t serial) {
    return {std::uint64_t{serial} << 32 | table_index << 8 | lane_index};
  }

  [[nodiscard]] constexpr std::size_t get_lane_index() const { return bits & 0xFF; }
  [[nodiscard]] constexpr std::size_t get_table_index() const { return (bits >> 8) & 0xFF'FFFF; }
  bool operator==(const ConnectionId&) const = default;
};

// The connection that each session slot is attached to. Only the slot's lane writes it. Other
// threads read it for the status, so the accesses are relaxed.
class SlotDirectory {
 public:
  explicit SlotDirectory(std::uint32_t firm_count)
      : owners_(firm_count), input_times_(firm_count) {}

  [[nodiscard]] bool has_slot(protocol::SessionSlot slot) const { return owners_.has_slot(slot); }

  [[nodiscard]] ConnectionId get_owner(protocol::SessionSlot slot) const {
    return has_slot(slot) ? owners_[slot].load(std::memory_order_relaxed) : ConnectionId{};
  }

  // Both require has_slot(slot).
  void set_owner(protocol::SessionSlot slot, ConnectionId owner) {
    owners_[slot].store(owner, std::memory_order_relaxed);
  }
  void clear_owner(protocol::SessionSlot slot, ConnectionId expected_owner) {
    owners_[slot].compare_exchange_strong(expected_owner, {}, std::memory_order_relaxed);
  }

  // When the slot's connection last carried a record, for the status. Both require has_slot(slot).
  void set_input_time(protocol::SessionSlot slot, MonotonicTime time) {
    input_times_[slot].store(time, std::memory_order_relaxed);
  }
  [[nodiscard]] MonotonicTime get_input_time(protocol::SessionSlot slot) const {
    return input_times_[slot].load(std::memory_order_relaxed);
  }

 private:
  protocol::SlotMap<std::atomic<ConnectionId>> owners_;
  protocol::SlotMap<std::atomic<MonotonicTime>> input_times_;
};

}  // namespace slotlog::replica
