#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/log_stream.h"
#include "client/replica_channel.h"

namespace slotlog::client {

// A host may reach its own replica over shared memory, but not the other two.
[[nodiscard]] config::ClusterConfig choose_quorum_transport(config::ClusterConfig config);

// One replica's log over successive links. It subscribes again after a loss or a reconnection.
class LogSource {
 public:
  // Why the source cannot deliver its next index.
  struct Failure {
    // The start of the replica's log. Nothing if it rejected the key or the cluster generation.
    std::optional<std::uint64_t> first_index;
    std::string message;
    // For how long the replica has reported a `first_index`, as of the latest poll.
    Duration age{};
  };

  struct Options {
    // See protocol::Subscribe.
    bool is_durable = false;
    // See protocol::SyncDemand.
    bool demands_syncs = false;
    bool has_large_ring = false;
  };

  // `poller` must outlive the source.
  LogSource(const config::ClusterConfig& config, const link::Credentials& credentials,
            protocol::ReplicaId replica, std::uint64_t from_index, link::Poller& poller,
            const Options& options);

  // Before the first poll. The polls then keep get_progress() recent.
  void enable_progress_queries() { next_progress_query_time_ = {}; }
  // The result is valid until the next call.
  std::span<const Entry> poll_entries(MonotonicTime now);
  // Does nothing without a link.
  void send_standby_report(const protocol::StandbyReport& report);
  // Continues at `index` with a new stream.
  void skip_to_index(std::uint64_t index);
  // Like skip_to_index(), but this and later streams end after one batch. Requires `is_durable`.
  void request_one_batch(std::uint64_t index);
  // Like skip_to_index(), but the window of this and later streams starts small, so that an
  // abandoned one wastes little, and grows to fill a large ring. Requires `has_large_ring`.
  void request_bulk_stream(std::uint64_t index);
  // For a quorum, in which a replica votes only while its link is open and has the pinned key:
  // otherwise a replaced liar would vote beside the next one. Returns true if the caller must
  // discard this source's unmatched entries. The source then continues at `index`.
  [[nodiscard]] bool discard_if_disconnected(std::uint64_t index);

  [[nodiscard]] std::optional<Failure> get_failure() const;
  [[nodiscard]] const std::optional<protocol::ProgressAnswer>& get_progress() const {
    return progress_;
  }
  [[nodiscard]] bool is_connected() const { return channel_.get_link() != nullptr; }
  // When the next poll is due without new input; `now` if the ring may have unread messages.
  [[nodiscard]] MonotonicTime get_next_deadline(MonotonicTime now) const;
  // When valid data or a heartbeat last arrived.
  [[nodiscard]] MonotonicTime get_data_time() const { return data_time_; }
  [[nodiscard]] const LogStream& get_stream() const { return stream_; }
  [[nodiscard]] const ReplicaChannel& get_channel() const { return channel_; }

 private:
  bool read_messages(link::Link& link, MonotonicTime now);
  void handle_message(const protocol::LogData& data, MonotonicTime now);
  void handle_message(const protocol::LogError& error, MonotonicTime now);
  void handle_message(const protocol::ExtractAnswer& /*answer*/, MonotonicTime /*now*/) {}
  void handle_message(const protocol::ProgressAnswer& answer, MonotonicTime now);
  void handle_message(const protocol::EngineLedgerAnswer& /*answer*/, MonotonicTime /*now*/) {}
  void send_periodic_requests(link::Link& link, MonotonicTime now);
  template <class Request>
  void send_request(link::Link& link, const Request& request);

  protocol::ReplicaId replica_;
  ReplicaChannel channel_;
  LogStream stream_;
  std::optional<protocol::ProgressAnswer> progress_;
  MonotonicTime next_progress_query_time_ = MonotonicTime::max();
  MonotonicTime next_demand_time_;
  MonotonicTime subscription_time_{};
  MonotonicTime data_time_{};
  // When to subscribe again, unless valid data arrives first.
  MonotonicTime restart_time_{};
  bool has_unread_input_ = false;
  // Set while the replica reports that it has trimmed the next index. The source keeps asking,
  // because the replica may get the entry back from a peer or an archive.
  std::optional<std::uint64_t> first_index_;
  // The index that it has reported as trimmed since `trim_report_time_`, over any number of
  // streams.
  std::uint64_t trimmed_index_ = 0;
  MonotonicTime trim_report_time_{};
  MonotonicTime poll_time_{};
  ring::ReadBuffer read_buffer_{link::kMaxRecordBytes};
  // The messages of one poll, which entries_ points into.
  ByteVector messages_;
  ByteVector send_buffer_;
  std::vector<Entry> entries_;
};

}  // namespace slotlog::client
