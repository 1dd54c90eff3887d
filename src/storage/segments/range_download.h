#pragma once

#include <deque>
#include <future>

#include "fetch/replica_objects.h"
#include "storage/segments/segment_rewrite.h"

namespace slotlog::storage {

// Receives a range of the log into a SegmentRewrite. The chain position at the range's end
// certifies it. Threads of its own hash and write the batches.
class RangeDownload final : public fetch::Download {
 public:
  struct Parameters {
    protocol::ClusterId cluster;
    RepairRange range;
    std::string_view temporary_name;
    // A longer range counts as wrong.
    std::uint64_t max_bytes = UINT64_MAX;
  };

  // `catalog` must outlive this object. Throws if the temporary file cannot be created.
  RangeDownload(const Parameters& parameters, SegmentCatalog& catalog, MonotonicTime now);
  ~RangeDownload() override { discard_jobs(); }

  [[nodiscard]] const RepairRange& get_range() const { return parameters_.range; }
  [[nodiscard]] std::uint64_t get_byte_count() const { return byte_count_; }
  // Whether it has taken `timeout` longer than its bytes need on a slow link.
  [[nodiscard]] bool is_overdue(MonotonicTime now, Duration timeout) const;
  // Why the outcome is a failure.
  [[nodiscard]] std::string describe_failure() const;
  // Requires the outcome kVerified. The result is complete, or has a corrected end.
  SegmentRewrite& get_rewrite() { return rewrite_.value(); }

 private:
  // Whole records, which one thread hashes and then appends.
  struct Job {
    ByteVector records;
    std::shared_future<bool> is_valid;
  };

  Remainder resume_download() override;
  Verdict append_bytes(ByteSpan bytes, bool is_last) override;
  void discard_bytes() override;

  // These return false if the records are wrong.
  bool frame_records();
  bool start_job();
  bool finish_oldest_job();
  // Waits for their threads.
  void discard_jobs();

  Parameters parameters_;
  SegmentCatalog* catalog_;
  MonotonicTime start_time_;
  std::size_t max_job_count_;
  std::optional<SegmentRewrite> rewrite_;
  // `framed_size_` bytes of whole records that no job has yet, and then a partial record.
  ByteVector received_;
  std::size_t framed_size_ = 0;
  // Of all whole records, whose chain may be unverified.
  std::uint64_t byte_count_ = 0;
  std::uint64_t next_batch_number_ = 0;
  ByteVector spare_buffer_;
  std::deque<Job> jobs_;
};

}  // namespace slotlog::storage
