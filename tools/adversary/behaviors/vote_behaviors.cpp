// Lies in proposals, votes and commit reports.
#include "adversary/behaviors/behavior.h"
#include "adversary/behaviors/message_fields.h"
#include "protocol/view.h"

namespace slotlog::adversary {
namespace {

using namespace protocol;

// As leader, maintains a second chain for one peer, and supports it with votes, signatures and
// commit reports. As follower, votes towards that peer for positions that do not exist.
class Equivocate final : public Behavior {
 public:
  using Behavior::Behavior;

  Verdict filter_peer_output(ReplicaId destination, PeerMessage& message) override {
    if (destination != victim_) return Verdict::kPass;
    if (auto* propose = std::get_if<Propose>(&message)) fork_proposal(*propose);
    if (Position* committed = find_committed(message)) *committed = find_forked(*committed);
    if (RankedPosition* subject = find_subject(message)) {
      subject->position = find_forked(subject->position);
      if (get_leader(subject->view) != context_.id) subject->position.digest[0] ^= std::byte{1};
    }
    if (auto* certify = std::get_if<Certify>(&message)) {
      *certify = context_.make_certify(certify->subject);
    }
    return Verdict::kPass;
  }

  // The honest core sees the victim agree, and so continues.
  Verdict filter_peer_input(ReplicaId source, PeerMessage& message) override {
    RankedPosition* subject = find_subject(message);
    if (source != victim_ || subject == nullptr) return Verdict::kPass;
    const Fork& fork = get_fork(subject->position);
    if (subject->position != fork.forked) return Verdict::kPass;
    if (!is_full_view(subject->view)) context_.send_vote_to_memnodes(*subject);
    subject->position = fork.original;
    return Verdict::kPass;
  }

 private:
  struct Fork {
    Position original;
    Position forked;
  };

  Fork& get_fork(const Position& position) { return forks_[position.batch_number % forks_.size()]; }

  Position find_forked(const Position& position) {
    const Fork& fork = get_fork(position);
    return fork.original == position ? fork.forked : position;
  }

  void fork_proposal(Propose& propose) {
    const Position original = compute_proposed_position(propose);
    propose.parent = find_forked(propose.parent);
    ++propose.timestamp_ns;
    get_fork(original) = {original, compute_proposed_position(propose)};
    if (!is_full_view(propose.view)) {
      context_.send_vote_to_memnodes({propose.view, get_fork(original).forked});
    }
  }

  ReplicaId victim_ = context_.random.draw_element(context_.list_peers());
  std::array<Fork, 2 * kPipelineDepth> forks_{};
};

// Supports whatever a peer proposes, requests or signs, in any view and on any chain.
class SignEverything final : public Behavior {
 public:
  using Behavior::Behavior;

  Verdict filter_peer_input(ReplicaId source, PeerMessage& message) override {
    if (const auto* request = std::get_if<ViewRequest>(&message)) {
      const Signature signature = context_.authenticator.sign_view_request(request->view);
      context_.send_to_replica(source, ViewRequest{request->view, context_.id, signature});
    } else if (const auto* propose = std::get_if<Propose>(&message)) {
      support_position(source, {propose->view, compute_proposed_position(*propose)});
    } else if (const RankedPosition* subject = find_subject(message)) {
      support_position(source, *subject);
      if (std::holds_alternative<Certify>(message)) {
        context_.send_to_replica(source, context_.make_certify(*subject));
      }
    }
    return Verdict::kPass;
  }

 private:
  void support_position(ReplicaId peer, const RankedPosition& subject) {
    if (std::exchange(last_supported_[peer], subject) == subject) return;
    context_.send_to_replica(peer, Vote{subject, context_.status.attempt});
    context_.send_to_replica(peer, Prepared{subject});
    context_.send_to_replica(peer, Committed{subject.position});
    if (!is_full_view(subject.view)) context_.send_vote_to_memnodes(subject);
  }

  PerReplica<RankedPosition> last_supported_;
};

// Labels its votes with a neighboring view, or with the next view that has the same members.
class VoteInWrongView final : public Behavior {
 public:
  using Behavior::Behavior;

  Verdict filter_peer_output(ReplicaId /*destination*/, PeerMessage& message) override {
    if (RankedPosition* subject = find_subject(message)) shift_view(subject->view);
    if (auto* propose = std::get_if<Propose>(&message)) shift_view(propose->view);
    if (auto* certify = std::get_if<Certify>(&message)) {
      *certify = context_.make_certify(certify->subject);
    }
    return Verdict::kPass;
  }

