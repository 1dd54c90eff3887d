#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "client/order_pacer.h"
#include "client/order_window.h"
#include "client/resend_policy.h"
#include "client/session_reports.h"
#include "link/send_progress.h"
#include "protocol/authenticator.h"
#include "protocol/client_messages.h"
#include "slotlog/client.h"

namespace slotlog::client {

// The resolution of one accepted order.
struct OrderResult {
  std::uint64_t sequence = 0;
  // 0 if the session ended before the order was resolved.
  protocol::LogIndex index{};
  std::uint64_t user_data = 0;
  std::size_t payload_size = 0;
};

// An order, and the index that an acknowledgment of its batch gives it.
struct OrderPosition {
  protocol::SessionId session{};
  std::uint64_t sequence = 0;
  protocol::LogIndex index{};
};

// The outputs of a Session. No method may call back into it.
class SessionEnvironment {
 public:
  virtual ~SessionEnvironment() = default;

  // `request` is an encoded ClientRequest. It may be lost.
  virtual void send_request(protocol::ReplicaId replica, ByteSpan request) = 0;
  // The first transmission of the latest order, encoded as in an OrderBatch, to each replica that
  // is marked in `recipients`. No later request may overtake it.
  virtual void send_order(ReplicaSet recipients, ByteSpan order) = 0;
  // Of the link to `replica`, which is connected.
  [[nodiscard]] virtual link::SendProgress get_send_progress(
      protocol::ReplicaId /*replica*/) const {
    return {};
  }
  // See QueueProgress, which the sessions of one link share.
  virtual void report_commit(MonotonicTime /*now*/, MonotonicTime /*send_time*/) {}
  virtual void report_resend(MonotonicTime /*now*/) {}
  [[nodiscard]] virtual bool is_order_queued(MonotonicTime /*send_time*/,
                                             MonotonicTime /*now*/) const {
    return false;
  }
  // Sends an Attach for the session's slot, signed if the link requires it.
  virtual void send_attach(protocol::ReplicaId replica) = 0;
  // Sends an Attach with `is_probe`, if the link requires the signature.
  virtual void send_key_proof(protocol::ReplicaId /*replica*/) {}
  // The session is about to end without having opened, because another client has its slot.
  virtual void report_slot_in_use() {}
  // The status, the count of notices or the deadline may have changed through a response.
  virtual void report_status() {}
  // Called once per accepted order, in sequence order.
  virtual void report_result(const OrderResult& result) = 0;
  virtual void count_false_acknowledgment(protocol::ReplicaId replica) = 0;
};

using SessionNonce = std::array<std::byte, protocol::kSessionNonceSize>;

// For callers outside the simulator.
inline SessionNonce generate_nonce() {
  SessionNonce nonce;
  crypto::fill_random(nonce);
  return nonce;
}

struct SessionParameters {
  protocol::SessionSlot slot{};
  // Random, and different for each Session that ever uses the slot.
  SessionNonce nonce{};
  bool fetches_history = false;
  // How often the open session queries the replicas, which shows that it is alive; 0 for never.
  Duration heartbeat_interval{};
  // Shared by the sessions of one thread. If null, the session has its own.
  std::shared_ptr<OrderPool> order_pool{};
  // See SessionOptions::trading_day.
  std::uint32_t trading_day = 0;
};

// The client's side of one session, with no I/O, threads or clock. It acts only on what two
// replicas report, and accepts an order that two have committed or all three prepared in one view.
//
// It learns the slot's generation, opens the next one, and accepts orders once that open has
// committed with its own nonce. If another open wins, it tries the generation after that. Once
// open, it opens again only after request_abort(): a higher generation ends it.
class Session {
 public:
  // The references must outlive the session. `authenticator` holds the firm's key.
  Session(const SessionParameters& parameters, const protocol::Authenticator& authenticator,
          ResendPolicy& policy, SessionEnvironment& environment);

  // Call for each new link to `replica`, the first included. Attaches and resends.
  void handle_connect(protocol::ReplicaId replica, MonotonicTime now);
  void handle_disconnect(protocol::ReplicaId replica);
  // Whether `replica` has yet to answer the session's Attach.
  [[nodiscard]] bool is_attaching(protocol::ReplicaId replica) const;

