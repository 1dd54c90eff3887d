#pragma once

#include "replica/ingress/connection_table.h"
#include "replica/ingress/credit_controller.h"
#include "replica/runtime/channels.h"
#include "replica/runtime/lossless_sender.h"
#include "replica/runtime/node_links.h"
#include "replica/status/latency_sampler.h"

namespace slotlog::replica {

// Carries a lane's outputs to links and to other stages, without blocking.
class LaneRouter final : public consensus::LaneEnvironment {
 public:
  // The references must outlive this object.
  LaneRouter(protocol::LaneId lane, Channels& channels, NodeLinks& peer_links,
             ConnectionTable& connections, CreditController& credits,
             LatencySampler& latency_sampler);

  void set_time(MonotonicTime now) { now_ = now; }

  void send_to_replica(protocol::ReplicaId replica, ByteSpan message) override;
  [[nodiscard]] bool has_send_backlog(protocol::ReplicaId replica) const override;
  [[nodiscard]] bool has_peer_link(protocol::ReplicaId replica) const override;
  void release_messages() override;
  bool send_batch_acknowledgment(const consensus::BatchSource& source,
                                 const protocol::BatchAcknowledgment& acknowledgment) override;
  void send_to_core(ByteSpan report) override { reports_.send_message(report); }
  [[nodiscard]] bool reserve_core_hashing(std::size_t byte_count) override;
  void send_acknowledgment(const protocol::Acknowledgment& acknowledgment) override;
  void send_prepared_acknowledgment(
      const protocol::PreparedAcknowledgment& acknowledgment) override;
  void send_committed_through(consensus::Recipient recipient,
                              const protocol::CommittedThrough& committed,
                              protocol::LogIndex required_index) override;
  void send_session_state(const protocol::SessionState& state) override;
  [[nodiscard]] Duration get_queue_delay(protocol::SessionSlot slot) const override;
  [[nodiscard]] bool allows_prepared_acknowledgments() const override;
  [[nodiscard]] Duration get_confirmation_delay() const override;
  [[nodiscard]] bool has_link(protocol::SessionSlot slot) const override {
    return find_owner(slot) != nullptr;
  }
  bool request_orders(protocol::SessionSlot slot) override;
  void request_verification(consensus::VerificationId id,
                            const protocol::SignedOrders& orders) override;

  // The connections that blocks wait for. The caller reads them and clears the list.
  [[nodiscard]] std::vector<ConnectionId>& get_awaited_connections() {
    return awaited_connections_;
  }
  // Releases what was sent to the peers and to the core.
  void flush_messages();
  [[nodiscard]] bool has_backlog() const { return reports_.has_backlog(); }

 private:
  [[nodiscard]] Connection* find_owner(protocol::SessionSlot slot) const {
    return connections_->find_connection(slots_->get_owner(slot));
  }

  LaneChannel* channel_;
  std::atomic<std::size_t>* unhashed_size_;
  link::Poller* verifier_poller_;
  const SlotDirectory* slots_;
  NodeLinks* peer_links_;
  ConnectionTable* connections_;
  CreditController* credits_;
  LatencySampler* latency_sampler_;
  LosslessSender reports_;
  std::vector<ConnectionId> awaited_connections_;
  MonotonicTime now_{};
  bool has_unflushed_records_ = false;
};

}  // namespace slotlog::replica
