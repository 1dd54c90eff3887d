// Attempts to keep orders slow without being replaced. Most adapt to the failure timeout.
#include <deque>

#include "adversary/behaviors/behavior.h"
#include "adversary/behaviors/message_fields.h"

namespace slotlog::adversary {
namespace {

using namespace protocol;

bool is_admission_message(const PeerMessage& message) {
  return std::holds_alternative<Echo>(message) || std::holds_alternative<ProposeBlock>(message);
}

// Grows so gradually that the clients' resend timeout follows.
Duration get_growing_delay(Duration elapsed) {
  return std::min<Duration>(elapsed / 5, std::chrono::milliseconds(900));
}

// Sends some peer messages late, in their order.
class MessageDelayer : public Behavior {
 public:
  using Behavior::Behavior;

  Verdict filter_peer_output(ReplicaId destination, PeerMessage& message) override {
    if (!is_delayed(message)) return Verdict::kPass;
    ByteVector bytes;
    encode_message<PeerMessage>(message, bytes);
    delayed_.push_back({context_.now + choose_delay(), destination, std::move(bytes)});
    return Verdict::kDrop;
  }

  void finish_pass() override {
    for (; get_next_deadline() <= context_.now; delayed_.pop_front()) {
      context_.outputs.write_to_replica(delayed_.front().destination, delayed_.front().bytes);
    }
  }

  [[nodiscard]] MonotonicTime get_next_deadline() const override {
    return delayed_.empty() ? MonotonicTime::max() : delayed_.front().send_time;
  }

 protected:
  [[nodiscard]] virtual bool is_delayed(PeerMessage& message) const = 0;
  // Just under the failure timeout. That may grow with the delay, so it is sampled once.
  virtual Duration choose_delay() {
    if (delay_ == Duration{}) delay_ = context_.status.timeout * 7 / 10;
    return delay_;
  }

 private:
  struct DelayedMessage {
    MonotonicTime send_time;
    ReplicaId destination;
    ByteVector bytes;
  };

  Duration delay_{};
  std::deque<DelayedMessage> delayed_;
};

class StallUnderTimeout final : public MessageDelayer {
 public:
  using MessageDelayer::MessageDelayer;

 private:
  [[nodiscard]] bool is_delayed(PeerMessage& /*message*/) const override { return true; }
};

// Only its votes are late, so its round trips look normal.
class DelayVotes final : public MessageDelayer {
 public:
  using MessageDelayer::MessageDelayer;

 private:
  [[nodiscard]] bool is_delayed(PeerMessage& message) const override {
    return find_subject(message) != nullptr;
  }
};

// Raises the delay of its echoes and blocks gradually.
class DelayEchoes final : public MessageDelayer {
 public:
  using MessageDelayer::MessageDelayer;

 private:
  [[nodiscard]] bool is_delayed(PeerMessage& message) const override {
    return is_admission_message(message);
  }
  Duration choose_delay() override {
    if (start_time_ == MonotonicTime{}) start_time_ = context_.now;
    return get_growing_delay(context_.now - start_time_);
  }

  MonotonicTime start_time_;
};

// Forms a pair and signs no full view. It reports a wrong clock to the non-member only, and then
// delays its echoes and blocks.
class SkewClockInPair final : public MessageDelayer {
 public:
  using MessageDelayer::MessageDelayer;

  // Its honest core then finds the full view stalled by the victim's buffer, and leaves it.
  Verdict filter_peer_input(ReplicaId source, PeerMessage& message) override {
    auto* pong = std::get_if<Pong>(&message);
    if (pong != nullptr && source == get_victim()) pong->state.is_store_full = true;
    const bool is_vote =
        std::holds_alternative<Vote>(message) || std::holds_alternative<Prepared>(message);
    return is_vote && source == get_victim() ? Verdict::kDrop : Verdict::kPass;
  }
  Verdict filter_peer_output(ReplicaId destination, PeerMessage& message) override {
    const auto* request = std::get_if<ViewRequest>(&message);
    if (request != nullptr && is_full_view(request->view)) return Verdict::kDrop;
    auto* pong = std::get_if<Pong>(&message);
    if (pong != nullptr && destination == get_victim()) pong->state.wall_time_ns += kSkew.count();
    return MessageDelayer::filter_peer_output(destination, message);
  }

 private:
  static constexpr Duration kSkew = std::chrono::seconds(5);
  // The non-member has noticed the skew by then.
  static constexpr Duration kStartDelay = std::chrono::milliseconds(300);

  [[nodiscard]] ReplicaId get_victim() const { return context_.list_peers()[1]; }
  [[nodiscard]] bool is_delayed(PeerMessage& message) const override {
    return is_admission_message(message);
  }
  Duration choose_delay() override {
    if (start_time_ == MonotonicTime{}) start_time_ = context_.now + kStartDelay;
    return get_growing_delay(std::max(context_.now - start_time_, Duration{}));
  }

  MonotonicTime start_time_;
};

// Delays its echoes and blocks by a small part of the failure timeout, and only while it is in a
// full view.
class DelayEchoesSlightly final : public MessageDelayer {
 public:
  using MessageDelayer::MessageDelayer;

