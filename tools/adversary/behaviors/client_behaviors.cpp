// Lies to clients.
#include "adversary/behaviors/behavior.h"
#include "adversary/behaviors/message_fields.h"

namespace slotlog::adversary {
namespace {

using namespace protocol;

// Acknowledges each order twice on arrival, then again with a wrong index or digest, and misreports
// session states.
class SendFalseAcknowledgments final : public Behavior {
 public:
  using Behavior::Behavior;

  Verdict filter_order(const Order& order, const Digest& digest) override {
    const Acknowledgment early{order.session, order.sequence, digest,
                               context_.status.committed.next_index};
    context_.record_injection();
    context_.outputs.write_acknowledgment(early);
    context_.outputs.write_prepared_acknowledgment({early, {context_.status.view}});
    return Verdict::kPass;
  }

  Verdict filter_acknowledgment(Acknowledgment& acknowledgment) override {
    if (context_.random.draw_chance(50)) {
      acknowledgment.index = LogIndex{get_value(acknowledgment.index) + 1};
    } else {
      acknowledgment.digest[0] ^= std::byte{1};
    }
    return Verdict::kPass;
  }

  Verdict filter_session_state(SessionState& state) override {
    state.session = SessionId{get_value(state.session) + context_.random.draw_below(3)};
    state.next_sequence += context_.random.draw_below(3);
    state.is_open = context_.random.draw_chance(50);
    if (context_.random.draw_chance(50)) state.history = {};
    return Verdict::kPass;
  }
};

// Acknowledges each batch twice on arrival, or a neighbor of it, at a likely index. It sometimes
// acknowledges an order singly too, so that a client has both forms from this replica.
class SendFalseBatchAcknowledgments final : public Behavior {
 public:
  using Behavior::Behavior;

  Verdict filter_batch(const consensus::ReceivedBatch& batch) override {
    context_.record_injection();
    for (int count = 0; count < 2; ++count) {
      context_.outputs.write_batch_acknowledgment(
          batch.source, {static_cast<decltype(batch.record.number)>(batch.record.number + 1 -
                                                                    context_.random.draw_below(3)),
                         draw_index(),
                         {context_.status.view, draw_index()},
                         context_.random.draw_chance(50)});
    }
    return Verdict::kPass;
  }

  Verdict filter_order(const Order& order, const Digest& digest) override {
    if (context_.random.draw_chance(20)) {
      context_.outputs.write_acknowledgment({order.session, order.sequence, digest, draw_index()});
    }
    return Verdict::kPass;
  }

 private:
  LogIndex draw_index() {
    return LogIndex{get_value(context_.status.committed.next_index) +
                    context_.random.draw_below(3)};
  }
};

// Reports each order as committed when it is only prepared, sometimes in another view.
class ClaimEarlyCommits final : public Behavior {
 public:
  using Behavior::Behavior;

  // This also covers a lane that sends no prepared acknowledgments.
  Verdict filter_order(const Order& order, const Digest& /*digest*/) override {
    context_.record_injection();
    context_.outputs.write_prepared_acknowledgment(
        {{order.session, 0}, {context_.status.view, LogIndex{UINT64_MAX}}});
    return Verdict::kPass;
  }

  Verdict filter_committed_through(CommittedThrough& committed) override {
    committed.index = LogIndex{UINT64_MAX};
    if (context_.random.draw_chance(1)) committed.view = View{get_value(committed.view) + 1};
    return Verdict::kPass;
  }
};

// Takes part in agreement, and hides the results from clients and peers.
class WithholdAcknowledgments : public Behavior {
 public:
  using Behavior::Behavior;

  // The acknowledgment names no order, but is still sent: without it, this replica's own ingress
  // would take the orders for uncommitted, drop most of them, and so stop taking part.
  Verdict filter_acknowledgment(Acknowledgment& acknowledgment) override {
    acknowledgment.sequence = INT64_MAX;
    return Verdict::kPass;
  }
  Verdict filter_session_state(SessionState& /*state*/) override { return Verdict::kDrop; }
  Verdict filter_peer_output(ReplicaId /*destination*/, PeerMessage& message) override {
    return std::holds_alternative<Committed>(message) ? Verdict::kDrop : Verdict::kPass;
  }
};

// As above, but its commit reports have the right batch number and a wrong digest.
class MisreportCommits final : public WithholdAcknowledgments {
 public:
  using WithholdAcknowledgments::WithholdAcknowledgments;

  Verdict filter_peer_output(ReplicaId /*destination*/, PeerMessage& message) override {
    Position* committed = find_committed(message);
    if (committed != nullptr && !std::holds_alternative<ViewState>(message)) {
      committed->digest[0] ^= std::byte{1};
    }
    return Verdict::kPass;
  }
};

}  // namespace

std::vector<BehaviorType> list_client_behaviors() {
  return {define_behavior<SendFalseAcknowledgments>("false-acknowledgments"),
          define_behavior<SendFalseBatchAcknowledgments>("false-batch-acknowledgments"),
          define_behavior<ClaimEarlyCommits>("claim-early-commits"),
          define_behavior<WithholdAcknowledgments>("withhold-acknowledgments"),
          define_behavior<MisreportCommits>("misreport-commits")};
}

}  // namespace slotlog::adversary
