#pragma once

#include <deque>
#include <utility>

#include "consensus/shared/lane_messages.h"
#include "protocol/store.h"

namespace slotlog::consensus {

// Computes the digests that busy lanes leave to the core, whose thread has little to do while the
// blocks are large. It works in short steps, so that the votes on other blocks do not wait.
class BlockHasher {
 public:
  // Whether `report` has to pass through this queue, for its digest or to keep its lane's order.
  [[nodiscard]] bool must_queue(const BlockReport& report) const {
    return report.needs_digest || report_counts_[get_value(report.block.lane)] != 0;
  }
  void add_report(const BlockReport& report, const protocol::BlockSpace& space);
  // For a report of an earlier run, whose block the lane may have overwritten.
  void drop_report(const BlockReport& report) {
    if (report.needs_digest) released_size_ += report.block.byte_count;
  }
  // Call before the lanes discard their blocks.
  void clear_reports();

  // The bytes of blocks without a digest that were hashed or dropped since the last call.
  std::size_t take_released_size() { return std::exchange(released_size_, 0); }
  // Hashes at most `byte_budget` bytes of the oldest report's block, and subtracts them. Returns
  // that report once its block has a digest.
  [[nodiscard]] std::optional<BlockReport> take_report(std::size_t& byte_budget);

 private:
  std::deque<std::pair<BlockReport, protocol::BlockSpace>> reports_;
  std::array<std::size_t, protocol::kMaxLaneCount> report_counts_{};
  std::size_t unhashed_size_ = 0;
  std::size_t released_size_ = 0;
  // Of the oldest report's block.
  std::size_t hashed_size_ = 0;
  crypto::DigestBuilder builder_;
};

}  // namespace slotlog::consensus
