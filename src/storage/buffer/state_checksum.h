#pragma once

#include <deque>

#include "storage/buffer/buffer_format.h"

namespace slotlog::storage {

// The checksum of the states of a buffer's entries. An entry's own checksum cannot cover its state,
// which changes later. An entry adds to the sum only if its state is not the one that the resolved
// offset implies, so an update visits only the entries that were unresolved at the previous one.
class StateChecksum {
 public:
  // Covers the entries between the tail and the head of `memory`. Those before `resolved_offset`
  // never change again, and neither it nor the tail decreases between calls.
  std::uint64_t update_checksum(BufferMemory memory, std::uint64_t resolved_offset);

 private:
  struct Term {
    std::uint64_t offset = 0;
    std::uint64_t checksum = 0;
  };

  std::uint64_t resolved_offset_ = 0;
  // Of the discarded entries before `resolved_offset_`, in order.
  std::deque<Term> resolved_terms_;
  std::uint64_t resolved_sum_ = 0;
};

}  // namespace slotlog::storage
