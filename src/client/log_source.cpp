#include "client/log_source.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/codec.h"
#include "protocol/order.h"

namespace slotlog::client {
namespace {

// A replica sends heartbeats on an idle stream, so silence may mean that a message was lost. It may
// also mean a slow link or rare polls, so it repeats the subscription and keeps the stream.
constexpr Duration kSilenceTimeout = std::chrono::seconds(1);
// Bounds the rate of subscriptions to a replica that keeps sending invalid data.
constexpr Duration kMinRestartInterval = std::chrono::milliseconds(10);
constexpr Duration kConnectPollInterval = std::chrono::milliseconds(2);
constexpr Duration kProgressQueryInterval = std::chrono::milliseconds(50);
constexpr std::size_t kMaxReadsPerPoll = 64;
constexpr std::size_t kBytesPerPoll = 64 * 1024;
constexpr std::uint64_t kInitialBulkWindowBytes = 256 * 1024;

std::uint64_t get_ring_bytes(bool is_large) {
  return link::choose_default_ring_sizes({link::Role::kReplica, link::Role::kSubscriber, is_large})
      .to_dialer_bytes;
}

// With small batches, tags and headers make the ring bytes up to 2.5 times the record bytes. The
// rest of the ring takes the heartbeats that arrive while the subscriber does not poll.
std::uint64_t get_window_bytes(bool has_large_ring) { return get_ring_bytes(has_large_ring) / 3; }

}  // namespace

config::ClusterConfig choose_quorum_transport(config::ClusterConfig config) {
  config::Settings& settings = config.settings;
  if (settings.node_transport != config::Transport::kSharedMemory &&
      settings.subscriber_transport == config::Transport::kSharedMemory) {
    settings.subscriber_transport = config::Transport::kNetwork;
  }
  return config;
}

LogSource::LogSource(const config::ClusterConfig& config, const link::Credentials& credentials,
                     protocol::ReplicaId replica, std::uint64_t from_index, link::Poller& poller,
                     const Options& options)
    : replica_(replica),
      channel_(config, credentials, replica,
               options.has_large_ring ? LinkSharing::kManyFirms : LinkSharing::kNone, poller),
      stream_(from_index, get_window_bytes(options.has_large_ring), options.is_durable),
      next_demand_time_(options.demands_syncs ? MonotonicTime{} : MonotonicTime::max()),
      messages_(kBytesPerPoll + link::kMaxRecordBytes),
      entries_(messages_.size() / protocol::kOrderHeaderSize) {}

template <class Request>
void LogSource::send_request(link::Link& link, const Request& request) {
  link.send(protocol::encode_message<protocol::SubscriberRequest>(request, send_buffer_));
  link.flush();
}

void LogSource::send_periodic_requests(link::Link& link, MonotonicTime now) {
  if (now >= next_demand_time_) {
    next_demand_time_ = now + Duration(protocol::SyncDemand::kDuration) / 4;
    send_request(link, protocol::SyncDemand{});
  }
  if (first_index_ || now < next_progress_query_time_) return;
  next_progress_query_time_ = now + kProgressQueryInterval;
  send_request(link,
               protocol::ProgressQuery{static_cast<std::uint64_t>(now.time_since_epoch().count())});
}

std::span<const Entry> LogSource::poll_entries(MonotonicTime now) {
  poll_time_ = now;
  entries_.clear();
  stream_.clear_batches();
  if (is_connected() && channel_.is_link_outdated()) channel_.drop_link();
  if (channel_.adopt_link()) {
    stream_.restart_stream();
    restart_time_ = now;
  }
  link::Link* link = channel_.get_link();
  if (link == nullptr) return {};
  const bool is_closed = link->is_closed();
  has_unread_input_ = read_messages(*link, now);
  if (!is_closed) send_periodic_requests(*link, now);
  if (is_closed && !has_unread_input_) {
    channel_.drop_link();
  } else if (now >= restart_time_) {
    send_request(*link, stream_.get_subscription());
    subscription_time_ = now;
    restart_time_ = now + kSilenceTimeout;
  } else if (const auto credit = stream_.take_credit()) {
    send_request(*link, *credit);
  }
  return entries_;
}

void LogSource::send_standby_report(const protocol::StandbyReport& report) {
  if (link::Link* link = channel_.get_link()) send_request(*link, report);
}

void LogSource::skip_to_index(std::uint64_t index) {
  stream_.skip_to_index(index);
  first_index_.reset();
  restart_time_ = subscription_time_ + kMinRestartInterval;
}

void LogSource::request_one_batch(std::uint64_t index) {
  stream_.set_window(1, 0);
  skip_to_index(index);
}

// A backlog has large messages, whose ring bytes are 4/3 of their record bytes. If small ones
// overrun the ring, the stream restarts.
void LogSource::request_bulk_stream(std::uint64_t index) {
  stream_.set_window(kInitialBulkWindowBytes, get_ring_bytes(/*is_large=*/true) * 2 / 3);
  skip_to_index(index);
}

bool LogSource::discard_if_disconnected(std::uint64_t index) {
  if (is_connected() && !channel_.get_link()->is_closed() && !channel_.is_link_outdated()) {
    return false;
  }
  channel_.drop_link();
  has_unread_input_ = false;
  stream_.clear_committed_index();
  skip_to_index(index);
  return true;
}

std::optional<LogSource::Failure> LogSource::get_failure() const {
  if (first_index_) {
    return Failure{first_index_,
                   fmt::format("replica-{} has trimmed index {}; its log starts at index {}",
                               get_value(replica_), stream_.get_next_index(), *first_index_),
                   poll_time_ - trim_report_time_};
  }
  const auto failure = channel_.get_connect_failure();
  if (!failure || !link::is_permanent(failure->reason)) return std::nullopt;
  return Failure{std::nullopt,
                 fmt::format("replica-{}: {}", get_value(replica_), describe_failure(*failure))};
}

MonotonicTime LogSource::get_next_deadline(MonotonicTime now) const {
  if (has_unread_input_) return now;
  return is_connected() ? restart_time_ : now + kConnectPollInterval;
}

// Returns whether more may be waiting.
bool LogSource::read_messages(link::Link& link, MonotonicTime now) {
  std::size_t byte_count = 0;
  for (std::size_t count = 0; count < kMaxReadsPerPoll && byte_count < kBytesPerPoll; ++count) {
    const std::optional<ByteSpan> record = link.receive(read_buffer_);
    if (!record) return false;
    const ByteSpan copy(messages_.data() + byte_count, record->size());
    copy_bytes(*record, messages_.data() + byte_count);
    byte_count += copy.size();
    if (!protocol::dispatch_message<protocol::SubscriberResponse>(
            copy, [&](const auto& message) { handle_message(message, now); })) {
      channel_.count_malformed_message();
    }
  }
  return true;
}

void LogSource::handle_message(const protocol::LogData& data, MonotonicTime now) {
  const LogStream::Result result = stream_.handle_data(data, entries_);
  if (result == LogStream::Result::kMalformed) channel_.count_malformed_message();
  if (result == LogStream::Result::kIgnored) return;
  if (result == LogStream::Result::kAccepted) {
    first_index_.reset();
    trimmed_index_ = 0;
    data_time_ = now;
    restart_time_ = now + kSilenceTimeout;
  } else {
    stream_.restart_stream();
    restart_time_ = subscription_time_ + kMinRestartInterval;
  }
}

// A liar's time in the future would outlast its replacement.
void LogSource::handle_message(const protocol::ProgressAnswer& answer, MonotonicTime now) {
  progress_ = answer;
  progress_->caught_up_time_ns =
      std::min<std::uint64_t>(answer.caught_up_time_ns, now.time_since_epoch().count());
}

void LogSource::handle_message(const protocol::LogError& error, MonotonicTime now) {
  if (error.stream_id != stream_.get_stream_id()) return;
  if (get_value(error.first_index) <= stream_.get_next_index()) {
    return channel_.count_malformed_message();
  }
  if (std::exchange(trimmed_index_, stream_.get_next_index()) != stream_.get_next_index()) {
    trim_report_time_ = now;
  }
  first_index_ = get_value(error.first_index);
  stream_.restart_stream();
  restart_time_ = now + kSilenceTimeout;
}

}  // namespace slotlog::client
