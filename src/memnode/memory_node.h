#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>

#include "base/rate_limiter.h"
#include "base/time.h"
#include "memnode/environment.h"
#include "memnode/rejoin.h"
#include "memnode/vote_window.h"

namespace slotlog::memnode {

// One pass answers at most this many register requests of one replica.
inline constexpr std::size_t kMaxPendingAnswers = 8;

// A claim permits one raise, which costs up to six signature verifications. So each replica gets a
// burst of kRaiseBurst claims, and then one per kRaiseInterval. The others are refused.
inline constexpr int kRaiseBurst = 4;
inline constexpr Duration kRaiseInterval = std::chrono::milliseconds(100);

struct ReplicaCounters {
  std::uint64_t votes = 0;
  std::uint64_t register_requests = 0;
  // Requests with a superseded epoch, and claims above the rate limit.
  std::uint64_t refused_requests = 0;
  std::uint64_t malformed_messages = 0;
};

// The trusted memory, with no I/O, thread or clock. One pass of its driver is any number of
// handle_*() calls and then finish_pass(), which saves the state before it answers from it.
class MemoryNode {
 public:
  // Without `stored_state` the node is blank, and answers nothing until it has rejoined.
  // `start_nonce` is fresh and random. The references must outlive this object.
  MemoryNode(protocol::MemnodeId id, const protocol::StartNonce& start_nonce,
             const std::optional<NodeState>& stored_state,
             const protocol::Authenticator& authenticator, Environment& environment);

  // For a node with a stored state: asks both other nodes whether that state is outdated, as on a
  // volume that was not mounted while the node rejoined. If so, the node becomes blank and rejoins.
  // It answers meanwhile, because replicas discard the answers from an outdated state.
  void start_epoch_check();
  // Whether this node, blank or checking its epoch, still needs a link to `node`.
  [[nodiscard]] bool is_waiting_for(protocol::MemnodeId node) const;
  // Whether this node may send requests to the other nodes.
  [[nodiscard]] bool needs_node_links() const;

  // False if a message from `source` could be dropped, and should wait for the next pass.
  [[nodiscard]] bool can_accept_message(protocol::ReplicaId source) const;
  // `message` holds arbitrary bytes.
  void handle_replica_message(protocol::ReplicaId source, ByteSpan message, MonotonicTime now);
  // `key` authenticated the link of the following messages. A replica with a new key supersedes
  // its predecessor, whichever process started later.
  void set_link_key(protocol::ReplicaId replica, const crypto::PublicKey& key) {
    replicas_[replica].link_key = key;
  }
  // From now on, the driver passes no message of a key that this many changes have retired, and the
  // authenticator has their keys.
  void raise_change_count(std::uint64_t count) {
    if (!is_ready_ || count <= state_.change_count) return;
    state_.change_count = count;
    has_unsaved_state_ = true;
  }
  void handle_node_message(protocol::MemnodeId source, ByteSpan message);
  void finish_pass(MonotonicTime now);

  // Without input, the next pass is due at this time.
  [[nodiscard]] MonotonicTime get_next_deadline() const;
  [[nodiscard]] bool is_ready() const { return is_ready_; }
  // Genesis or outdated while the node is blank.
  [[nodiscard]] const NodeState& get_state() const { return state_; }
  [[nodiscard]] const ReplicaCounters& get_counters(protocol::ReplicaId replica) const {
    return replicas_[replica].counters;
  }

 private:
  struct PendingAnswer {
    protocol::RequestId id;
    bool has_younger_owner = false;
  };

  struct ReplicaContext {
    VoteWindow votes;
    protocol::RequestId latest_vote_id;
    bool needs_match_answer = false;
    boost::container::static_vector<PendingAnswer, kMaxPendingAnswers> pending_answers;
    // The highest counter of this replica that another node has shown.
    protocol::Epoch other_nodes_counter{};
    crypto::PublicKey link_key{};
    // The sender of the stored claim, which becomes the owner when it raises its epoch.
    RegisterOwner claimant;
    RateLimiter raise_limiter;
    ReplicaCounters counters;
  };

  void handle_request(protocol::ReplicaId source, const protocol::MatchVote& vote,
                      MonotonicTime now);
  void handle_request(protocol::ReplicaId source, const protocol::RegisterRead& read,
                      MonotonicTime now);
  void handle_request(protocol::ReplicaId source, const protocol::RegisterWrite& write,
                      MonotonicTime now);
  void handle_request(protocol::ReplicaId source, const protocol::RegisterClaim& claim,
                      MonotonicTime now);
  void store_claim(protocol::ReplicaId source, const protocol::Claim& claim,
                   std::int64_t start_time_ns, MonotonicTime now);
  void query_other_nodes();
  void handle_join_message(protocol::MemnodeId source, const JoinRequest& request);
  void handle_join_message(protocol::MemnodeId source, const JoinAnswer& answer);
  void send_answers(protocol::ReplicaId replica);
  void send_join_answer(protocol::MemnodeId node);

  protocol::MemnodeId id_;
  protocol::StartNonce start_nonce_;
  const protocol::Authenticator* authenticator_;
  Environment* environment_;
  NodeState state_;
  bool has_unsaved_state_ = false;
  bool is_ready_;
  bool has_queried_nodes_ = false;
  // While `is_ready_`, only its first round runs, which reads this node's epoch.
  std::optional<Rejoin> rejoin_;
  protocol::PerReplica<ReplicaContext> replicas_;
  protocol::PerMemnode<std::optional<protocol::RequestId>> pending_joins_;
  ByteVector encode_buffer_;
};

}  // namespace slotlog::memnode
