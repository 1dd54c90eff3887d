#include "slotlog/subscriber.h"

#include <fmt/format.h>

#include <algorithm>

#include "client/deadline.h"
#include "client/log_stream.h"
#include "client/replica_channel.h"
#include "config/config_file.h"
#include "config/link_setup.h"
#include "link/idle_strategy.h"
#include "protocol/codec.h"
#include "protocol/order.h"

namespace slotlog {
namespace {

using client::LogStream;
using Clock = std::chrono::steady_clock;

// A replica sends heartbeats on an idle stream, so silence means that a request was lost.
constexpr Duration kSilenceTimeout = std::chrono::seconds(1);
// Bounds the rate of subscriptions to a replica that keeps sending invalid data.
constexpr Duration kMinRestartInterval = std::chrono::milliseconds(10);
constexpr Duration kConnectPollInterval = std::chrono::milliseconds(2);
constexpr std::size_t kMaxReadsPerPoll = 64;
constexpr std::size_t kBytesPerPoll = 64 * 1024;
constexpr std::size_t kMaxReasonLength = 512;

// With small batches, tags and headers make the ring bytes up to 2.5 times the record bytes. The
// rest of the ring takes the heartbeats that arrive while the subscriber does not poll.
std::uint64_t get_window_bytes() {
  return link::choose_default_ring_sizes({link::Role::kReplica, link::Role::kSubscriber})
             .to_dialer_bytes /
         3;
}

config::ClusterConfig load_checked_config(const SubscriberOptions& options) {
  if (options.from_index == 0) throw InputError("from_index is 0, but the log starts at index 1");
  config::ClusterConfig config = config::load_cluster_config(options.cluster_directory);
  config::check_identity(config, {link::Role::kReplica, options.replica});
  return config;
}

std::string to_printable_text(ByteSpan bytes) {
  std::string text;
  for (const std::byte value : bytes.first(std::min(bytes.size(), kMaxReasonLength))) {
    const auto character = static_cast<char>(value);
    text += character >= ' ' && character <= '~' ? character : '?';
  }
  return text;
}

}  // namespace

class Subscriber::Implementation {
 public:
  explicit Implementation(const SubscriberOptions& options)
      : replica_id_(options.replica),
        config_(load_checked_config(options)),
        idle_strategy_(poller_, {.mode = config_.settings.idle_mode}),
        channel_(
            config_,
            config::load_credentials(config_, {link::Role::kSubscriber, options.subscriber_id}),
            static_cast<protocol::ReplicaId>(options.replica), false, poller_),
        stream_(options.from_index, get_window_bytes()) {
    entries_.resize(messages_.size() / protocol::kOrderHeaderSize);
  }

  std::span<const Entry> poll_entries(MonotonicTime now) {
    entries_.clear();
    poller_.poll_network();
    if (channel_.adopt_link()) restart_time_ = now;
    link::Link* link = channel_.get_link();
    if (link == nullptr) {
      check_rejection();
      return {};
    }
    const bool is_closed = link->is_closed();
    has_unread_input_ = error_.empty() && read_messages(*link, now);
    if (entries_.empty() && !error_.empty()) throw SubscriptionError(error_);
    if (is_closed && !has_unread_input_) {
      channel_.drop_link();
    } else if (now >= restart_time_) {
      send_request(*link, stream_.restart_stream());
      subscription_time_ = now;
      restart_time_ = now + kSilenceTimeout;
    } else if (const auto credit = stream_.take_credit()) {
      send_request(*link, *credit);
    }
    return entries_;
  }

  std::span<const Entry> wait_for_entries(Duration timeout) {
    const std::optional<std::uint64_t> committed_index = stream_.get_committed_index();
    MonotonicTime now = Clock::now();
    const MonotonicTime deadline = client::compute_deadline(now, timeout);
    for (;; now = Clock::now()) {
      if (!poll_entries(now).empty() || stream_.get_committed_index() != committed_index) {
        idle_strategy_.finish_pass(1);
        return entries_;
      }
      const MonotonicTime timer = channel_.get_link() ? restart_time_ : now + kConnectPollInterval;
      idle_strategy_.finish_pass(has_unread_input_, std::min(deadline, timer));
      if (now >= deadline) return {};
    }
  }

