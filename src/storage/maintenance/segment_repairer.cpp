#include "storage/maintenance/segment_repairer.h"

#include <fmt/format.h>

#include "storage/offline/generation.h"

namespace slotlog::storage {
namespace {

constexpr std::string_view kNoSpaceReason = "the copy would use the space of disk_reserve_bytes";

}  // namespace

void SegmentRepairer::poll_repair(MonotonicTime now) {
  now_ = now;
  try {
    scrubber_.scrub_if_due(now);
    if (download_) check_repair();
    if (!download_ && now >= retry_time_) start_repair();
  } catch (const std::system_error& error) {
    abandon_repair(error.what());
  }
}

void SegmentRepairer::start_repair() {
  const std::vector<SegmentId> damaged = catalog_->list_damaged_segments();
  if (damaged.empty()) return;
  const SegmentId segment = damaged[started_count_++ % damaged.size()];
  const auto range = find_repair_range(*catalog_, segment);
  if (!range) return writer_->request_roll();
  if (!disk_->get_space().has_headroom(options_->segment_bytes)) {
    return abandon_repair(kNoSpaceReason);
  }
  check_segment_clusters(*options_, *catalog_, make_segment_id(range->begin),
                         make_segment_id(range->end));
  options_->report_event(
      fmt::format("{} is damaged; repairing batches {} to {}", catalog_->get_path(segment).string(),
                  range->begin.position.batch_number + 1, range->end.position.batch_number));
  download_ = std::make_shared<RangeDownload>(
      RangeDownload::Parameters{options_->owner.cluster, *range, "repair.tmp"}, *catalog_, now_);
  fetcher_->add_download(download_);
}

void SegmentRepairer::check_repair() {
  const SegmentId first = make_segment_id(download_->get_range().begin);
  if (catalog_->is_trimmed({first.first_batch_number})) {
    return abandon_repair("the start of the range was trimmed");
  }
  if (download_->get_outcome() == fetch::Outcome::kPending) {
    // The range may be longer than one segment, and the log grows meanwhile.
    if (!disk_->get_space().has_headroom(kFrameSize)) return abandon_repair(kNoSpaceReason);
    if (download_->is_overdue(now_, repair_timeout_.get_delay()) &&
        catalog_->list_damaged_segments().size() > 1) {
      repair_timeout_.double_delay();
      abandon_repair("the transfer timed out");
    }
    return;
  }
  if (download_->get_outcome() != fetch::Outcome::kVerified) {
    return abandon_repair(download_->describe_failure());
  }
  if (!download_->get_rewrite().is_complete()) {
    return abandon_repair("the next segment's header has another timestamp");
  }
  download_->get_rewrite().replace_segments();
  options_->report_event(fmt::format("repaired {}", catalog_->get_path(first).string()));
  download_.reset();
  repair_timeout_.reset_delay();
  retry_interval_.reset_delay();
  scrubber_.restart_segment();
  ++repaired_count_;
}

void SegmentRepairer::abandon_repair(std::string_view reason) {
  options_->report_event(fmt::format("segment repair will be retried: {}", reason));
  download_.reset();
  retry_time_ = now_ + retry_interval_.get_delay();
  retry_interval_.double_delay();
}

}  // namespace slotlog::storage
