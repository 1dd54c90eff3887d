#include "storage/segments/range_download.h"

#include "base/core_count.h"

namespace slotlog::storage {
namespace {

using namespace protocol;

constexpr std::size_t kJobBytes = 2 * kMebibyte;
// 8 Mbit/s.
constexpr Duration kSlowLinkTimePerByte = std::chrono::microseconds(1);

}  // namespace

RangeDownload::RangeDownload(const Parameters& parameters, SegmentCatalog& catalog,
                             MonotonicTime now)
    : parameters_(parameters),
      catalog_(&catalog),
      start_time_(now),
      max_job_count_(std::clamp<std::size_t>(count_available_cores() / 2, 2, 8)) {
  discard_bytes();
}

bool RangeDownload::is_overdue(MonotonicTime now, Duration timeout) const {
  return now > start_time_ + timeout + byte_count_ * kSlowLinkTimePerByte;
}

std::string RangeDownload::describe_failure() const {
  switch (get_outcome()) {
    case fetch::Outcome::kRefuted:
      return "the batches contradict the chain";
    case fetch::Outcome::kLocalError:
      return get_status().error;
    default:
      return "no replica delivers batch " + std::to_string(next_batch_number_);
  }
}

void RangeDownload::discard_bytes() {
  discard_jobs();
  rewrite_.emplace(parameters_.cluster, *catalog_, get_range(), parameters_.temporary_name);
  received_.clear();
  framed_size_ = byte_count_ = 0;
  next_batch_number_ = get_range().begin.position.batch_number + 1;
}

// Only a source's cursor relates offsets to batches, so the next source starts at a whole batch.
fetch::Download::Remainder RangeDownload::resume_download() {
  received_.resize(framed_size_);
  const std::uint64_t last_batch_number = get_range().end.position.batch_number;
  return {fetch::make_name(fetch::ReplicaObject::kLogRange, next_batch_number_, last_batch_number),
          0, next_batch_number_ <= last_batch_number ? UINT64_MAX : 0};
}

fetch::Download::Verdict RangeDownload::append_bytes(ByteSpan bytes, bool /*is_last*/) {
  received_.insert(received_.end(), bytes.begin(), bytes.end());
  bool is_valid = frame_records();
  const bool is_complete = next_batch_number_ > get_range().end.position.batch_number;
  if (is_valid && (is_complete || framed_size_ >= kJobBytes)) is_valid = start_job();
  while (is_valid && is_complete && !jobs_.empty()) is_valid = finish_oldest_job();
  if (is_valid && !is_complete) return Verdict::kIncomplete;
  discard_jobs();
  return rewrite_->is_complete() || rewrite_->get_corrected_end() ? Verdict::kVerified
                                                                  : Verdict::kRefuted;
}

bool RangeDownload::frame_records() {
  ByteSpan remaining = ByteSpan(received_).subspan(framed_size_);
  while (next_batch_number_ <= get_range().end.position.batch_number) {
    const auto record = read_batch_record(remaining);
    if (!record) return remaining.size() < kMaxBatchRecordSize;
    // A false begin then costs no further transfer.
    std::vector<Digest> digests;
    if (byte_count_ == 0 && !verify_batch_record(*record, get_range().begin, digests)) {
      return false;
    }
    framed_size_ += record->bytes.size();
    byte_count_ += record->bytes.size();
    if (record->header.position.batch_number != next_batch_number_++ ||
        byte_count_ > parameters_.max_bytes) {
      return false;
    }
  }
  return true;
}

bool RangeDownload::start_job() {
  if (jobs_.size() == max_job_count_ && !finish_oldest_job()) return false;
  spare_buffer_.assign(received_.begin() + static_cast<std::ptrdiff_t>(framed_size_),
                       received_.end());
  received_.resize(std::exchange(framed_size_, 0));
  Job job{std::exchange(received_, std::move(spare_buffer_))};
  const auto append_records = [this,
                               records = ByteSpan(job.records)](std::shared_future<bool> previous) {
    std::vector<Digest> digests;
    const bool is_chain = verify_record_chain(records, digests);
    // Each job would otherwise keep all of its predecessors alive.
    const bool is_previous_valid = !previous.valid() || std::exchange(previous, {}).get();
    return is_chain && is_previous_valid && rewrite_->append_chain(records, digests);
  };
  job.is_valid = std::async(std::launch::async, append_records,
                            jobs_.empty() ? std::shared_future<bool>() : jobs_.back().is_valid);
  jobs_.push_back(std::move(job));
  received_.reserve(kJobBytes + kMaxBatchRecordSize + fetch::kMaxChunkSize);
  return true;
}

bool RangeDownload::finish_oldest_job() {
  const bool is_valid = jobs_.front().is_valid.get();
  spare_buffer_ = std::move(jobs_.front().records);
  jobs_.pop_front();
  return is_valid;
}

void RangeDownload::discard_jobs() {
  for (const Job& job : jobs_) job.is_valid.wait();
  jobs_.clear();
}

}  // namespace slotlog::storage