  // These two return whether the acknowledgment matches a pending entry.
  bool handle_response(protocol::ReplicaId replica,
                       const protocol::PreparedAcknowledgment& acknowledgment, MonotonicTime now);
  bool handle_response(protocol::ReplicaId replica, const protocol::Acknowledgment& acknowledgment,
                       MonotonicTime now);
  void handle_response(protocol::ReplicaId replica, const protocol::AttachResult& result,
                       MonotonicTime now);
  void handle_response(protocol::ReplicaId replica, const protocol::SessionState& state,
                       MonotonicTime now);
  // The same as a CommittedThrough from each replica.
  void handle_committed_through(const CommitReports& reports, MonotonicTime now);
  // One replica has acknowledged the batch with `order`: as committed, or else with `prepared`.
  // Returns whether the order is outstanding.
  bool acknowledge_order(protocol::ReplicaId replica, const OrderPosition& order,
                         const std::optional<protocol::CommittedThrough>& prepared,
                         MonotonicTime now);
  // The acknowledgments of the replicas in `has_answered` suffice for the batch with `order`.
  void accept_order(const OrderPosition& order, ReplicaSet has_answered, MonotonicTime now);

  // Call after handling the available responses. Does nothing before get_deadline().
  void handle_timers(MonotonicTime now);
  // Cancels the backoff. Call when the cluster becomes available.
  void restart_timers(MonotonicTime now);
  // MonotonicTime::min() while new orders await start_new_orders() or handle_timers().
  [[nodiscard]] MonotonicTime get_deadline() const {
    return has_new_orders() ? MonotonicTime::min()
                            : std::min({resend_deadline_, probe_deadline_, heartbeat_deadline_,
                                        pacer_.get_deadline()});
  }

  // What submit_order() would return. Never kUnavailable.
  [[nodiscard]] SubmitStatus check_order(std::size_t payload_size) const;
  SubmitStatus submit_order(ByteSpan payload, std::uint64_t user_data);
  // Starts the timers of the orders submitted since the last call, so that submit_order() reads no
  // clock.
  void start_new_orders(MonotonicTime now) {
    if (has_new_orders()) start_timers(now);
  }
  [[nodiscard]] bool has_new_orders() const { return started_count_ < window_.get_size(); }

  // Call before handle_connect(). See SessionOptions::may_supersede. The session first waits for
  // `slot_timeout`, in which the replicas may notice that the slot's client has ended.
  void forbid_superseding(Duration slot_timeout = {}) {
    may_supersede_ = false;
    slot_timeout_ = slot_timeout;
  }
  // Each attempt to open calls `condition` once it has chosen its generation, and ends the session
  // as kClosed if that returns false. A session that opens after that is therefore never
  // superseded, wherever this process pauses. It is not called after request_close().
  void set_open_condition(std::function<bool()> condition) {
    open_condition_ = std::move(condition);
  }
  void request_close();
  // Call before request_close(). A resend timeout during a halt then supersedes the session.
  void request_abort();
  // Ends the session as kRejected.
  void reject_session();
  // Ends the session as kSuperseded, for a caller that opens its number again.
  void supersede_session() { end_session(Phase::kSuperseded); }

