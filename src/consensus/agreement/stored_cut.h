#pragma once

#include <boost/container/small_vector.hpp>

#include "protocol/peer_messages.h"

namespace slotlog::consensus {

// A copy of a Propose that owns its lists.
class StoredCut {
 public:
  explicit StoredCut(const protocol::Propose& cut)
      : view_(cut.view),
        parent_(cut.parent),
        timestamp_ns_(cut.timestamp_ns),
        attempt_(cut.attempt),
        is_halted_(cut.is_halted),
        ranges_size_(cut.ranges.size()),
        lists_(cut.ranges.size() + cut.block_digests.size(), boost::container::default_init) {
    copy_bytes(cut.ranges, lists_.data());
    copy_bytes(cut.block_digests, lists_.data() + ranges_size_);
  }

  [[nodiscard]] protocol::Propose get_cut() const {
    const ByteSpan lists(lists_.data(), lists_.size());
    return {
        view_,    parent_,   timestamp_ns_, lists.first(ranges_size_), lists.subspan(ranges_size_),
        attempt_, is_halted_};
  }
  [[nodiscard]] std::uint64_t get_batch_number() const { return parent_.batch_number + 1; }
  [[nodiscard]] std::size_t get_size() const { return sizeof(StoredCut) + lists_.size(); }

 private:
  protocol::View view_;
  protocol::Position parent_;
  std::uint64_t timestamp_ns_;
  std::uint64_t attempt_;
  bool is_halted_;
  std::size_t ranges_size_;
  boost::container::small_vector<std::byte, 168> lists_;
};

}  // namespace slotlog::consensus
