#include "slotlog/subscriber.h"

#include <fmt/format.h>

#include <algorithm>

#include "client/quorum_follower.h"
#include "client/resumption.h"
#include "client/subscription.h"
#include "config/config_file.h"
#include "config/link_setup.h"

namespace slotlog {
namespace {

using client::LogFollower;
using client::LogSource;
using client::reads_quorum;
using Clock = std::chrono::steady_clock;

config::ClusterConfig load_config(const SubscriberOptions& options, link::Role role) {
  config::ClusterConfig config = config::load_cluster_config(options.cluster_directory);
  if (reads_quorum(options)) return client::choose_quorum_transport(config);
  // An engine shares its replica's directory, and so its host.
  if (role == link::Role::kEngine) {
    config.settings.subscriber_transport = config::Transport::kSharedMemory;
  }
  return config;
}

std::unique_ptr<LogFollower> create_follower(const config::ClusterConfig& config,
                                             const SubscriberOptions& options,
                                             const link::PeerIdentity& identity,
                                             link::Poller& poller) {
  if (options.from_index == 0) throw InputError("from_index is 0, but the log starts at index 1");
  if (options.from_index < client::kUnreachedPosition) {
    client::check_resumption(config, options.from_generation, options.from_index - 1,
                             fmt::format("index {}", options.from_index));
  }
  const std::uint32_t trusted_replica = options.replica.value_or(0);
  config::check_identity(config, {link::Role::kReplica, trusted_replica});
  const link::Credentials credentials = config::load_credentials(config, identity);
  const auto create_source = [&](protocol::ReplicaId replica) {
    return LogSource(config, credentials, replica, options.from_index, poller,
                     {.is_durable = options.is_durable, .demands_syncs = options.is_durable});
  };
  if (!reads_quorum(options)) {
    return std::make_unique<client::TrustingFollower>(
        create_source(static_cast<protocol::ReplicaId>(trusted_replica)));
  }
  std::vector<LogSource> sources;
  std::ranges::transform(protocol::kReplicaIds, std::back_inserter(sources), create_source);
  return std::make_unique<client::QuorumFollower>(std::move(sources), options.from_index);
}

}  // namespace

namespace client {

Subscription::Subscription(const SubscriberOptions& options, const link::PeerIdentity& identity)
    : Subscription(load_config(options, identity.role), options, identity) {}

Subscription::Subscription(const config::ClusterConfig& config, const SubscriberOptions& options,
                           const link::PeerIdentity& identity)
    : cluster_generation_(config.generation),
      is_engine_(identity.role == link::Role::kEngine),
      polling_loop_(poller_, {.mode = config.settings.idle_mode}),
      follower_(create_follower(config, options, identity, poller_)) {}

std::span<const Entry> Subscription::poll_entries(MonotonicTime now) {
  poller_.poll_network();
  return follower_->poll_entries(now);
}

std::span<const Entry> Subscription::wait_for_entries(Duration timeout, const IdleTask& idle_task) {
  const std::optional<std::uint64_t> committed_index = follower_->get_committed_index();
  const LogStream& first_stream = follower_->get_sources().front().get_stream();
  const auto durable_index = first_stream.get_durable_index();
  std::span<const Entry> entries;
  const auto run_pass = [&]() -> link::PassResult {
    const MonotonicTime now = Clock::now();
    entries = poll_entries(now);
    if (!entries.empty() || follower_->get_committed_index() != committed_index ||
        (is_engine_ && first_stream.get_durable_index() != durable_index)) {
      return {.time = now, .has_event = true};
    }
    const MonotonicTime timer = follower_->get_next_deadline(now);
    return {now, (idle_task ? idle_task() : 0) + (timer <= now ? 1U : 0U), timer};
  };
  polling_loop_.run_passes(run_pass, timeout);
  return entries;
}

}  // namespace client

class Subscriber::Implementation : public client::Subscription {
 public:
  explicit Implementation(const SubscriberOptions& options)
      : Subscription(options, {link::Role::kSubscriber, options.subscriber_id}) {}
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
  return implementation_->get_follower().get_next_index();
}

std::optional<std::uint64_t> Subscriber::get_committed_index() const {
  return implementation_->get_follower().get_committed_index();
}

bool Subscriber::is_connected() const { return implementation_->get_follower().is_connected(); }

std::string Subscriber::get_connect_error() const {
  std::string text;
  for (const LogSource& source : implementation_->get_follower().get_sources()) {
    const auto failure = source.get_channel().get_connect_failure();
    if (failure) text += (text.empty() ? "" : "; ") + client::describe_failure(*failure);
  }
  return text;
}

std::uint64_t Subscriber::get_cluster_generation() const {
  return implementation_->get_cluster_generation();
}

RefusedRecords Subscriber::get_refused_records() const {
  RefusedRecords total;
  for (const LogSource& source : implementation_->get_follower().get_sources()) {
    client::add_refusals(total, source.get_channel().get_refused_records());
  }
  return total;
}

std::array<std::uint64_t, 3> Subscriber::get_false_entry_counts() const {
  return implementation_->get_follower().get_false_entry_counts();
}

}  // namespace slotlog
