#pragma once

#include "audit/copy_lag.h"
#include "audit/source_deadline.h"
#include "client/log_source.h"

namespace slotlog::audit {

// Reads the log from one replica, the source. The other two are witnesses: each sends only the
// newest batch that the source has sent, once per round trip. That batch's digest covers all
// earlier ones. Each replica sends only what its disk has.
class BatchQuorum {
 public:
  // The first record is the one that holds `next_index`. `poller` must outlive this object.
  BatchQuorum(const config::ClusterConfig& config, std::uint32_t subscriber_id,
              std::uint64_t next_index, link::Poller& poller);

  // Appends the next records, and returns whether any replica sent something. Two replicas have
  // sent the last appended record, and the first one since the construction or reject_records().
  // The caller must verify the chain between them. Throws SubscriptionError if two replicas cannot
  // send the next batch.
  bool poll_records(MonotonicTime now, ByteVector& records);
  // Continues at `next_index` with another source, because the chain of the records was invalid.
  void reject_records(std::uint64_t next_index);
  // To each connected replica.
  void send_report(const protocol::StandbyReport& report);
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
  struct Sample {
    // Of the requested record, on the scale of `confirmed_bytes_`.
    std::uint64_t offset = 0;
    // Empty until the witness has sent it.
    ByteVector record;
  };

  bool read_source(MonotonicTime now);
  bool read_witness(std::size_t replica, MonotonicTime now);
  // Appends the records that the witness's sample confirms, and requests its next sample.
  void compare_sample(std::size_t replica, ByteVector& records);
  void request_sample(std::size_t replica);
  void retry_if_trimmed(std::size_t replica, MonotonicTime now);
  void select_next_source();
  [[nodiscard]] bool can_send(std::size_t replica) const;
  [[nodiscard]] bool has_buffer_space() const;
  [[nodiscard]] std::uint64_t get_durable_index() const;

  std::vector<client::LogSource> replicas_;
  std::size_t source_ = 0;
  SourceDeadline deadline_;
  std::array<Sample, protocol::kReplicaCount> samples_;
  // When to repeat the request to a witness that lacks its batch; the maximum for any other
  // replica.
  std::array<MonotonicTime, protocol::kReplicaCount> retry_times_{};
  // The source's records from `next_index_` on, and the offset of the last one.
  ByteVector unconfirmed_records_;
  std::size_t last_record_offset_ = 0;
  std::uint64_t confirmed_bytes_ = 0;
  std::uint64_t next_index_;
  // Of the last confirmed record.
  std::uint64_t timestamp_ns_ = 0;
};

}  // namespace slotlog::audit
