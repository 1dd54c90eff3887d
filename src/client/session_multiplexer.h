#pragma once

#include <unordered_map>
#include <vector>

#include "client/batch_history.h"
#include "client/commit_broadcaster.h"
#include "client/session.h"

namespace slotlog::client {

// The outputs of a SessionMultiplexer. No method may call back into it.
class MultiplexerEnvironment {
 public:
  virtual ~MultiplexerEnvironment() = default;

  // Sends an encoded ClientRequest to each replica that is marked in `recipients`. `order_count` is
  // 0 unless it is an OrderBatch.
  virtual void send_record(ReplicaSet recipients, ByteSpan request, std::size_t order_count) = 0;
  virtual void count_false_acknowledgment(protocol::ReplicaId replica) = 0;
};

// Joins the sessions that share one link to each replica, with no I/O, threads or clock. It sends
// their new orders in batches, and passes each response to the sessions that it concerns.
//
// A batch's acknowledgments are counted once for all of its orders. Anything that might have to be
// counted together with them *splits* the batches sent so far: each of their acknowledgments, past
// or future, is then passed to the sessions as one for each order.
class SessionMultiplexer {
 public:
  // At most `max_order_count` orders are outstanding. `environment` must outlive this object.
  SessionMultiplexer(MultiplexerEnvironment& environment, std::size_t max_order_count,
                     BatchNumber first_number = 0)
      : environment_(&environment), history_(max_order_count, first_number) {}

  // Requires that no link is connected.
  void set_max_order_count(std::size_t max_order_count);

  // Replaces any other session of its slot, whose orders must be resolved.
  void add_session(Session& session);
  void remove_session(const Session& session);

  // For SessionEnvironment::send_order(). The order leaves with send_batch() at the latest.
  void add_order(Session& session, ReplicaSet recipients, ByteSpan order);
  // For SessionEnvironment::send_request(). It does not overtake the added orders.
  void send_request(protocol::ReplicaId replica, ByteSpan request);
  void send_batch();
  [[nodiscard]] std::size_t get_unsent_count() const { return writer_.get_order_count(); }
  // Later acknowledgments of the batches so far are ignored. Call it while no order is outstanding,
  // which keeps a quiet client's memory accesses on a few cache lines.
  void clear_batches();

  // Each returns whether the response is an acknowledgment that matches an outstanding entry.
  bool handle_response(protocol::ReplicaId replica,
                       const protocol::BatchAcknowledgment& acknowledgment, MonotonicTime now);
  bool handle_response(protocol::ReplicaId replica, const protocol::Acknowledgment& acknowledgment,
                       MonotonicTime now);
  bool handle_response(protocol::ReplicaId replica,
                       const protocol::PreparedAcknowledgment& acknowledgment, MonotonicTime now);
  bool handle_response(protocol::ReplicaId replica, const protocol::CommittedThrough& committed,
                       MonotonicTime now);
  bool handle_response(protocol::ReplicaId replica, const protocol::AttachResult& result,
                       MonotonicTime now);
  bool handle_response(protocol::ReplicaId replica, const protocol::SessionState& state,
                       MonotonicTime now);
  // Call after the available responses. Accepts the orders that a CommittedThrough has completed.
  void apply_commit_reports(MonotonicTime now);
  // Call when the link to `replica` ends, before Session::handle_connect() for the next one.
  void handle_disconnect(protocol::ReplicaId replica, MonotonicTime now);

 private:
  using Batch = BatchHistory::Batch;

  [[nodiscard]] Session* find_session(protocol::SessionSlot slot) const;
  template <class Response>
  bool route_acknowledgment(protocol::ReplicaId replica, protocol::SessionId id,
                            const Response& acknowledgment, MonotonicTime now);
  void record_commit_report(protocol::ReplicaId replica,
                            const protocol::CommittedThrough& committed, MonotonicTime now);
  // Returns whether the acknowledgments suffice.
  bool try_accept_batch(Batch& batch, MonotonicTime now);
  void split_batches(MonotonicTime now);
  // Returns whether one of the orders is outstanding.
  bool acknowledge_orders(Batch batch, protocol::ReplicaId replica,
                          const protocol::BatchAcknowledgment& acknowledgment, MonotonicTime now);

  MultiplexerEnvironment* environment_;
  ReplicaSet recipients_;
  BatchWriter writer_;
  BatchHistory history_;
  // The batches below this index are split.
  std::uint64_t split_end_ = 0;
  // The indexes of the batches with two equal acknowledgments that do not suffice.
  std::vector<std::uint64_t> agreed_indexes_;
  CommitReports commit_reports_;
  CommitBroadcaster broadcaster_;
  std::unordered_map<protocol::SessionSlot, Session*> sessions_;
};

}  // namespace slotlog::client
