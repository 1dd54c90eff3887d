#pragma once

#include <memory>
#include <optional>
#include <string>

#include "config/cluster_config.h"
#include "link/handshake/connector.h"
#include "link/poller.h"
#include "protocol/ids.h"
#include "slotlog/types.h"

namespace slotlog::client {

void add_refusals(RefusedRecords& total, const RefusedRecords& addend);

// Which sessions a link carries. Only kManyFirms gives large rings, also to a subscriber.
enum class LinkSharing : std::uint8_t { kNone, kOneFirm, kManyFirms };

// The successive links to one replica, with refusal counts that outlive each of them.
class ReplicaChannel {
 public:
  // Starts to dial. `poller` must outlive the channel.
  ReplicaChannel(const config::ClusterConfig& config, const link::Credentials& credentials,
                 protocol::ReplicaId replica, LinkSharing sharing, link::Poller& poller);
  // The same for another listener that proves a replica's key, such as its engine.
  ReplicaChannel(const link::Credentials& credentials, const link::ConnectorOptions& options,
                 link::Poller& poller)
      : poller_(&poller), options_(options) {
    dial_with(credentials);
  }

  // Null while disconnected.
  [[nodiscard]] link::Link* get_link() const { return link_.get(); }
  // Whether the link's key or generation is no longer that of cluster.toml. Drop such a link
  // without reading it. Requires a link.
  [[nodiscard]] bool is_link_outdated() const { return connector_->is_link_outdated(); }
  // Returns true if the channel was disconnected and now has a link.
  bool adopt_link();
  // Destroys the link, after which the channel dials again.
  void drop_link();
  // Dials with other credentials from now on. Requires that the channel is disconnected.
  void dial_with(const link::Credentials& credentials);
  // Of the latest dial_with().
  [[nodiscard]] std::uint32_t get_dialer_id() const { return dialer_id_; }
  [[nodiscard]] const crypto::PublicKey& get_dialer_key() const { return dialer_key_; }
  // Whether the acceptor has no quota for the dialer, and it is time to try another firm's key.
  [[nodiscard]] bool needs_other_quota() const;
  // Takes effect with the next dial_with().
  void request_large_rings() { options_.carries_many_sessions = true; }
  // Destroys the link and stops dialing.
  void close_channel();

  // Counts a record that passed the ring's checks but is not a valid message.
  void count_malformed_message() { ++earlier_refusals_.malformed; }
  [[nodiscard]] RefusedRecords get_refused_records() const;
  // Why the latest attempt failed, if the channel is disconnected. Takes a lock.
  [[nodiscard]] std::optional<link::ConnectFailure> get_connect_failure() const;

 private:
  [[nodiscard]] bool is_over_quota() const;

  std::unique_ptr<link::Link> link_;
  std::optional<link::Connector> connector_;
  link::Poller* poller_;
  RefusedRecords earlier_refusals_;
  link::ConnectorOptions options_;
  std::uint32_t dialer_id_ = 0;
  crypto::PublicKey dialer_key_{};
  MonotonicTime next_dialer_time_{};
};

// The failure's message, with the awaited_input if the user must act.
[[nodiscard]] std::string describe_failure(const link::ConnectFailure& failure);

}  // namespace slotlog::client