 private:
  [[nodiscard]] bool is_delayed(PeerMessage& message) const override {
    return is_admission_message(message) && context_.status.path == consensus::Path::kFast;
  }
  Duration choose_delay() override { return context_.status.timeout / 12; }
};

// Answers pings and votes, but as a follower sends no echo and as the leader reads none. It ignores
// signed resends, so that it starts no censorship timer itself.
class WithholdEchoes final : public Behavior {
 public:
  using Behavior::Behavior;

  Verdict filter_signed_orders(const SignedOrders& /*orders*/) override { return Verdict::kDrop; }
  Verdict filter_peer_input(ReplicaId source, PeerMessage& message) override {
    return std::holds_alternative<SignedOrders>(message) ? Verdict::kDrop
                                                         : filter_peer_output(source, message);
  }
  Verdict filter_peer_output(ReplicaId /*destination*/, PeerMessage& message) override {
    return std::holds_alternative<Echo>(message) ? Verdict::kDrop : Verdict::kPass;
  }
};

// Echoes or proposes an order only once its client has signed it. No peer can tell this from
// clients that send their unsigned orders to the other two replicas only.
class IgnoreUnsignedOrders final : public Behavior {
 public:
  using Behavior::Behavior;

  Verdict filter_order(const Order& /*order*/, const Digest& /*digest*/) override {
    return Verdict::kDrop;
  }
};

// The same for one firm.
class IgnoreUnsignedFirm : public Behavior {
 public:
  using Behavior::Behavior;

  Verdict filter_order(const Order& order, const Digest& /*digest*/) override {
    return is_target(order.session) ? Verdict::kDrop : Verdict::kPass;
  }

 protected:
  [[nodiscard]] bool is_target(SessionId session) const {
    return get_firm(session) == context_.options.censored_firm;
  }
};

// Also ignores each signed resend of that firm for half of the censorship timeout.
class DelaySignedFirm final : public IgnoreUnsignedFirm {
 public:
  using IgnoreUnsignedFirm::IgnoreUnsignedFirm;

  Verdict filter_signed_orders(const SignedOrders& orders) override {
    if (!is_target(orders.session)) return Verdict::kPass;
    if (std::exchange(first_sequence_, orders.first_sequence) != orders.first_sequence) {
      release_time_ = context_.now + context_.status.timeout;
    }
    return context_.now < release_time_ ? Verdict::kDrop : Verdict::kPass;
  }
  Verdict filter_peer_input(ReplicaId /*source*/, PeerMessage& message) override {
    const auto* orders = std::get_if<SignedOrders>(&message);
    return orders != nullptr ? filter_signed_orders(*orders) : Verdict::kPass;
  }

 private:
  std::uint64_t first_sequence_ = 0;
  MonotonicTime release_time_;
};

// Delays `kDelayedCount` of every `kPeriod` unsigned orders of that firm, by a growing time.
template <std::uint64_t kDelayedCount, std::uint64_t kPeriod>
class DelaySomeOrders final : public IgnoreUnsignedFirm {
 public:
  using IgnoreUnsignedFirm::IgnoreUnsignedFirm;

  Verdict filter_order(const Order& order, const Digest& /*digest*/) override {
    if (!is_target(order.session) || order.sequence % kPeriod >= kDelayedCount)
      return Verdict::kPass;
    if (start_time_ == MonotonicTime{}) start_time_ = context_.now;
    delayed_.push_back({context_.now + get_growing_delay(context_.now - start_time_)});
    append_value(delayed_.back().bytes, order);
    return Verdict::kDrop;
  }
  void finish_pass() override {
    for (; get_next_deadline() <= context_.now; delayed_.pop_front()) {
      context_.released_orders.push_back(std::move(delayed_.front().bytes));
    }
  }
  [[nodiscard]] MonotonicTime get_next_deadline() const override {
    return delayed_.empty() ? MonotonicTime::max() : delayed_.front().release_time;
  }

 private:
  struct DelayedOrder {
    MonotonicTime release_time;
    ByteVector bytes;
  };

  MonotonicTime start_time_;
  std::deque<DelayedOrder> delayed_;
};

using DelayMostOrders = DelaySomeOrders<2, 3>;
using DelayFewOrders = DelaySomeOrders<1, 8>;

}  // namespace

std::vector<BehaviorType> list_delay_behaviors() {
  return {define_behavior<StallUnderTimeout>("stall-under-timeout"),
          define_behavior<DelayVotes>("delay-votes"),
          define_behavior<DelayEchoes>("delay-echoes", kNeedsEchoes),
          define_behavior<DelayEchoesSlightly>("delay-echoes-slightly", kNeedsEchoes),
          define_behavior<WithholdEchoes>("withhold-echoes", kNeedsEchoes),
          define_behavior<IgnoreUnsignedOrders>("ignore-unsigned-orders"),
          define_behavior<IgnoreUnsignedFirm>("ignore-unsigned-firm"),
          define_behavior<DelaySignedFirm>("delay-signed-firm"),
          define_behavior<DelayMostOrders>("delay-most-orders-of-firm"),
          define_behavior<DelayFewOrders>("delay-few-orders-of-firm"),
          define_behavior<SkewClockInPair>("skew-clock-in-pair")};
}

}  // namespace slotlog::adversary
