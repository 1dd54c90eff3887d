#pragma once

#include <array>
#include <atomic>
#include <deque>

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

  // These require has_slot(slot).
  void prefetch_owner(protocol::SessionSlot slot) const { owners_.prefetch_value(slot); }
  void set_owner(protocol::SessionSlot slot, ConnectionId owner) {
    input_times_[slot].store(&get_connection_time(owner), std::memory_order_release);
    owners_[slot].store(owner, std::memory_order_relaxed);
  }
  void clear_owner(protocol::SessionSlot slot, ConnectionId expected_owner) {
    owners_[slot].compare_exchange_strong(expected_owner, {}, std::memory_order_relaxed);
  }

  // When a connection last carried a record, for the status. Only its lane sets that.
  void set_input_time(ConnectionId connection, MonotonicTime time) {
    get_connection_time(connection).store(time, std::memory_order_relaxed);
  }
  // That of the slot's owner. Requires has_slot(slot).
  [[nodiscard]] MonotonicTime get_input_time(protocol::SessionSlot slot) const {
    const SharedTime* time = input_times_[slot].load(std::memory_order_acquire);
    return time == nullptr ? MonotonicTime{} : time->load(std::memory_order_relaxed);
  }

 private:
  using SharedTime = std::atomic<MonotonicTime>;

  SharedTime& get_connection_time(ConnectionId connection) {
    std::deque<SharedTime>& times = connection_times_[connection.get_lane_index()];
    while (times.size() <= connection.get_table_index()) times.emplace_back();
    return times[connection.get_table_index()];
  }

  protocol::SlotMap<std::atomic<ConnectionId>> owners_;
  // These point into `connection_times_`, whose elements never move.
  protocol::SlotMap<std::atomic<const SharedTime*>> input_times_;
  std::array<std::deque<SharedTime>, protocol::kMaxLaneCount> connection_times_;
};

}  // namespace slotlog::replica