  [[nodiscard]] SessionStatus get_status() const;
  [[nodiscard]] bool has_ended() const { return phase_ >= Phase::kClosed; }
  // Whether a response would let the session make progress.
  [[nodiscard]] bool is_awaiting_response() const {
    return phase_ < Phase::kOpen || !window_.is_empty();
  }
  // Whether a replica has acknowledged the oldest entry, which is not accepted yet.
  [[nodiscard]] bool has_partial_acknowledgment() const {
    return !window_.is_empty() && !window_.get_pending(0).acknowledgments.is_empty();
  }
  // Whether a CommitBroadcaster lists the session. Returns the previous value.
  bool exchange_is_listed(bool is_listed) { return std::exchange(is_listed_, is_listed); }
  // Whether the session was rejected for its lane.
  [[nodiscard]] bool has_wrong_lane() const { return has_wrong_lane_; }
  // The generation is 0 until the open has committed.
  [[nodiscard]] protocol::SessionId get_id() const {
    return protocol::make_session_id(parameters_.slot, opened_generation_);
  }
  // Of the latest entry. Requires one that is outstanding.
  [[nodiscard]] OrderPosition get_last_position() const {
    return {window_.get_session(), window_.get_first_sequence() + window_.get_size() - 1};
  }
  [[nodiscard]] std::size_t get_outstanding_count() const { return outstanding_count_; }
  [[nodiscard]] std::size_t get_used_credit() const {
    return protocol::get_credit_bytes(outstanding_count_, window_.get_payload_bytes());
  }
  [[nodiscard]] const SessionReports& get_reports() const { return reports_; }
  [[nodiscard]] std::uint32_t get_named_day() const { return parameters_.trading_day; }
  [[nodiscard]] bool has_day_closed() const {
    return get_named_day() != 0 && reports_.get_day_number() > get_named_day();
  }
  // Rises with each disconnect entry, halt and resume, and whenever a rate limit stops causing back
  // pressure.
  [[nodiscard]] std::uint32_t get_notice_count() const { return notice_count_; }
  [[nodiscard]] bool is_rate_limited() const { return !pacer_.has_allowance(); }
  [[nodiscard]] bool fetches_history() const { return parameters_.fetches_history; }
  // Whether two replicas have sent the same get_history().
  [[nodiscard]] bool has_history() const { return history_generation_ != 0; }
  // The history has only orders of lower generations. request_abort() does not raise it.
  [[nodiscard]] std::uint64_t get_history_generation() const { return history_generation_; }
  [[nodiscard]] std::span<const CommittedOrder> get_history() const { return history_; }

 private:
  enum class Phase : std::uint8_t {
    kQuerying,
    kOpening,
    kFetchingHistory,
    kOpen,
    kClosing,  // The close entry is in the window.
    kClosed,
    kSuperseded,
    kRejected,
    kDayClosed,
  };
  enum class Binding : std::uint8_t { kDisconnected, kRequested, kAttached, kLost, kRejected };

  [[nodiscard]] std::size_t count_bindings(Binding binding) const;

  // session_orders.cpp
  // An open or a close.
  void send_entry(protocol::EntryType type, ByteSpan payload);
  void start_timers(MonotonicTime now);
  // The entry's offset in the window, if it is pending.
  [[nodiscard]] std::optional<std::size_t> find_offset(const OrderPosition& entry) const;
  // Whether the entry is pending with that digest.
  bool match_digest(protocol::ReplicaId replica, const protocol::Acknowledgment& acknowledgment);
  void advance_committed_through(protocol::ReplicaId replica,
                                 const protocol::CommittedThrough& committed);
  // Forgets the replica's CommittedThrough, and the prepared acknowledgments that it does not
  // cover.
  void forget_prepared_orders(protocol::ReplicaId replica);
  void commit_acknowledged_entries(MonotonicTime now);
  void commit_oldest_entry(protocol::LogIndex index, MonotonicTime now);
  void pop_oldest_entry(protocol::LogIndex index);
  void handle_resend_timeout(MonotonicTime now);
  void attach_silent_replicas();
  void handle_delay_report(protocol::ReplicaId replica, MonotonicTime now);
  // False if the session has to wait until `signing_time_`.
  [[nodiscard]] bool acquire_signature(MonotonicTime now);
  void sign_delayed_orders(MonotonicTime now);
  // The links that have not yet transmitted what they held when the oldest entry's resend fell due.
  [[nodiscard]] protocol::PerReplica<bool> find_backlogged_links();
  void resend_signed(protocol::PerReplica<bool> is_skipped = {});

  // session_lifecycle.cpp
  void attach_replica(protocol::ReplicaId replica);
  [[nodiscard]] bool has_lost_attachment(protocol::ReplicaId replica,
                                         const protocol::SessionState& state) const;
  void send_query(protocol::ReplicaId replica);
  void send_queries();
  // Whether it is still asking if another client has the slot, or if its day has begun.
  [[nodiscard]] bool is_probing() const {
    return phase_ == Phase::kQuerying && (!may_supersede_ || get_named_day() != 0);
  }
  [[nodiscard]] bool has_day_begun() const { return reports_.get_day_number() >= get_named_day(); }
  void send_window(protocol::ReplicaId replica);
  void schedule_probe(MonotonicTime now);
  void handle_probe_timeout(MonotonicTime now);
  void send_open(std::uint64_t generation);
  void send_open_if_slot_is_free(std::uint64_t generation);
  void start_generation(std::uint64_t generation);
  void handle_foreign_open(protocol::ReplicaId replica);
  void handle_committed_open(MonotonicTime now);
  void handle_history(protocol::ReplicaId replica, ByteSpan history);
  void send_close_if_requested();
  // The replicas have closed the session, or will.
  void end_void_session() { end_session(has_day_closed() ? Phase::kDayClosed : Phase::kRejected); }
  void end_session(Phase phase);