  Verdict filter_memnode_output(MemnodeId /*destination*/, MemnodeRequest& request) override {
    if (auto* vote = std::get_if<MatchVote>(&request)) shift_view(vote->subject.view);
    return Verdict::kPass;
  }

 private:
  void shift_view(View& view) {
    const std::array<std::uint64_t, 4> offsets{1, -1ULL, kViewShapeCount, -kViewShapeCount};
    view = View{get_value(view) + context_.random.draw_element(offsets)};
  }
};

// Reports positions as committed that are only voted, or that do not exist.
class ReportFalseCommits final : public Behavior {
 public:
  using Behavior::Behavior;

  Verdict filter_peer_output(ReplicaId destination, PeerMessage& message) override {
    if (const auto* propose = std::get_if<Propose>(&message)) {
      context_.send_to_replica(destination, Committed{compute_proposed_position(*propose)});
    } else if (const RankedPosition* subject = find_subject(message)) {
      context_.send_to_replica(destination, Committed{subject->position});
    } else if (Position* committed = find_committed(message)) {
      if (context_.random.draw_chance(50)) *committed = context_.draw_false_position();
      if (context_.random.draw_chance(5)) committed->batch_number = context_.random.draw_bits();
    }
    return Verdict::kPass;
  }
};

// Lets only one peer complete a round, and switches that peer from time to time.
class WithholdVotes final : public Behavior {
 public:
  using Behavior::Behavior;

  Verdict filter_peer_output(ReplicaId destination, PeerMessage& message) override {
    const bool is_evidence = find_subject(message) != nullptr ||
                             std::holds_alternative<Committed>(message) ||
                             std::holds_alternative<PositionCertificate>(message);
    const bool is_exempt = sends_first_round_ && std::holds_alternative<Vote>(message);
    return is_evidence && !is_exempt && destination == victim_ ? Verdict::kDrop : Verdict::kPass;
  }

  void run_attack() override {
    if (!context_.random.draw_chance(10)) return;
    victim_ = context_.random.draw_element(context_.list_peers());
    sends_first_round_ = context_.random.draw_chance(50);
  }

 private:
  ReplicaId victim_ = context_.list_peers()[0];
  bool sends_first_round_ = true;
};

// Proposes timestamps that decrease or lie an hour ahead, also when it is not the leader.
class ProposeFalseTimestamps final : public Behavior {
 public:
  using Behavior::Behavior;

  Verdict filter_peer_output(ReplicaId /*destination*/, PeerMessage& message) override {
    if (auto* propose = std::get_if<Propose>(&message)) {
      propose->timestamp_ns = falsify_timestamp(propose->timestamp_ns);
    } else if (const auto* vote = std::get_if<Vote>(&message)) {
      const LogTip& tip = context_.status.committed;
      context_.send_to_peers(Propose{vote->subject.view,
                                     tip.position,
                                     falsify_timestamp(tip.timestamp_ns),
                                     {},
                                     vote->subject.position.digest,
                                     vote->attempt});
    }
    return Verdict::kPass;
  }

 private:
  [[nodiscard]] std::uint64_t falsify_timestamp(std::uint64_t timestamp_ns) const {
    constexpr std::uint64_t kShift = Duration(std::chrono::hours(1)).count();
    return get_value(context_.status.view) / kViewShapeCount % 2 == 0 ? timestamp_ns + kShift
                                                                      : timestamp_ns - kShift;
  }
};

// Precedes each proposal, vote and commit report by a copy whose batch number is about to wrap.
class WrapBatchNumbers final : public Behavior {
 public:
  using Behavior::Behavior;

  Verdict filter_peer_output(ReplicaId destination, PeerMessage& message) override {
    PeerMessage copy = message;
    Position* position = find_committed(copy);
    if (auto* propose = std::get_if<Propose>(&copy)) position = &propose->parent;
    if (RankedPosition* subject = find_subject(copy)) position = &subject->position;
    if (position == nullptr || find_heartbeat(copy) != nullptr) return Verdict::kPass;
    position->batch_number = UINT64_MAX - context_.random.draw_below(2);
    context_.send_to_replica(destination, copy);
    return Verdict::kPass;
  }
};

}  // namespace

std::vector<BehaviorType> list_vote_behaviors() {
  return {define_behavior<Equivocate>("equivocate"),
          define_behavior<SignEverything>("sign-everything"),
          define_behavior<VoteInWrongView>("wrong-view-votes"),
          define_behavior<ReportFalseCommits>("false-commits"),
          define_behavior<WithholdVotes>("withhold-votes"),
          define_behavior<ProposeFalseTimestamps>("false-timestamps"),
          define_behavior<WrapBatchNumbers>("wrap-batch-numbers")};
}

}  // namespace slotlog::adversary
