#pragma once

#include "audit/copy_lag.h"
#include "client/log_source.h"

namespace slotlog::audit {

// Reads all replicas, and yields a batch record once two of them have the same bytes on their
// disks.
class BatchQuorum {
 public:
  // The first record is the one that holds `next_index`. `poller` must outlive this object.
  BatchQuorum(const config::ClusterConfig& config, std::uint32_t subscriber_id,
              std::uint64_t next_index, link::Poller& poller);

  // Appends the next records, and returns whether any replica sent something. Throws
  // SubscriptionError if two replicas cannot send the next batch.
  bool poll_records(MonotonicTime now, ByteVector& records);
  // See client::check_quorum_start().
  void check_start() const;
  [[nodiscard]] MonotonicTime get_next_deadline(MonotonicTime now) const;

  // The second highest that the replicas have reported.
  [[nodiscard]] std::optional<std::uint64_t> get_committed_index() const;
  // What each replica can show of the cluster's commits.
  [[nodiscard]] CommitReports list_confirmed_reports() const;
  [[nodiscard]] std::size_t count_connected_replicas() const;
  // Why replicas are not connected; empty if no attempt has failed.
  [[nodiscard]] std::string describe_connect_failures() const;

 private:
  void discard_old_batches(std::size_t replica);
  [[nodiscard]] const protocol::BatchRecord* find_agreed_batch() const;

  std::vector<client::LogSource> sources_;
  // Per replica, the batches of its last poll that are not yet matched.
  std::array<std::span<const protocol::BatchRecord>, protocol::kReplicaCount> unmatched_;
  std::uint64_t next_index_;
};

}  // namespace slotlog::audit
