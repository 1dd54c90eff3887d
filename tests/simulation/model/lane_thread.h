#pragma once

#include <set>

#include "adversary/behaviors/byzantine_replica.h"
#include "replica/ingress/credit_controller.h"
#include "simulation/model/replica_process.h"

namespace slotlog::simulation {

// One real lane of a ReplicaProcess, whose passes interleave at random with those of the core and
// of the other lanes.
class ReplicaProcess::LaneThread final : private consensus::LaneEnvironment {
 public:
  LaneThread(ReplicaProcess& process, protocol::LaneId id, const consensus::Settings& settings,
             const protocol::SessionTable& table);

  void receive_message(Envelope envelope);
  void receive_core_input(ByteSpan input);
  void receive_command(const protocol::SignedCommand& command);
  void receive_engine_record(const protocol::EngineRecord& record);
  [[nodiscard]] bool has_backlog() const { return core_inputs_.size() > kBacklogThreshold; }
  void request_pass() { schedule_pass(process_.get_time()); }

 private:
  static constexpr std::size_t kBacklogThreshold = 16;
  static constexpr int kOrdersPerTurn = 32;

  struct Verification {
    consensus::VerificationId id;
    std::vector<protocol::Digest> order_digests;
    std::uint64_t command_count = 0;
  };

  struct Batch {
    protocol::FirmId firm{};
    ByteVector orders;
  };

  void schedule_pass(MonotonicTime time);
  void run_pass();
  void read_links();
  void read_link(protocol::FirmId firm);
  void handle_message(const Envelope& envelope);
  void handle_request(Address client, const protocol::Order& order);
  void handle_request(Address client, const protocol::OrderBatch& batch);
  void handle_request(Address client, const protocol::SignedOrders& orders);
  void handle_request(Address client, const protocol::Attach& attach);
  void handle_request(Address client, const protocol::Detach& detach);
  void handle_request(Address client, const protocol::SessionQuery& query);
  [[nodiscard]] bool is_attached(Address client, protocol::SessionSlot slot) const;

  template <class Response>
  void send_if_attached(protocol::SessionSlot slot, const Response& response);

  void send_to_replica(protocol::ReplicaId replica, ByteSpan message) override;
  [[nodiscard]] bool has_send_backlog(protocol::ReplicaId replica) const override;
  [[nodiscard]] bool has_peer_link(protocol::ReplicaId replica) const override;
  [[nodiscard]] Duration get_queue_delay(protocol::SessionSlot slot) const override;
  void send_to_core(ByteSpan report) override;
  // Some small blocks and all large ones. It draws no random number, so seeds keep their schedules.
  bool reserve_core_hashing(std::size_t byte_count) override {
    return byte_count > 2048 || byte_count % 3 == 0;
  }
  bool send_batch_acknowledgment(const consensus::BatchSource& source,
                                 const protocol::BatchAcknowledgment& acknowledgment) override;
  void send_acknowledgment(const protocol::Acknowledgment& acknowledgment) override;
  void send_prepared_acknowledgment(
      const protocol::PreparedAcknowledgment& acknowledgment) override;
  void send_committed_through(consensus::Recipient recipient,
                              const protocol::CommittedThrough& committed,
                              protocol::LogIndex required_index) override;
  void send_session_state(const protocol::SessionState& state) override;
  bool request_orders(protocol::SessionSlot slot) override;
  void request_verification(consensus::VerificationId id,
                            const protocol::SignedOrders& orders) override;

  ReplicaProcess& process_;
  World& world_;
  protocol::LaneId id_;
  adversary::ByzantineLane lane_;
  replica::CreditController credits_{world_.parameters.get_firm_count()};
  MonotonicTime pass_time_ = MonotonicTime::max();
  std::deque<Envelope> inbox_;
  // With ClusterParameters::work_per_order: the links with unread input, those of them that the
  // sweep has yet to read or that a block waits for, and until when the lane is busy.
  std::map<protocol::FirmId, std::deque<Envelope>> links_;
  std::deque<protocol::FirmId> sweep_;
  std::set<protocol::FirmId> awaited_links_;
  MonotonicTime work_end_time_{};
  std::deque<ByteVector> core_inputs_;
  std::optional<protocol::SignedCommand> command_;
  std::optional<protocol::EngineRecord> engine_record_;
  std::vector<Verification> verifications_;
  std::size_t outstanding_verification_count_ = 0;
  std::set<protocol::SessionSlot> attached_slots_;
  // Each batch counts as a connection of its own, numbered from 1.
  std::deque<Batch> batches_;
  // The latest on each link.
  std::map<protocol::FirmId, protocol::CommittedThrough> committed_through_;
  bool is_answering_query_ = false;
};

}  // namespace slotlog::simulation
