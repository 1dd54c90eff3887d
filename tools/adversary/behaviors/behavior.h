#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "adversary/behaviors/context.h"
#include "consensus/orders/received_batch.h"

namespace slotlog::adversary {

enum class Verdict : std::uint8_t { kPass, kDrop };

// One way to misbehave. A filter may change its message, whose spans must then stay valid until the
// behavior's next call. Dropping or changing a message counts as an injection by itself.
class Behavior {
 public:
  explicit Behavior(Context& context) : context_(context) {}
  virtual ~Behavior() = default;

  // Inputs of the honest core.
  virtual Verdict filter_order(const protocol::Order& /*order*/,
                               const protocol::Digest& /*digest*/) {
    return Verdict::kPass;
  }
  // The orders of a dropped batch arrive one by one. filter_order() gets each in any case.
  virtual Verdict filter_batch(const consensus::ReceivedBatch& /*batch*/) { return Verdict::kPass; }
  virtual Verdict filter_signed_orders(const protocol::SignedOrders& /*orders*/) {
    return Verdict::kPass;
  }
  virtual Verdict filter_peer_input(protocol::ReplicaId /*source*/,
                                    protocol::PeerMessage& /*message*/) {
    return Verdict::kPass;
  }
  virtual Verdict filter_memnode_input(protocol::MemnodeId /*source*/,
                                       protocol::MemnodeResponse& /*response*/) {
    return Verdict::kPass;
  }

  // Outputs of the honest core.
  virtual Verdict filter_peer_output(protocol::ReplicaId /*destination*/,
                                     protocol::PeerMessage& /*message*/) {
    return Verdict::kPass;
  }
  virtual Verdict filter_memnode_output(protocol::MemnodeId /*destination*/,
                                        protocol::MemnodeRequest& /*request*/) {
    return Verdict::kPass;
  }
  // Gets committed and prepared acknowledgments alike.
  virtual Verdict filter_acknowledgment(protocol::Acknowledgment& /*acknowledgment*/) {
    return Verdict::kPass;
  }
  // Also gets the one in each prepared acknowledgment.
  virtual Verdict filter_committed_through(protocol::CommittedThrough& /*committed*/) {
    return Verdict::kPass;
  }
  virtual Verdict filter_session_state(protocol::SessionState& /*state*/) { return Verdict::kPass; }
  virtual Verdict filter_block_report() { return Verdict::kPass; }

  // Called once per Options::attack_interval.
  virtual void run_attack() {}
  // Called after each pass, of which one is due by get_next_deadline().
  virtual void finish_pass() {}
  [[nodiscard]] virtual MonotonicTime get_next_deadline() const { return MonotonicTime::max(); }

 protected:
  Context& context_;
};

struct BehaviorType {
  std::string_view name;
  std::unique_ptr<Behavior> (*create)(Context& context);
  bool needs_echoes = false;
};

// For a behavior that lies in echoes. The replica then also keeps every firm from being direct.
inline constexpr bool kNeedsEchoes = true;

template <class Implementation>
BehaviorType define_behavior(std::string_view name, bool needs_echoes = false) {
  return {name,
          [](Context& context) -> std::unique_ptr<Behavior> {
            return std::make_unique<Implementation>(context);
          },
          needs_echoes};
}

// One function per source file.
std::vector<BehaviorType> list_batch_behaviors();
std::vector<BehaviorType> list_block_behaviors();
std::vector<BehaviorType> list_catch_up_behaviors();
std::vector<BehaviorType> list_client_behaviors();
std::vector<BehaviorType> list_delay_behaviors();
std::vector<BehaviorType> list_message_behaviors();
std::vector<BehaviorType> list_order_behaviors();
std::vector<BehaviorType> list_register_behaviors();
std::vector<BehaviorType> list_retraction_behaviors();
std::vector<BehaviorType> list_view_behaviors();
std::vector<BehaviorType> list_vote_behaviors();

}  // namespace slotlog::adversary
