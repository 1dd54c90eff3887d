// Lies about order batches.
#include "adversary/behaviors/behavior.h"

namespace slotlog::adversary {
namespace {

using namespace protocol;

// Takes half of the batches as single orders. As leader it thereby interleaves their orders with
// those of others, and as follower it echoes them in another form than the other follower.
class SplitBatches final : public Behavior {
 public:
  using Behavior::Behavior;

  Verdict filter_batch(const consensus::ReceivedBatch& /*batch*/) override {
    return context_.random.draw_chance(50) ? Verdict::kDrop : Verdict::kPass;
  }
};

// Repeats each echo that it sends or receives to both peers, with batches labeled as orders and the
// reverse. As leader it thereby returns every echo.
class FalsifyBatchEchoes final : public Behavior {
 public:
  using Behavior::Behavior;

  // A follower that repeated the returned echoes would double their number in each round trip.
  Verdict filter_peer_input(ReplicaId /*source*/, PeerMessage& message) override {
    const auto* echo = std::get_if<Echo>(&message);
    return echo != nullptr && get_leader(echo->view) == context_.id ? repeat_echo(message)
                                                                    : Verdict::kPass;
  }
  Verdict filter_peer_output(ReplicaId /*destination*/, PeerMessage& message) override {
    return repeat_echo(message);
  }

 private:
  Verdict repeat_echo(const PeerMessage& message) {
    if (const auto* original = std::get_if<Echo>(&message)) {
      Echo echo = *original;
      context_.send_to_peers(echo);
      echo.names_batches = !echo.names_batches;
      context_.send_to_peers(echo);
    }
    return Verdict::kPass;
  }
};

}  // namespace

std::vector<BehaviorType> list_batch_behaviors() {
  return {define_behavior<SplitBatches>("split-batches"),
          define_behavior<FalsifyBatchEchoes>("false-batch-echoes", kNeedsEchoes)};
}

}  // namespace slotlog::adversary
