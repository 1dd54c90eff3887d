#pragma once

#include <atomic>

#include "base/backoff.h"
#include "protocol/peer_messages.h"
#include "storage/replica_storage.h"
#include "storage/segments/segment_cursor.h"
#include "storage/segments/segment_rewrite.h"

namespace slotlog::storage {

// Extends the log backwards with the segments that the peers retain, as after a checkpoint
// installation. A peer names the start of a range that ends at the log's start, and sends its
// batches. They count only once their chain has reached that trusted position.
//
// If the log was trimmed after a gap in the archive, the ranges end at that gap instead. Their
// segments stay before the log's start, where the trimmer archives and removes them.
//
// The peers take turns, one attempt each, and an attempt has a timeout and a size limit. So a
// faulty peer only delays the backfill. After a failed attempt, this replica's own older segments
// are tried, once for each range.
class LogBackfiller {
 public:
  using Send = ReplicaStorage::Send;

  // The references must outlive this object.
  LogBackfiller(const Options& options, SegmentCatalog& catalog, LogTrimmer& trimmer,
                const DiskMonitor& disk);

  void poll_backfill(MonotonicTime now, const Send& send);
  // Returns false unless `message` is a range query, or a response about batches before the log.
  bool handle_message(protocol::ReplicaId source, const protocol::PeerMessage& message,
                      const Send& send);

  // True until retention needs no older entry, or no replica has one. True again once a peer offers
  // a needed entry. Thread-safe.
  [[nodiscard]] bool is_pending() const { return is_pending_; }
  // Whether it is extending the log's start and has advanced recently.
  [[nodiscard]] bool is_advancing(MonotonicTime now) const;

 private:
  void restart_for_new_limit(MonotonicTime now);
  void resume_backfill(MonotonicTime now);
  void suspend_backfill();
  // Nothing if no older entry is needed. Among the archive's gaps, it prefers `range_end_`.
  std::optional<protocol::LogTip> find_range_end();
  void select_probed_gap();
  [[nodiscard]] bool is_extending_log() const { return range_end_ == catalog_->get_log_start(); }
  void probe_peers(const Send& send);
  // Nothing unless it can start a range that ends at `range_end_`.
  [[nodiscard]] std::optional<protocol::LogTip> decode_range_begin(ByteSpan encoded_begin) const;
  // The attempt reads only `local_catalog_`: both peers have nothing older, or one has failed.
  [[nodiscard]] bool is_local_only() const;
  void copy_local_records(const Send& send);
  void start_attempt(const Send& send);
  void handle_response(const protocol::RepairResponse& response, const Send& send);
  void handle_range(ByteSpan encoded_begin, const Send& send);
  void handle_unanswered_request(const Send& send);
  void start_rewrite(const protocol::LogTip& begin, const Send& send);
  void append_records(ByteSpan records, const Send& send);
  void add_segment();
  // Durably moves the log's start, or records the end of what remains of the archive's gap.
  void set_range_end(const protocol::LogTip& end);
  void end_attempt();
  void abandon_attempt(std::string_view reason);
  void send_request(const Send& send);

  const Options* options_;
  SegmentCatalog* catalog_;
  LogTrimmer* trimmer_;
  const DiskMonitor* disk_;
  // Includes the segments that an installation or an import left before the log's start. They
  // supply the batches that a peer lacks, and are verified like a peer's.
  SegmentCatalog local_catalog_;
  SegmentCursor local_cursor_{local_catalog_, SegmentCursor::Validation::kChainByCaller};
  // After trimming beyond it, only the archive's gaps are fetched.
  protocol::LogTip log_start_;
  // The trusted end of the latest attempt or probe.
  protocol::LogTip range_end_ = log_start_;
  std::atomic<bool> is_pending_ = log_start_ != protocol::LogTip{};
  // The trimmer's limit at the latest restart_for_new_limit().
  protocol::LogIndex limit_ = trimmer_->get_limit();
  // By each peer's latest answer.
  protocol::PerReplica<bool> lacks_older_batches_;
  protocol::PerReplica<std::string> reported_failures_;

  // While set, `peer_` keeps its turn.
  bool is_local_fallback_ = false;
  // `range_end_` of the latest local fallback that failed.
  std::optional<protocol::LogTip> failed_fallback_end_;
  protocol::ReplicaId peer_;
  // Nothing between attempts.
  std::optional<MonotonicTime> attempt_start_time_;
  // Doubles when it expires, so that a slow link succeeds in the end.
  Backoff attempt_timeout_{std::chrono::seconds(10), std::chrono::hours(24)};
  // Nothing until the peer has named the range.
  std::optional<SegmentRewrite> rewrite_;
  std::uint64_t received_byte_count_ = 0;
  std::uint32_t unanswered_count_ = 0;
  Backoff retry_interval_{std::chrono::milliseconds(200), std::chrono::milliseconds(1600)};
  MonotonicTime now_ = std::chrono::steady_clock::now();
  MonotonicTime progress_time_ = now_;
  MonotonicTime retry_time_{};
  MonotonicTime probe_time_ = now_;
  bool is_probe_outstanding_ = false;
  std::size_t probe_count_ = 0;
  ByteVector message_buffer_;
};

}  // namespace slotlog::storage