  [[nodiscard]] const LogStream& get_stream() const { return stream_; }
  [[nodiscard]] const client::ReplicaChannel& get_channel() const { return channel_; }
  [[nodiscard]] std::uint64_t get_cluster_generation() const { return config_.generation; }

 private:
  // Returns whether more may be waiting.
  bool read_messages(link::Link& link, MonotonicTime now) {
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

  void handle_message(const protocol::LogData& data, MonotonicTime now) {
    const LogStream::Result result = stream_.handle_data(data, entries_);
    if (result == LogStream::Result::kMalformed) channel_.count_malformed_message();
    if (result == LogStream::Result::kIgnored) return;
    restart_time_ = result == LogStream::Result::kAccepted
                        ? now + kSilenceTimeout
                        : subscription_time_ + kMinRestartInterval;
  }

  void handle_message(const protocol::LogError& error, MonotonicTime /*now*/) {
    if (error.stream_id != stream_.get_stream_id()) return;
    error_ = fmt::format("replica-{} cannot serve index {}: {}", replica_id_,
                         stream_.get_next_index(), to_printable_text(error.reason));
  }

  void check_rejection() const {
    if (!error_.empty()) throw SubscriptionError(error_);
    const auto failure = channel_.get_connect_failure();
    if (failure && link::is_permanent(failure->reason)) {
      throw SubscriptionError(
          fmt::format("replica-{}: {}", replica_id_, client::describe_failure(*failure)));
    }
  }

  template <class Request>
  void send_request(link::Link& link, const Request& request) {
    link.send(protocol::encode_message<protocol::SubscriberRequest>(request, send_buffer_));
    link.flush();
  }

  std::uint32_t replica_id_;
  config::ClusterConfig config_;
  link::Poller poller_;
  link::IdleStrategy idle_strategy_;
  client::ReplicaChannel channel_;
  LogStream stream_;
  MonotonicTime subscription_time_{};
  // When to subscribe again, unless valid data arrives first.
  MonotonicTime restart_time_{};
  bool has_unread_input_ = false;
  std::string error_;
  ring::ReadBuffer read_buffer_{link::kMaxRecordBytes};
  // The messages of one poll, which entries_ points into.
  ByteVector messages_ = ByteVector(kBytesPerPoll + link::kMaxRecordBytes);
  ByteVector send_buffer_;
  std::vector<Entry> entries_;
};

Subscriber::Subscriber(const SubscriberOptions& options)
    : implementation_(std::make_unique<Implementation>(options)) {}
Subscriber::Subscriber(Subscriber&&) noexcept = default;
Subscriber& Subscriber::operator=(Subscriber&&) noexcept = default;
Subscriber::~Subscriber() = default;

std::span<const Entry> Subscriber::poll() { return implementation_->poll_entries(Clock::now()); }

std::span<const Entry> Subscriber::wait(std::chrono::nanoseconds timeout) {
  return implementation_->wait_for_entries(timeout);
}

std::uint64_t Subscriber::get_next_index() const {
  return implementation_->get_stream().get_next_index();
}

std::optional<std::uint64_t> Subscriber::get_committed_index() const {
  return implementation_->get_stream().get_committed_index();
}

bool Subscriber::is_connected() const {
  return implementation_->get_channel().get_link() != nullptr;
}

std::string Subscriber::get_connect_error() const {
  const auto failure = implementation_->get_channel().get_connect_failure();
  return failure ? client::describe_failure(*failure) : "";
}

std::uint64_t Subscriber::get_cluster_generation() const {
  return implementation_->get_cluster_generation();
}

RefusedRecords Subscriber::get_refused_records() const {
  return implementation_->get_channel().get_refused_records();
}

}  // namespace slotlog
