#pragma once

#include "base/backoff.h"
#include "protocol/peer_messages.h"
#include "storage/maintenance/scrubber.h"
#include "storage/replica_storage.h"
#include "storage/segments/segment_cursor.h"
#include "storage/segments/segment_rewrite.h"
#include "storage/segments/segment_writer.h"

namespace slotlog::storage {

// Rewrites damaged segments, one at a time, from their undamaged blocks and from a peer. It also
// answers the peers' repair requests.
class SegmentRepairer {
 public:
  using Send = ReplicaStorage::Send;

  // The references must outlive this object.
  SegmentRepairer(const Options& options, SegmentCatalog& catalog, SegmentWriter& writer,
                  const DiskMonitor& disk, std::unique_ptr<LogReader> reader);

  void poll_repair(MonotonicTime now, const Send& send);
  bool handle_message(protocol::ReplicaId source, const protocol::PeerMessage& message,
                      const Send& send);

  // Thread-safe.
  [[nodiscard]] std::uint64_t get_repaired_count() const { return repaired_count_; }

 private:
  void start_rewrite();
  void continue_rewrite(const Send& send);
  // Returns whether the rewrite is still in progress.
  bool append_records(ByteSpan records);
  void abandon_rewrite(std::string_view reason);
  void send_request(const Send& send);
  void switch_peer();
  void handle_request(protocol::ReplicaId source, const protocol::RepairRequest& request,
                      const Send& send);
  void handle_response(protocol::ReplicaId source, const protocol::RepairResponse& response,
                       const Send& send);

  const Options* options_;
  SegmentCatalog* catalog_;
  SegmentWriter* writer_;
  const DiskMonitor* disk_;
  std::unique_ptr<LogReader> reader_;
  Scrubber scrubber_;

  std::optional<SegmentRewrite> rewrite_;
  std::optional<SegmentCursor> local_cursor_;
  protocol::ReplicaId peer_;
  // The peers take turns at starting a rewrite, because one false batch makes all of it fail.
  protocol::ReplicaId first_peer_ = peer_;
  MonotonicTime rewrite_start_time_{};
  // Ends the turn of a peer that answers slowly. It doubles, so that a slow link succeeds.
  Backoff rewrite_timeout_{std::chrono::seconds(10), std::chrono::hours(24)};
  MonotonicTime now_{};
  // While a request is outstanding or after a failure, nothing is due before this time.
  MonotonicTime retry_time_{};
  // Doubles with each change of the peer, whose disk may be slow, until a repair succeeds.
  Backoff retry_interval_{std::chrono::milliseconds(200), std::chrono::milliseconds(3200)};
  std::uint32_t unanswered_count_ = 0;
  std::uint32_t failed_rewrite_count_ = 0;
  // Rotates, so that a segment that no peer has does not block the others.
  std::size_t started_count_ = 0;
  std::atomic<std::uint64_t> repaired_count_ = 0;
  ByteVector records_;
  ByteVector message_buffer_;
};

}  // namespace slotlog::storage
