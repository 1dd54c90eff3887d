#include "client/replica_channel.h"

#include "config/link_setup.h"
#include "ring/refusal_counters.h"

namespace slotlog::client {

void add_refusals(RefusedRecords& total, const RefusedRecords& addend) {
  total.torn += addend.torn;
  total.stale += addend.stale;
  total.overrun += addend.overrun;
  total.malformed += addend.malformed;
}

ReplicaChannel::ReplicaChannel(const config::ClusterConfig& config,
                               const link::Credentials& credentials, protocol::ReplicaId replica,
                               LinkSharing sharing, link::Poller& poller)
    : poller_(&poller) {
  const link::PeerIdentity peer{link::Role::kReplica, get_value(replica)};
  options_ = {.endpoint = config::get_connect_endpoint(config, credentials.identity.role, peer),
              .peer = peer,
              .carries_many_sessions = sharing == LinkSharing::kManyFirms,
              .network = config::make_network_options(config.settings)};
  options_.network.packet_io = config::get_packet_io(config, credentials.identity.role, peer);
  dial_with(credentials);
}

// A change of the dialer continues the back-off from a quota, and replaces its next attempt.
void ReplicaChannel::dial_with(const link::Credentials& credentials) {
  link::ConnectorOptions options = options_;
  options.watches_credentials = true;
  if (is_over_quota()) {
    options.min_retry_delay = link::kMaxQuotaRetryDelay;
    next_dialer_time_ = MonotonicTime::clock::now() + link::kMaxQuotaRetryDelay * 9 / 10;
  }
  dialer_id_ = credentials.identity.id;
  dialer_key_ = credentials.secret_key.get_public_key();
  connector_.emplace(credentials, options);
}

bool ReplicaChannel::is_over_quota() const {
  const auto failure = get_connect_failure();
  return failure && failure->reason == link::FailureReason::kOutOfResources;
}

bool ReplicaChannel::needs_other_quota() const {
  return is_over_quota() && MonotonicTime::clock::now() >= next_dialer_time_;
}

bool ReplicaChannel::adopt_link() {
  if (link_ || !connector_) return false;
  link_ = connector_->take_link();
  if (link_) poller_->add_link(*link_);
  return link_ != nullptr;
}

void ReplicaChannel::drop_link() {
  earlier_refusals_ = get_refused_records();
  link_.reset();
}

void ReplicaChannel::close_channel() {
  connector_.reset();
  drop_link();
}

RefusedRecords ReplicaChannel::get_refused_records() const {
  RefusedRecords total = earlier_refusals_;
  if (link_) {
    const ring::RefusalCounts counts = link_->get_refusal_counters().get_counts();
    add_refusals(total, {counts.torn, counts.stale, counts.overrun, counts.malformed});
  }
  return total;
}

std::optional<link::ConnectFailure> ReplicaChannel::get_connect_failure() const {
  if (link_ || !connector_) return std::nullopt;
  return connector_->get_last_failure();
}

std::string describe_failure(const link::ConnectFailure& failure) {
  if (failure.reason != link::FailureReason::kOtherGeneration) return failure.message;
  return failure.message +
         "; an operator ran `slotlog recover`, so acknowledged entries may have been lost: "
         "restart with the current cluster.toml";
}

}  // namespace slotlog::client
