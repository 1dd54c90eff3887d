#pragma once

#include "consensus/lane/lane.h"
#include "replica/ingress/connection_table.h"
#include "replica/ingress/credit_controller.h"
#include "replica/ingress/firm_limits.h"
#include "replica/ingress/key_revocation.h"
#include "replica/ingress/slot_claims.h"
#include "replica/runtime/channels.h"
#include "replica/status/shared_status.h"

namespace slotlog::replica {

// Decides what each message of a firm link may do: it attaches session slots, and passes the
// requests of attached slots to the lane.
class RequestHandler {
 public:
  // The references must outlive this object.
  RequestHandler(protocol::LaneId lane_id, consensus::Lane& lane, Channels& channels,
                 ConnectionTable& connections, FirmLimits& limits, CreditController& credits,
                 LatencySampler& latency_sampler, SharedStatus& shared_status);

  void begin_pass(MonotonicTime now) {
    now_ = now;
    revocation_.follow_registry();
  }
  void check_new_connection(Connection& connection) const {
    revocation_.check_connection(connection);
  }
  [[nodiscard]] bool is_key_void(const Connection& connection) const {
    return revocation_.is_key_void(connection);
  }

  // False while the verifier is behind. Records then wait in their rings.
  [[nodiscard]] bool can_handle_record() const {
    return attach_check_count_ < kMaxOutstandingAttachChecks;
  }
  // Requires can_handle_record(). `record` holds arbitrary bytes. May delay the connection's
  // `resume_time`. Returns the number of requests in the record.
  std::size_t handle_record(Connection& connection, ByteSpan record);
  // Returns the number of verdicts.
  std::size_t handle_attach_verdicts();

  // Tells the client about each slot that another link has taken, and publishes the input time.
  void review_slots(Connection& connection);
  void detach_all_slots(const Connection& connection);

 private:
  void handle_request(Connection& connection, const protocol::Order& order);
  void handle_request(Connection& connection, const protocol::OrderBatch& record);
  void handle_request(Connection& connection, const protocol::SignedOrders& orders);
  void handle_request(Connection& connection, const protocol::Attach& attach);
  void handle_request(Connection& connection, const protocol::Detach& detach);
  void handle_request(Connection& connection, const protocol::SessionQuery& query);

  [[nodiscard]] bool admit_verification(Connection& connection, protocol::FirmId firm);
  [[nodiscard]] bool is_registry_current(const Connection& connection, protocol::FirmId firm) const;
  void attach_slot(Connection& connection, protocol::SessionSlot slot);
  // Ends the connection's attachment and claim. Returns whether it had either.
  bool release_slot(const Connection& connection, protocol::SessionSlot slot);
  // Tells the lane about each of the released `slots` whose session has no other link.
  void report_link_loss(const Connection& connection, std::vector<protocol::SessionSlot> slots);
  void refuse_attach(Connection& connection, protocol::AttachResult result, Duration work);
  void count_refused_attach(Connection& connection, Duration work);
  void report_if_superseded(Connection& connection, protocol::SessionSlot slot, bool& is_attached);
  [[nodiscard]] bool check_attached(Connection& connection, protocol::SessionSlot slot);
  [[nodiscard]] bool admit_order(Connection& connection, protocol::SessionSlot slot);
  // Overlaps the cache misses of the encoded `orders`, which may be any bytes.
  void prefetch_slots(ByteSpan orders) const;
  [[nodiscard]] bool admit_batched_order(Connection& connection, const protocol::Order& order);
  [[nodiscard]] bool admit_orders(protocol::SessionSlot slot, std::uint32_t order_count);
  [[nodiscard]] bool check_request_rate(Connection& connection, protocol::SessionSlot slot);
  [[gnu::noinline]] void drop_record(Connection& connection, DropReason reason);
  void charge_share(const Connection& connection, std::size_t order_count,
                    std::size_t payload_size);
  void charge_waste(Connection& connection, Duration work);

  protocol::LaneId lane_id_;
  std::uint32_t lane_count_;
  consensus::Lane* lane_;
  SlotDirectory* slots_;
  const CatchUpMonitor* catch_up_;
  link::Poller* verifier_poller_;
  LaneChannel* channel_;
  ConnectionTable* connections_;
  FirmLimits* limits_;
  CreditController* credits_;
  SharedStatus* shared_status_;
  KeyRevocation revocation_;
  SlotClaims claims_;
  LatencySampler* latency_sampler_;
  MonotonicTime now_{};
  // Of the current record.
  std::size_t record_size_ = 0;
  std::size_t request_count_ = 0;
  std::size_t attach_check_count_ = 0;
};

}  // namespace slotlog::replica
