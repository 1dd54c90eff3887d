#pragma once

#include <list>

#include "config/live_config.h"
#include "link/handshake/connector.h"
#include "link/poller.h"

namespace slotlog::config {

// The index of a link that carries protocol::MembershipMessage.
inline constexpr std::uint8_t kMembershipLinkIndex = UINT8_MAX - 8;
// A party has one query outstanding, and an answer has one change.
inline constexpr link::RingSizes kMembershipRings{std::size_t{4} << 10, std::size_t{16} << 10};

// Links on which one party asks the nodes for the changes that it lacks. It dials the replicas, and
// as a Role::kHost also the memory nodes. While a replica is unreachable it also tries each spare
// in each replica's seat, because all replicas that it knows may have been replaced.
class MembershipSources {
 public:
  // `answer` is from the holder of `key`, and echoes the query that was sent at `query_time`.
  using AnswerHandler =
      std::function<void(const crypto::PublicKey& key, const protocol::MembershipAnswer& answer,
                         MonotonicTime query_time)>;

  // `poller` must outlive this object.
  MembershipSources(link::Credentials credentials, link::Poller& poller,
                    const crypto::Digest& settings_digest = {})
      : credentials_(std::move(credentials)), poller_(&poller), settings_digest_(settings_digest) {}

  // Dials the nodes of `config`, and keeps the links that it has to them.
  void update_sources(const ClusterConfig& config);
  // Sends a query on each link whose last one was answered before `repeat_time`, or asked for an
  // earlier change. Returns the next change of `config` as soon as an answer has it.
  std::optional<protocol::CertifiedChange> poll_sources(const ClusterConfig& config,
                                                        MonotonicTime repeat_time,
                                                        const AnswerHandler& handle_answer = {});
  // Whether each source has failed, or has answered since the last change.
  [[nodiscard]] bool is_complete(const ClusterConfig& config) const;
  // Whether a node has refused the dialer's key, and none has answered.
  [[nodiscard]] bool is_key_refused() const;

 private:
  struct Source {
    link::PeerIdentity node;
    crypto::PublicKey key;
    link::Endpoint endpoint;
    // A spare that may hold the seat of `node` by now.
    bool is_spare = false;
    std::optional<link::Connector> connector;
    std::unique_ptr<link::Link> link;
    protocol::MembershipQuery query;
    MonotonicTime query_time = MonotonicTime::min();
    bool is_answered = true;
    bool has_failed = false;
  };

  void dial_source(Source& source);
  [[nodiscard]] bool has_failed_replica() const;

  link::Credentials credentials_;
  link::Poller* poller_;
  crypto::Digest settings_digest_;
  std::list<Source> sources_;
  ring::ReadBuffer read_buffer_{kMembershipRings.to_dialer_bytes};
  ByteVector send_buffer_;
};

}  // namespace slotlog::config
