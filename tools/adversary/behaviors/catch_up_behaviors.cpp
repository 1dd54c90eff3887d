// Attacks on a peer that fetches batches.
#include "adversary/behaviors/behavior.h"

namespace slotlog::adversary {
namespace {

using namespace protocol;

bool is_catch_up_request(const PeerMessage& message) {
  return std::holds_alternative<FetchRequest>(message) ||
         std::holds_alternative<PositionQuery>(message) ||
         std::holds_alternative<CheckpointQuery>(message);
}

// Claims to be ahead, and serves a well-formed chain of forged orders that branches off the real
// log. Its position answers and checkpoint votes support that chain.
class ServeForgedBatches final : public Behavior {
 public:
  using Behavior::Behavior;

  Verdict filter_peer_input(ReplicaId source, PeerMessage& message) override {
    if (const auto* request = std::get_if<FetchRequest>(&message)) {
      forge_chain(request->first_batch_number - 1);
      if (context_.random.draw_chance(20)) {
        records_[context_.random.draw_below(records_.size())] ^= std::byte{1};
      }
      context_.send_to_replica(source, FetchResponse{request->request_id, true, true, records_});
      context_.send_to_replica(source, Committed{tip_.position});
    } else if (const auto* query = std::get_if<PositionQuery>(&message)) {
      context_.send_to_replica(source, PositionAnswer{{query->batch_number, tip_.position.digest}});
    } else if (std::holds_alternative<CheckpointQuery>(message)) {
      send_forged_checkpoint(source);
    } else {
      return Verdict::kPass;
    }
    return Verdict::kDrop;
  }

  void run_attack() override {
    forge_chain(context_.status.committed.position.batch_number);
    context_.send_to_peers(Committed{tip_.position});
  }

 private:
  void forge_chain(std::uint64_t parent_batch_number) {
    const std::array payload{std::byte{0xF1}};
    tip_ = context_.find_committed_tip(parent_batch_number);
    tip_.position.batch_number = parent_batch_number;
    records_.clear();
    for (std::uint64_t count = 1; count <= kChainLength; ++count) {
      const std::array orders{Order{context_.latest_session, context_.latest_sequence + count,
                                    EntryType::kOrder, payload}};
      const ByteVector record = make_batch_record(tip_, tip_.timestamp_ns, orders);
      records_.insert(records_.end(), record.begin(), record.end());
      ByteSpan input = record;
      tip_ = get_tip(read_batch_record(input)->header);
    }
  }

  void send_forged_checkpoint(ReplicaId peer) {
    const Checkpoint checkpoint{tip_.position, context_.random.draw_bytes<Digest>()};
    const Signature signature = context_.authenticator.sign_checkpoint(checkpoint);
    const ReplicaId second_signer = context_.random.draw_element(kReplicaIds);
    context_.send_to_replica(peer, CheckpointVote{checkpoint, signature});
    context_.send_to_replica(
        peer,
        CheckpointCertificate{checkpoint, {context_.id, second_signer}, {signature, signature}});
  }

  static constexpr std::uint64_t kChainLength = 3;

  LogTip tip_;
  ByteVector records_;
};

// Answers no request for data or positions, and requests the whole log again and again.
class ObstructCatchUp final : public Behavior {
 public:
  using Behavior::Behavior;

  Verdict filter_peer_input(ReplicaId /*source*/, PeerMessage& message) override {
    return is_catch_up_request(message) ? Verdict::kDrop : Verdict::kPass;
  }

  void run_attack() override {
    context_.send_to_peers(
        FetchRequest{context_.random.draw_bits(), 1, context_.status.committed.position, -1U});
  }
};

// Claims to be ahead, and serves one batch per request.
class TrickleBatches final : public Behavior {
 public:
  using Behavior::Behavior;

  Verdict filter_peer_input(ReplicaId /*source*/, PeerMessage& message) override {
    if (auto* request = std::get_if<FetchRequest>(&message)) request->max_bytes = 1;
    return Verdict::kPass;
  }

  void run_attack() override { context_.send_to_peers(Committed{context_.draw_false_position()}); }
};

// Claims to be ahead, answers each request at once with no batch, and gives no evidence.
class ServeNoBatches : public Behavior {
 public:
  using Behavior::Behavior;

  Verdict filter_peer_input(ReplicaId source, PeerMessage& message) override {
    if (const auto* request = std::get_if<FetchRequest>(&message)) handle_request(source, *request);
    return is_catch_up_request(message) ? Verdict::kDrop : Verdict::kPass;
  }

  void run_attack() override { context_.send_to_peers(Committed{context_.draw_false_position()}); }

 private:
  virtual void handle_request(ReplicaId source, const FetchRequest& request) {
    context_.send_to_replica(source, FetchResponse{request.request_id, true, true, {}});
  }
};

// Answers with one large false batch per attack interval instead. It looks like a fast source, and
// its chain stays below the target, where the evidence would contradict it.
class StallWithFalseBatches final : public ServeNoBatches {
 public:
  using ServeNoBatches::ServeNoBatches;

  void run_attack() override {
    ServeNoBatches::run_attack();
    for (const ReplicaId peer : context_.list_peers()) {
      if (const auto request = std::exchange(requests_[peer], {})) send_false_batch(peer, *request);
    }
  }

 private:
  void handle_request(ReplicaId source, const FetchRequest& request) override {
    requests_[source] = request;
  }

  void send_false_batch(ReplicaId peer, const FetchRequest& request) {
    LogTip& tip = tips_[peer];
    if (request.first_batch_number != tip.position.batch_number + 1) {
      tip = context_.find_committed_tip(request.first_batch_number - 1);
    }
    const ByteVector payload(kMaxPayloadSize);
    const std::vector<Order> orders(kMaxBatchRecordSize / kMaxPayloadSize - 1,
                                    Order{SessionId{1}, 1, EntryType::kOrder, payload});
    const ByteVector record = make_batch_record(tip, tip.timestamp_ns, orders);
    ByteSpan input = record;
    tip = get_tip(read_batch_record(input)->header);
    context_.send_to_replica(peer, FetchResponse{request.request_id, false, true, record});
  }

  PerReplica<std::optional<FetchRequest>> requests_;
  PerReplica<LogTip> tips_;
};

}  // namespace

std::vector<BehaviorType> list_catch_up_behaviors() {
  return {define_behavior<ServeForgedBatches>("bad-catch-up-data"),
          define_behavior<ObstructCatchUp>("obstruct-catch-up"),
          define_behavior<TrickleBatches>("trickle-catch-up"),
          define_behavior<ServeNoBatches>("empty-catch-up"),
          define_behavior<StallWithFalseBatches>("stall-catch-up")};
}

}  // namespace slotlog::adversary
