#pragma once

#include <atomic>

#include "storage/maintenance/log_trimmer.h"
#include "storage/maintenance/range_query.h"
#include "storage/segments/range_download.h"

namespace slotlog::storage {

// Extends the log backwards, as after a checkpoint installation. A peer, or this replica's own
// older segments, name the start of a range that ends at the log's start. Its batches come from
// any of them, and count only once their chain has reached that trusted position.
//
// If the log was trimmed after a gap in the archive, the ranges end at that gap instead. Their
// segments stay before the log's start, where the trimmer archives and removes them.
class LogBackfiller {
 public:
  // The references must outlive this object.
  LogBackfiller(const Options& options, SegmentCatalog& catalog, LogTrimmer& trimmer,
                const DiskMonitor& disk, fetch::Fetcher& fetcher)
      : options_(&options),
        catalog_(&catalog),
        trimmer_(&trimmer),
        disk_(&disk),
        fetcher_(&fetcher) {}

  void poll_backfill(MonotonicTime now);

  // True until retention needs no older entry, or no replica has one. True again once a peer offers
  // a needed entry. Thread-safe.
  [[nodiscard]] bool is_pending() const { return is_pending_; }
  // Whether the pending range ends at the log's start, which may therefore fall. If a peer has
  // trimmed that range, this ends once the other has let it stall. Thread-safe.
  [[nodiscard]] bool may_lower_start() const { return may_lower_start_; }
  // The peer that alone has named the pending range. Thread-safe.
  [[nodiscard]] std::optional<protocol::ReplicaId> find_only_source() const {
    const protocol::ReplicaId source = only_source_.load();
    return source == kNoSource ? std::nullopt : std::optional(source);
  }
  // Whether it is extending the log's start and has advanced recently.
  [[nodiscard]] bool is_advancing(MonotonicTime now) const;

 private:
  // With Clang, an atomic std::optional would need libatomic.
  static constexpr protocol::ReplicaId kNoSource{UINT8_MAX};

  void run_step();
  void restart_for_new_limit();
  void resume_backfill();
  void suspend_backfill();
  // Nothing if no older entry is needed. Among the archive's gaps, it prefers `range_end_`.
  std::optional<protocol::LogTip> find_range_end();
  void select_probed_gap();
  [[nodiscard]] bool is_extending_log() const { return range_end_ == catalog_->get_log_start(); }
  void start_query();
  void check_query();
  // The replicas that have named a range.
  [[nodiscard]] std::vector<protocol::ReplicaId> list_proposers() const;
  void start_download();
  [[nodiscard]] bool has_headroom() const;
  void check_download();
  // Whether the downloaded range is far below a segment, and below one that another replica named.
  [[nodiscard]] bool is_range_short() const;
  void add_segment();
  // Durably moves the log's start, or records the end of what remains of the archive's gap.
  void set_range_end(const protocol::LogTip& end);
  void end_attempt(Duration retry_delay);
  void abandon_attempt(std::string_view reason);

  const Options* options_;
  SegmentCatalog* catalog_;
  LogTrimmer* trimmer_;
  const DiskMonitor* disk_;
  fetch::Fetcher* fetcher_;
  // After trimming beyond it, only the archive's gaps are fetched.
  protocol::LogTip log_start_ = catalog_->get_log_start();
  // The trusted end of the latest attempt or probe.
  protocol::LogTip range_end_ = log_start_;
  std::atomic<bool> is_pending_ = log_start_ != protocol::LogTip{};
  std::atomic<bool> may_lower_start_ = is_pending_.load();
  std::atomic<protocol::ReplicaId> only_source_ = kNoSource;
  // The latest end of a range that a peer has reported as trimmed.
  std::optional<protocol::LogTip> trimmed_end_;
  // The trimmer's limit at the latest restart_for_new_limit().
  protocol::LogIndex limit_ = trimmer_->get_limit();

  // An attempt is a query and then a download. A probe is a query while nothing is pending.
  std::optional<RangeQuery> query_;
  MonotonicTime query_time_{};
  std::shared_ptr<RangeDownload> download_;
  // The replicas that named the begin of the latest download, and of the latest added segment.
  protocol::ReplicaId proposer_{};
  protocol::ReplicaId previous_proposer_{};
  // The replica with the fewest failed ranges names the next one, so a faulty one only delays it.
  protocol::PerReplica<std::uint64_t> failure_counts_;
  // No attempt waits for a replica that did not answer the previous query in time.
  protocol::PerReplica<bool> is_late_;
  // The end of the latest range that this replica's own segments named in vain.
  std::optional<protocol::LogTip> failed_own_end_;
  // Ends a slow download while another range is named. It doubles, so that a slow link succeeds.
  Backoff download_timeout_{std::chrono::seconds(10), std::chrono::hours(24)};
  Backoff retry_interval_{std::chrono::milliseconds(200), std::chrono::milliseconds(1600)};
  std::string reported_failure_;
  MonotonicTime now_ = std::chrono::steady_clock::now();
  MonotonicTime progress_time_ = now_;
  MonotonicTime retry_time_{};
  std::uint64_t received_byte_count_ = 0;
  std::size_t probe_count_ = 0;
};

}  // namespace slotlog::storage
