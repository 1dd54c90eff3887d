#pragma once

#include <gtest/gtest.h>

#include "consensus/core.h"
#include "consensus/lane/lane.h"
#include "protocol/memnode_messages.h"
#include "protocol/peer_messages.h"
#include "protocol/view.h"
#include "simulation/model/keyed_hash_keyring.h"
#include "simulation/scenarios/null_environment.h"

namespace slotlog::simulation {

using namespace protocol;

// One real replica, for whose peers, clients and memory nodes the test speaks. It reaches the rules
// that a seeded run breaks too rarely to notice.
class ScriptedPeers : public testing::Test,
                      private NullEnvironment,
                      private NullObserver,
                      private consensus::LaneEnvironment {
 protected:
  static constexpr ReplicaId kLiar{0};
  static constexpr ReplicaId kTested{1};
  static constexpr ReplicaId kOtherPeer{2};
  // The liar leads the tested replica, or the other peer.
  static constexpr View kMemberView = find_next_view(View{}, kLiar, kTested);
  static constexpr View kNonMemberView = find_next_view(kMemberView, kLiar, kOtherPeer);
  static constexpr View kLaterMemberView = find_next_view(kNonMemberView, kLiar, kTested);
  static constexpr std::size_t kRecordSize =
      get_orders_offset(1) + kOrderHeaderSize + kSessionNonceSize;

  struct Batch {
    Position parent;
    LogTip tip;
    ByteVector record;
    OrderDescriptor descriptor;
    Digest block_digest{};
  };

  void start_replica();
  // Runs passes for a simulated millisecond, and answers the register requests on two nodes.
  void run_passes();
  void receive_message(ReplicaId source, const PeerMessage& message);
  // These three run no pass.
  void receive_core_message(ReplicaId source, const PeerMessage& message);
  void receive_lane_message(ReplicaId source, const PeerMessage& message);
  void receive_order(const Order& order) {
    lane_->handle_order(order, compute_order_digest(order));
  }

  void show_seal(View view);
  // Seals `view`, and has the liar sign `start` as the leader.
  void propose_start(View view, const Position& start, const PositionCertificate& base = {});
  // Gives the replica the next order of one session, and returns the batch of that order.
  Batch make_batch(const LogTip& parent, std::uint64_t timestamp_ns = 1);
  void propose_batch(View view, const Batch& batch, std::uint64_t attempt = 0);

  static Authenticator get_authenticator(ReplicaId signer);
  static PositionCertificate make_certificate(const RankedPosition& subject);

  // The result is valid until the next pass.
  template <class Message>
  std::optional<Message> find_last_message() const {
    for (auto bytes = sent_messages_.rbegin(); bytes != sent_messages_.rend(); ++bytes) {
      if (bytes->front() != kMessageType<PeerMessage, Message>) continue;
      return std::get<Message>(decode_message<PeerMessage>(*bytes).value());
    }
    return std::nullopt;
  }
  void clear_commit_claims() { core_->clear_commit_claims(); }
  void forget_messages() { sent_messages_.clear(); }
  [[nodiscard]] RankedPosition get_last_vote() const {
    return find_last_message<Vote>().value_or(Vote{}).subject;
  }
  [[nodiscard]] RankedPosition get_last_signed() const {
    return find_last_message<Certify>().value_or(Certify{}).subject;
  }
  [[nodiscard]] consensus::Status get_status() const { return core_->get_status(); }

  KeyedHashKeyring tested_keyring_{make_address(kTested)};
  // Tests may change these before start_replica(), and the last two at any time.
  ClusterParameters parameters_{.settings = {.id = kTested, .lane_count = 1}};
  PerReplica<Register> registers_;
  bool applies_writes_ = true;
  // The wall clock shows the same value.
  MonotonicTime now_;
  // Block numbers count from the start of the last attempt.
  std::uint64_t start_batch_number_ = 0;
  // Precedes each write to the store, at which the process could be killed.
  std::function<void(const SimulatedStore&)> before_write_ = [](const SimulatedStore&) {};

 private:
  void prepare_write() override { before_write_(store_); }
  void send_to_replica(ReplicaId replica, ByteSpan message) override;
  void send_to_memnode(MemnodeId node, ByteSpan message) override;
  void send_to_lane(LaneId lane, ByteSpan message) override;
  void send_to_core(ByteSpan report) override;
  void send_acknowledgment(const Acknowledgment&) override {}
  void send_prepared_acknowledgment(const PreparedAcknowledgment&) override {}
  bool send_batch_acknowledgment(const consensus::BatchSource&,
                                 const BatchAcknowledgment&) override {
    return true;
  }
  void send_committed_through(consensus::Recipient, const CommittedThrough&, LogIndex) override {}
  void send_session_state(const SessionState&) override {}
  bool request_orders(SessionSlot) override { return false; }
  void request_verification(consensus::VerificationId, const SignedOrders&) override {}
  void answer_request(const MemnodeRequest& request);

  MachineImage image_;
  SimulatedStore store_{image_, parameters_, *this};
  const Authenticator authenticator_{kClusterId, tested_keyring_};
  std::optional<consensus::Core> core_;
  std::optional<consensus::Lane> lane_;
  std::vector<ByteVector> lane_inputs_;
  std::vector<ByteVector> lane_reports_;
  std::vector<ByteVector> sent_messages_;
  std::vector<MemnodeRequest> requests_;
  Claim claim_;
};

}  // namespace slotlog::simulation
