#include "storage/maintenance/scrubber.h"

namespace slotlog::storage {
namespace {

// 20 MiB/s, less than a tenth of what a replica writes at full load.
constexpr Duration kStepInterval = std::chrono::milliseconds(50);
constexpr std::uint64_t kStepBytes = kFrameSize;
constexpr Duration kPassInterval = std::chrono::seconds(10);

}  // namespace

void Scrubber::scrub_if_due(MonotonicTime now) {
  if (now < due_time_) return;
  due_time_ = now + kStepInterval;
  if (!pass_end_) pass_end_ = catalog_->get_durable_point().tip;
  if (const SegmentId first = catalog_->get_first_segment(); segment_ < first) {
    segment_ = first;
    is_open_ = false;
  }
  for (std::uint64_t byte_count = 0; byte_count < kStepBytes;) {
    const auto next = catalog_->find_next_segment(segment_);
    if (!scrub_segment(next, byte_count)) continue;
    is_open_ = false;
    const bool is_pass_finished = !next || *next > make_segment_id(*pass_end_);
    segment_ = is_pass_finished ? SegmentId{} : *next;
    if (is_pass_finished) {
      pass_end_.reset();
      // Trimming does not free the space of an open file.
      scanner_.get_reader().close_segment();
      due_time_ = now + kPassInterval;
      return;
    }
  }
}

bool Scrubber::scrub_segment(std::optional<SegmentId> next, std::uint64_t& byte_count) {
  if (!is_open_) scanner_.open_segment(catalog_->get_path(segment_), segment_);
  is_open_ = true;
  // The last segment is growing, and is checked only as far as it was synced.
  const auto& tip = scanner_.get_tip();
  if (!next && tip && tip->next_index >= pass_end_->next_index) return true;
  const auto block = scanner_.read_next_block();
  byte_count += block ? block->header.block_size : kBlockAlignment;
  if (block) return false;
  if (!next || !scanner_.is_complete(*next)) catalog_->mark_damaged(segment_);
  return true;
}

}  // namespace slotlog::storage