  // session_liveness.cpp
  void handle_report(protocol::ReplicaId replica, const protocol::SessionState& state,
                     MonotonicTime now);
  void schedule_first_heartbeat(MonotonicTime now);
  void handle_liveness_timers(MonotonicTime now);
  [[nodiscard]] bool is_close_digest(const protocol::Acknowledgment& acknowledgment) const;

  // The members that every order touches come first.
  SessionEnvironment* environment_;
  ResendPolicy* policy_;
  Phase phase_ = Phase::kQuerying;
  bool is_close_requested_ = false;
  // The firm is suspended or revoked, or the named day has closed. The session ends once its orders
  // are resolved.
  bool is_void_ = false;
  bool is_halted_ = false;
  // Two replicas have reported a delay, so orders are signed without a timeout.
  bool is_delayed_ = false;
  bool is_listed_ = false;
  protocol::PerReplica<Binding> bindings_;
  // The replicas that have confirmed the latest Attach. An Attach can be lost, and a replica pauses
  // a link that carries the orders of an unattached slot.
  ReplicaSet order_recipients_;
  std::uint32_t started_count_ = 0;
  std::uint32_t outstanding_count_ = 0;
  // Consecutive resend timeouts without a commit, which set the backoff. The count also restarts
  // with each open and whenever the cluster becomes available.
  unsigned resend_count_ = 0;
  // The resend timeouts since each replica's last acknowledgment.
  protocol::PerReplica<std::uint8_t> unanswered_counts_;
  MonotonicTime resend_deadline_ = MonotonicTime::max();
  // Set while a connected replica has not confirmed the attachment.
  MonotonicTime probe_deadline_ = MonotonicTime::max();
  MonotonicTime last_resend_time_{};
  std::uint32_t notice_count_ = 0;
  OrderPacer pacer_;
  OrderWindow window_;
  CommitReports committed_through_;

  const protocol::Authenticator* authenticator_;
  SessionParameters parameters_;
  std::uint64_t opened_generation_ = 0;
  unsigned probe_count_ = 0;
  MonotonicTime last_probe_time_{};
  bool is_abort_requested_ = false;
  bool may_supersede_ = true;
  Duration slot_timeout_{};
  std::function<bool()> open_condition_;
  // The first and the latest time at which a replica reported the slot as in use.
  std::optional<MonotonicTime> first_use_report_time_;
  MonotonicTime last_use_report_time_{};
  bool defers_next_attach_ = false;
  std::uint64_t history_generation_ = 0;
  bool has_wrong_lane_ = false;
  // The highest generation that each replica reported, plus 1. 0 before its first report.
  protocol::PerReplica<std::uint64_t> next_generations_;
  // As each replica last reported. Valid where `next_generations_` is not 0.
  protocol::PerReplica<bool> is_slot_open_;
  protocol::PerReplica<bool> has_foreign_open_;
  // The replica has sent no SessionState since the latest query for the history.
  protocol::PerReplica<bool> is_history_pending_;
  protocol::PerReplica<std::optional<protocol::Digest>> history_digests_;
  std::vector<CommittedOrder> history_;
  MonotonicTime heartbeat_deadline_ = MonotonicTime::max();
  SessionReports reports_;
  // The session's turn in the signing budget, if it has reserved one.
  std::optional<MonotonicTime> signing_time_;
  // The end of the sequences in the latest signed resend.
  std::uint64_t signed_end_ = 0;
  // For each link that a resend of `deferred_sequence_` waits for, the position that it awaits.
  protocol::PerReplica<std::optional<std::uint64_t>> backlog_ends_;
  std::uint64_t deferred_sequence_ = 0;
  // Each replica's latest report of a delay, and the signatures since the latest of two.
  protocol::PerReplica<MonotonicTime> delay_report_times_;
  std::uint32_t delayed_signature_count_ = 0;
};

}  // namespace slotlog::client
