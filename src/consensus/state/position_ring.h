#pragma once

#include <algorithm>
#include <vector>

#include "base/prefetch.h"
#include "protocol/position.h"

namespace slotlog::consensus {

// Remembers one position for each of the last kCapacity batch numbers.
class PositionRing {
 public:
  static constexpr std::size_t kCapacity = 512;

  void put_position(const protocol::Position& position) {
    entries_[position.batch_number % kCapacity] = {position, generation_};
    end_ = std::max(end_, position.batch_number + 1);
    // Entries leave the cache within one lap.
    prefetch_for_write(&entries_[(position.batch_number + 4) % kCapacity]);
  }

  [[nodiscard]] const protocol::Position* find_position(std::uint64_t batch_number) const {
    if (batch_number >= end_) return nullptr;
    const Entry& entry = entries_[batch_number % kCapacity];
    const bool is_found =
        entry.generation == generation_ && entry.position.batch_number == batch_number;
    return is_found ? &entry.position : nullptr;
  }

  [[nodiscard]] bool contains(const protocol::Position& position) const {
    const protocol::Position* found = find_position(position.batch_number);
    return found != nullptr && found->digest == position.digest;
  }

  // Forgets the positions from the batch number `end` on. The next ones must be put in order.
  void truncate(std::uint64_t end) { end_ = std::min(end_, end); }

  void clear() {
    ++generation_;
    end_ = 0;
  }

 private:
  struct Entry {
    protocol::Position position;
    std::uint64_t generation = 0;
  };

  std::vector<Entry> entries_{kCapacity};
  std::uint64_t generation_ = 1;
  // Above every stored batch number, so that most failed lookups read no entry.
  std::uint64_t end_ = 0;
};

// Tracks how much of this replica's voted log one peer has asserted. An assertion covers its whole
// prefix, and may arrive before this replica has voted for that position.
class PrefixTracker {
 public:
  void add_assertion(const protocol::Position& position, const PositionRing& voted_log) {
    if (voted_log.contains(position)) {
      end_ = std::max(end_, position.batch_number + 1);
    } else {
      early_.put_position(position);
    }
  }

  void add_own_vote(const protocol::Position& position) {
    if (early_.contains(position)) end_ = position.batch_number + 1;
  }

  // One past the highest asserted batch number; 0 if there is none.
  [[nodiscard]] std::uint64_t get_end() const { return end_; }

  // Forgets every assertion but that of the voted log below the batch number `end`.
  void reset_to(std::uint64_t end) {
    early_.clear();
    end_ = end;
  }
  void clear() { reset_to(0); }

 private:
  PositionRing early_;
  std::uint64_t end_ = 0;
};

}  // namespace slotlog::consensus
