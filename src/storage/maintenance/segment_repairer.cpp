#include "storage/maintenance/segment_repairer.h"

#include <fmt/format.h>

#include "storage/offline/generation.h"

namespace slotlog::storage {
namespace {

using namespace protocol;

constexpr std::uint32_t kMaxUnansweredPerPeer = 4;
// Each of the two peers gets two turns before another segment is tried.
constexpr std::uint32_t kMaxUnansweredPerRewrite = 4 * kMaxUnansweredPerPeer;
// Bounds the time of one call.
constexpr std::size_t kMaxLocalBytesPerStep = 4 * kFrameSize;
constexpr std::string_view kNoSpaceReason = "the copy would use the space of disk_reserve_bytes";

// Empty if the batch is missing, damaged or unreadable.
ByteSpan find_record(SegmentCursor& cursor, std::uint64_t batch_number) try {
  ByteSpan records = cursor.find_records({batch_number});
  const auto record = read_batch_record(records);
  return record ? record->bytes : ByteSpan{};
} catch (const std::system_error&) {
  return {};
}

}  // namespace

SegmentRepairer::SegmentRepairer(const Options& options, SegmentCatalog& catalog,
                                 SegmentWriter& writer, const DiskMonitor& disk,
                                 std::unique_ptr<LogReader> reader)
    : options_(&options),
      catalog_(&catalog),
      writer_(&writer),
      disk_(&disk),
      reader_(std::move(reader)),
      scrubber_(catalog),
      peer_(static_cast<ReplicaId>((get_value(options.owner.replica) + 1) % kReplicaCount)) {}

void SegmentRepairer::poll_repair(MonotonicTime now, const Send& send) {
  now_ = now;
  try {
    scrubber_.scrub_if_due(now);
    if (rewrite_ && catalog_->is_trimmed({rewrite_->get_range().begin.position.batch_number + 1})) {
      return abandon_rewrite("the start of the range was trimmed");
    }
    if (rewrite_ && now > rewrite_start_time_ + rewrite_timeout_.get_delay()) {
      rewrite_timeout_.double_delay();
      return abandon_rewrite("the transfer timed out");
    }
    if (now < retry_time_) return;
    if (unanswered_count_ == kMaxUnansweredPerRewrite) return abandon_rewrite("no peer answers");
    if (!rewrite_) start_rewrite();
    if (rewrite_) continue_rewrite(send);
  } catch (const std::system_error& error) {
    abandon_rewrite(error.what());
  }
}

void SegmentRepairer::start_rewrite() {
  const std::vector<SegmentId> damaged = catalog_->list_damaged_segments();
  if (damaged.empty()) return;
  const SegmentId segment = damaged[started_count_++ % damaged.size()];
  const auto range = find_repair_range(*catalog_, segment);
  if (!range) return writer_->request_roll();
  if (!disk_->get_space().has_headroom(options_->segment_bytes))
    return abandon_rewrite(kNoSpaceReason);
  check_segment_clusters(*options_, *catalog_, make_segment_id(range->begin),
                         make_segment_id(range->end));
  options_->report_event(
      fmt::format("{} is damaged; repairing batches {} to {}", catalog_->get_path(segment).string(),
                  range->begin.position.batch_number + 1, range->end.position.batch_number));
  rewrite_.emplace(options_->owner.cluster, *catalog_, *range);
  rewrite_start_time_ = now_;
  // A failure is a peer's or the local blocks'. Attempts cycle through all four combinations.
  if (failed_rewrite_count_ / 2 % 2 == 0) {
    local_cursor_.emplace(*catalog_, SegmentCursor::Validation::kChainByCaller);
  }
}

void SegmentRepairer::continue_rewrite(const Send& send) {
  for (std::size_t byte_count = 0; byte_count < kMaxLocalBytesPerStep;) {
    const ByteSpan records =
        local_cursor_
            ? local_cursor_->find_records({.batch_number = rewrite_->get_next_batch_number()})
            : ByteSpan{};
    if (records.empty()) return send_request(send);
    byte_count += std::max<std::size_t>(records.size(), kBlockAlignment);
    if (!append_records(records)) return;
  }
}

bool SegmentRepairer::append_records(ByteSpan records) {
  // The range may be longer than one segment, and the log grows meanwhile.
  if (!disk_->get_space().has_headroom(records.size())) {
    abandon_rewrite(kNoSpaceReason);
    return false;
  }
  if (!rewrite_->append_records(records)) {
    abandon_rewrite(fmt::format("the batches, from the disk and replica {}, contradict the chain",
                                get_value(peer_)));
    return false;
  }
  if (!rewrite_->is_complete()) return true;
  rewrite_->replace_segments();
  options_->report_event(fmt::format(
      "repaired {}", catalog_->get_path(make_segment_id(rewrite_->get_range().begin)).string()));
  rewrite_.reset();
  local_cursor_.reset();
  unanswered_count_ = failed_rewrite_count_ = 0;
  first_peer_ = peer_;
  rewrite_timeout_.reset_delay();
  retry_interval_.reset_delay();
  scrubber_.restart_segment();
  ++repaired_count_;
  return false;
}

void SegmentRepairer::abandon_rewrite(std::string_view reason) {
  options_->report_event(fmt::format("segment repair will be retried: {}", reason));
  rewrite_.reset();
  local_cursor_.reset();
  unanswered_count_ = 0;
  ++failed_rewrite_count_;
  retry_time_ = now_ + retry_interval_.get_delay();
  peer_ = first_peer_;
  switch_peer();
  first_peer_ = peer_;
}

void SegmentRepairer::send_request(const Send& send) {
  if (unanswered_count_ > 0 && unanswered_count_ % kMaxUnansweredPerPeer == 0) switch_peer();
  ++unanswered_count_;
  retry_time_ = now_ + retry_interval_.get_delay();
  const RepairRequest request{rewrite_->get_next_batch_number(),
                              rewrite_->get_range().end.position.batch_number};
  send(peer_, encode_message<PeerMessage>(request, message_buffer_));
}

void SegmentRepairer::switch_peer() {
  peer_ = get_third_replica(options_->owner.replica, peer_);
  retry_interval_.double_delay();
}

bool SegmentRepairer::handle_message(ReplicaId source, const PeerMessage& message,
                                     const Send& send) {
  if (const auto* request = std::get_if<RepairRequest>(&message)) {
    handle_request(source, *request, send);
  } else if (const auto* response = std::get_if<RepairResponse>(&message)) {
    handle_response(source, *response, send);
  } else {
    return false;
  }
  return true;
}

void SegmentRepairer::handle_request(ReplicaId source, const RepairRequest& request,
                                     const Send& send) {
  records_.clear();
  SegmentCursor cursor(*catalog_, SegmentCursor::Validation::kChainByCaller);
  for (std::uint64_t batch_number = request.first_batch_number;
       batch_number <= request.last_batch_number;) {
    const std::size_t space = kMaxBatchRecordSize - records_.size();
    ByteSpan records = reader_->read_batches(batch_number, request.last_batch_number, space);
    // The requester verifies the chain, so it may get the blocks that follow damage too.
    if (records.empty() && !catalog_->is_trimmed({batch_number})) {
      records = find_record(cursor, batch_number);
    }
    if (records.empty() || records.size() > space) break;
    records_.insert(records_.end(), records.begin(), records.end());
    while (read_batch_record(records)) ++batch_number;
  }
  send(source, encode_message<PeerMessage>(RepairResponse{request.first_batch_number, records_},
                                           message_buffer_));
}

void SegmentRepairer::handle_response(ReplicaId source, const RepairResponse& response,
                                      const Send& send) {
  if (!rewrite_ || source != peer_ || response.records.empty() ||
      response.first_batch_number != rewrite_->get_next_batch_number()) {
    return;
  }
  unanswered_count_ = 0;
  retry_time_ = now_;
  try {
    if (append_records(response.records)) continue_rewrite(send);
  } catch (const std::system_error& error) {
    abandon_rewrite(error.what());
  }
}

}  // namespace slotlog::storage
