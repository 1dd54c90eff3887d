#pragma once

#include <array>
#include <string>
#include <utility>
#include <vector>

#include "client/batch_deferral.h"
#include "client/client_context.h"
#include "client/granted_credit.h"
#include "client/queue_progress.h"
#include "client/replica_channel.h"
#include "client/session_multiplexer.h"

namespace slotlog::client {

class LinkedSession;

// One link to each replica, and the sessions that those three links carry.
class LinkGroup final : private MultiplexerEnvironment {
 public:
  // The links authenticate with `credentials`. With LinkSharing::kNone, the group takes one
  // session.
  LinkGroup(ClientContext& context, const link::Credentials& credentials, LinkSharing sharing);
  LinkGroup(const LinkGroup&) = delete;
  LinkGroup& operator=(const LinkGroup&) = delete;

  // Whether a session with `credentials` can join. A group for one firm becomes one for many if it
  // has no link yet, which would have to be replaced.
  [[nodiscard]] bool admit_firm(const link::Credentials& credentials);
  // `session` must outlive the group's last use.
  void add_session(LinkedSession& session);
  // `session` must have ended. A group without sessions must be destroyed.
  void remove_session(LinkedSession& session);
  [[nodiscard]] bool has_sessions() const { return !sessions_.empty(); }
  // For the session with that LinkedSession::get_group_index(). maintain_group() visits it only
  // while it has orders, at its deadline, and after request_visit(), which must follow any other
  // event that may change its status or deadline.
  void request_visit(std::size_t index) { visits_[index].time = MonotonicTime::min(); }
  void set_has_orders(std::size_t index, bool has_orders) {
    visits_[index].has_orders = has_orders;
  }
  // Whether the group has a link, or a session that needs one.
  [[nodiscard]] bool is_active() const;

  // Accounts for an order about to be sent. Returns false if the outstanding orders, or their
  // acknowledgments, could overrun a ring.
  [[nodiscard]] bool reserve_capacity(std::size_t payload_size);
  [[nodiscard]] bool has_capacity(std::size_t payload_size) const;
  void release_capacity(std::size_t payload_size);

  [[nodiscard]] const GrantedCredit& get_granted_credit() const { return granted_credit_; }

  [[nodiscard]] QueueProgress& get_queue_progress() { return queue_progress_; }
  // Whether two links have output that they could not transmit. One may be a faulty replica's.
  [[nodiscard]] bool has_unsent_output() const;

  // The link to `replica` must be connected.
  void send_request(protocol::ReplicaId replica, ByteSpan request);
  // See SessionEnvironment::send_order().
  void send_order(Session& session, ReplicaSet recipients, ByteSpan order);
  [[nodiscard]] ByteSpan get_channel_binding(protocol::ReplicaId replica) const;
  [[nodiscard]] protocol::FirmId get_link_firm() const { return link_firm_; }
  void flush_links();
  // The same, unless ClientContext::may_defer_batches lets the batch wait for a later pass.
  void flush_due_output(MonotonicTime now);

  // Whether every pass should poll the group: it has outstanding orders or is attaching, opening or
  // closing a session. Other groups are read only by maintain_group().
  [[nodiscard]] bool is_busy() const { return outstanding_count_ > 0 || is_in_transition_; }
  // Whether all of its outstanding orders are in a deferred batch, so that it awaits no response.
  [[nodiscard]] bool is_only_deferring() const {
    return !is_in_transition_ && outstanding_count_ > 0 &&
           outstanding_count_ == multiplexer_.get_unsent_count();
  }
  void begin_transition() { is_in_transition_ = true; }
  // Whether the Client's list of polled groups holds this one. Returns the previous value.
  bool exchange_is_polled(bool is_polled) { return std::exchange(is_polled_, is_polled); }

