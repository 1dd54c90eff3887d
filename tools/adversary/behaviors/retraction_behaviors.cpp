// Lies about direct firms, and in retractions.
#include "adversary/behaviors/behavior.h"
#include "adversary/behaviors/message_fields.h"

namespace slotlog::adversary {
namespace {

using namespace protocol;

// Asks for a retraction of each attempt, and then takes part in it.
class RetractAlways final : public Behavior {
 public:
  using Behavior::Behavior;

  void run_attack() override {
    const consensus::Status& status = context_.status;
    context_.send_to_peers(Retract{{status.view, status.committed.position}, status.attempt});
  }
};

// Names its last vote to one peer and its commit to the other, so that the two cut back to
// different positions.
class SplitRetractions final : public Behavior {
 public:
  using Behavior::Behavior;

  Verdict filter_peer_output(ReplicaId destination, PeerMessage& message) override {
    if (const auto* propose = std::get_if<Propose>(&message)) {
      voted_ = {propose->view, compute_proposed_position(*propose)};
    } else if (const auto* vote = std::get_if<Vote>(&message)) {
      voted_ = vote->subject;
    } else {
      return std::holds_alternative<Retract>(message) ? Verdict::kDrop : Verdict::kPass;
    }
    if (!context_.random.draw_chance(20)) return Verdict::kPass;
    const consensus::Status& status = context_.status;
    context_.send_to_replica(destination, Retract{voted_, status.attempt});
    context_.send_to_replica(get_third_replica(context_.id, destination),
                             Retract{{status.view, status.committed.position}, status.attempt});
    return Verdict::kPass;
  }

 private:
  RankedPosition voted_;
};

// Starts a retraction on one peer, and completes none.
class AbandonRetractions final : public Behavior {
 public:
  using Behavior::Behavior;

  Verdict filter_peer_output(ReplicaId /*destination*/, PeerMessage& message) override {
    return std::holds_alternative<Retract>(message) ? Verdict::kDrop : Verdict::kPass;
  }

  void run_attack() override {
    const consensus::Status& status = context_.status;
    context_.send_to_replica(victim_,
                             Retract{{status.view, status.committed.position}, status.attempt});
  }

 private:
  ReplicaId victim_ = context_.random.draw_element(context_.list_peers());
};

// As leader, declares every firm direct, and adds an order that no client has sent to some blocks.
// As follower, reports each firm's orders as missing.
class FalsifyDirectOrders final : public Behavior {
 public:
  using Behavior::Behavior;

  Verdict filter_order(const Order& order, const Digest& /*digest*/) override {
    const View view = context_.status.view;
    if (get_leader(view) != context_.id && context_.random.draw_chance(20)) {
      context_.send_to_replica(get_leader(view), LateOrders{view, context_.random.draw_bits(),
                                                            get_firm(order.session), true});
    }
    return Verdict::kPass;
  }

  Verdict filter_peer_output(ReplicaId /*destination*/, PeerMessage& message) override {
    if (auto* firms = std::get_if<DirectFirmSet>(&message)) {
      buffer_.assign(firms->bitmap.size() + 1, std::byte{0xFF});
      firms->bitmap = buffer_;
    } else if (auto* block = std::get_if<ProposeBlock>(&message)) {
      block->is_direct = true;
      if (block->number % 8 != 0) return Verdict::kPass;
      buffer_.assign(block->slots.begin(), block->slots.end());
      append_value(buffer_, get_slot(context_.latest_session));
      block->slots = buffer_;
    }
    return Verdict::kPass;
  }

 private:
  ByteVector buffer_;
};

// Labels some of its messages with the previous or the next attempt.
class FalsifyAttempts final : public Behavior {
 public:
  using Behavior::Behavior;

  Verdict filter_peer_output(ReplicaId /*destination*/, PeerMessage& message) override {
    const std::uint64_t offset = context_.random.draw_element(std::array{0ULL, 1ULL, -1ULL});
    std::visit(
        [offset](auto& held) {
          if constexpr (requires { held.attempt; }) held.attempt += offset;
        },
        message);
    return Verdict::kPass;
  }
};

}  // namespace

std::vector<BehaviorType> list_retraction_behaviors() {
  return {define_behavior<RetractAlways>("retract-always"),
          define_behavior<SplitRetractions>("split-retractions"),
          define_behavior<AbandonRetractions>("abandon-retractions"),
          define_behavior<FalsifyDirectOrders>("false-direct-orders"),
          define_behavior<FalsifyAttempts>("false-attempts")};
}

}  // namespace slotlog::adversary
