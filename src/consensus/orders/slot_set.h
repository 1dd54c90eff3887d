#pragma once

#include <bit>
#include <optional>
#include <vector>

#include "base/assertion.h"
#include "protocol/ids.h"

// Collections of session slots. Whether an order changes them is unpredictable, so their updates
// take a condition and have no branch.
namespace slotlog::consensus {

class SlotSet {
 public:
  explicit SlotSet(std::size_t slot_count) : words_(slot_count / kWordBits + 1) {}

  void add_slot(protocol::SessionSlot slot) { get_word(slot) |= make_bit(slot, true); }
  void remove_slot_if(protocol::SessionSlot slot, bool condition) {
    get_word(slot) &= ~make_bit(slot, condition);
  }

  // The lowest member at or above `first_index`, which is at most the slot count.
  [[nodiscard]] std::optional<protocol::SessionSlot> find_slot(std::size_t first_index) const {
    return find_slot_in_union(first_index, *this);
  }
  // The same for the members of either set. `other` must have the same slot count.
  [[nodiscard]] std::optional<protocol::SessionSlot> find_slot_in_union(
      std::size_t first_index, const SlotSet& other) const {
    SLOTLOG_ASSERT(other.words_.size() == words_.size());
    std::uint64_t mask = ~std::uint64_t{0} << first_index % kWordBits;
    for (std::size_t index = first_index / kWordBits; index < words_.size(); ++index) {
      if (const std::uint64_t word = (words_[index] | other.words_[index]) & mask) {
        return static_cast<protocol::SessionSlot>(index * kWordBits + std::countr_zero(word));
      }
      mask = ~std::uint64_t{0};
    }
    return std::nullopt;
  }

 private:
  static constexpr std::size_t kWordBits = 64;

  std::uint64_t& get_word(protocol::SessionSlot slot) {
    return words_[get_value(slot) / kWordBits];
  }
  static std::uint64_t make_bit(protocol::SessionSlot slot, bool value) {
    return std::uint64_t{value} << get_value(slot) % kWordBits;
  }

  std::vector<std::uint64_t> words_;
};

// A first-in first-out queue that holds each slot at most once.
class SlotQueue {
 public:
  explicit SlotQueue(std::size_t slot_count)
      : slots_(std::bit_ceil(slot_count + 1)), mask_(slots_.size() - 1), states_(slot_count) {}

  [[nodiscard]] bool is_empty() const { return head_ == tail_; }
  [[nodiscard]] protocol::SessionSlot get_front() const { return slots_[head_ & mask_]; }

  [[nodiscard]] bool has_slot(protocol::SessionSlot slot) const {
    return states_[get_value(slot)].is_queued != 0;
  }

  // For prefetching: the slot `distance` behind the front, or any valid slot if there is none.
  [[nodiscard]] protocol::SessionSlot peek_slot(std::size_t distance) const {
    return slots_[(head_ + distance) & mask_];
  }

  void push_slot_if(protocol::SessionSlot slot, bool condition) {
    State& state = states_[get_value(slot)];
    const unsigned increment = unsigned{condition} & ~state.is_queued;
    slots_[tail_ & mask_] = slot;
    tail_ += increment;
    state.is_queued = static_cast<std::uint16_t>(state.is_queued | increment);
  }

  // An empty queue restarts at its first cache line.
  void pop_slot() {
    states_[get_value(get_front())] = {};
    const std::size_t keep_mask = ++head_ == tail_ ? 0 : SIZE_MAX;
    head_ &= keep_mask;
    tail_ &= keep_mask;
  }

 private:
  struct State {
    std::uint16_t is_queued = 0;
  };

  std::vector<protocol::SessionSlot> slots_;
  std::size_t mask_;
  std::vector<State> states_;
  std::size_t head_ = 0;
  std::size_t tail_ = 0;
};

}  // namespace slotlog::consensus