  // Called on all polled groups in turn, this overlaps the cache misses of their rings.
  void prefetch_responses() const;
  // Handles a bounded number of responses. Returns a work count.
  std::size_t poll_links(MonotonicTime now);
  // The same, and replaces closed links and runs the sessions' timers. Call it every few
  // milliseconds.
  std::size_t maintain_group(MonotonicTime now);
  // Grants the reads of `maintenance_count` calls of maintain_group() that a pause has prevented.
  void add_read_credit(std::int64_t maintenance_count);
  // Like poll_links(). Returns whether a link had so many responses that more may be queued.
  bool read_backlog(MonotonicTime now);
  void restart_timers(MonotonicTime now);

  [[nodiscard]] const ReplicaChannel& get_channel(protocol::ReplicaId replica) const {
    return get_connection(replica).channel;
  }

 private:
  struct PendingAttach {
    const Session* session = nullptr;
    MonotonicTime expiry_time;
  };

  struct Connection {
    // Bounds the time spent on a replica that floods its ring. Requests and the passage of time add
    // credit, every read costs some, and a link without credit is not read.
    std::int64_t read_credit = 0;
    // sessions_[0, attached_count) know of the current link.
    std::size_t attached_count = 0;
    // Those of them whose first Attach may still be unanswered.
    std::vector<PendingAttach> attaching_sessions;
    ReplicaChannel channel;
    MonotonicTime next_adoption_time{};
  };

  struct Visit {
    MonotonicTime time = MonotonicTime::min();
    bool has_orders = false;
  };

  [[nodiscard]] Connection& get_connection(protocol::ReplicaId replica) {
    return connections_[get_value(replica)];
  }
  [[nodiscard]] const Connection& get_connection(protocol::ReplicaId replica) const {
    return connections_[get_value(replica)];
  }

  [[nodiscard]] bool is_shared() const { return sharing_ != LinkSharing::kNone; }
  void set_ring_limits();
  void redial_with(const link::Credentials& credentials);

  void flush_records();
  void send_record(ReplicaSet recipients, ByteSpan request, std::size_t order_count) override;
  void count_false_acknowledgment(protocol::ReplicaId replica) override;
  // Returns a work count. Heartbeats are not work, so that an idle client sleeps.
  std::size_t read_responses(protocol::ReplicaId replica, MonotonicTime now);
  void route_response(protocol::ReplicaId replica, const protocol::Liveness& liveness,
                      MonotonicTime now);
  template <class Response>
  void route_response(protocol::ReplicaId replica, const Response& response, MonotonicTime now);

  std::size_t maintain_connection(protocol::ReplicaId replica, MonotonicTime now);
  std::size_t attach_sessions(MonotonicTime now);
  [[nodiscard]] std::size_t count_links() const;
  void detect_rejection(MonotonicTime now);
  void replace_refused_dialer(ReplicaChannel& channel);
  void reject_sessions(const std::string& reason, bool is_only_key_refused);
  void drop_link(protocol::ReplicaId replica);
  void request_all_visits();
  void maintain_sessions(MonotonicTime now);

  ClientContext* context_;
  std::uint32_t outstanding_count_ = 0;
  std::uint32_t outstanding_ring_bytes_ = 0;
  std::uint32_t max_outstanding_count_ = 0;
  std::uint32_t max_outstanding_ring_bytes_ = 0;
  bool is_polled_ = false;
  bool is_in_transition_ = false;
  bool needs_flush_ = false;
  LinkSharing sharing_;
  protocol::FirmId link_firm_;
  GrantedCredit granted_credit_;
  QueueProgress queue_progress_;
  BatchDeferral deferral_;
  SessionMultiplexer multiplexer_;
  std::vector<LinkedSession*> sessions_;
  // Indexed like `sessions_`. A scan of thousands of sessions themselves would miss the cache.
  std::vector<Visit> visits_;
  std::array<Connection, protocol::kReplicaCount> connections_;
  std::int64_t max_read_credit_ = 0;
  // The latest report on each open link.
  protocol::PerReplica<protocol::LogIndex> durable_indexes_;
  MonotonicTime next_rejection_check_time_{};
  // The key that the links authenticate with, except at a replica that has no quota for it.
  crypto::PublicKey link_key_;
};

}  // namespace slotlog::client
