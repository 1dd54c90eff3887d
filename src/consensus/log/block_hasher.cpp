#include "consensus/log/block_hasher.h"

namespace slotlog::consensus {

using namespace protocol;

void BlockHasher::add_report(const BlockReport& report, const BlockSpace& space) {
  reports_.emplace_back(report, space);
  ++report_counts_[get_value(report.block.lane)];
  if (report.needs_digest) unhashed_size_ += report.block.byte_count;
}

void BlockHasher::clear_reports() {
  reports_.clear();
  report_counts_ = {};
  released_size_ += std::exchange(unhashed_size_, 0);
  hashed_size_ = 0;
}

std::optional<BlockReport> BlockHasher::take_report(std::size_t& byte_budget) {
  if (reports_.empty()) return std::nullopt;
  auto [report, space] = reports_.front();
  if (report.needs_digest) {
    if (hashed_size_ == 0) builder_ = start_block_digest();
    const std::size_t size = std::min(byte_budget, space.orders.size() - hashed_size_);
    builder_.add_bytes(space.orders.subspan(hashed_size_, size));
    byte_budget -= size;
    unhashed_size_ -= size;
    released_size_ += size;
    hashed_size_ += size;
    if (hashed_size_ < space.orders.size()) return std::nullopt;
    hashed_size_ = 0;
    *space.digest = report.digest = builder_.finish_digest();
  }
  reports_.pop_front();
  --report_counts_[get_value(report.block.lane)];
  return report;
}

}  // namespace slotlog::consensus
