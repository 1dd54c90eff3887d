// Feeds a memory node arbitrary requests of one replica, which must not affect what others wrote.
#include "fuzz/fuzz_support.h"
#include "memnode/memory_node.h"
#include "protocol/codec.h"
#include "simulation/model/keyed_hash_keyring.h"

namespace slotlog::fuzz {
namespace {

using namespace protocol;

constexpr ReplicaId kLiar{0};

class CheckingEnvironment final : public memnode::Environment {
 public:
  void save_state(const memnode::NodeState& state) override {
    memnode::NodeState expected;
    expected.registers[kLiar] = state.registers[kLiar];
    expected.claims[kLiar] = state.claims[kLiar];
    expected.owners[kLiar] = state.owners[kLiar];
    check_property(state == expected, "a replica alone changes only its own register");
  }
  void send_to_replica(ReplicaId replica, ByteSpan message) override {
    check_property(replica == kLiar && decode_message<MemnodeResponse>(message).has_value(),
                   "only the requester gets an answer, and it is well-formed");
  }
  void send_to_node(MemnodeId node, ByteSpan message) override {
    queried_nodes_.push_back(node);
    const auto decoded = decode_message<memnode::NodeMessage>(message);
    const auto* request = decoded ? std::get_if<memnode::JoinRequest>(&*decoded) : nullptr;
    check_property(request != nullptr && request->epoch == Epoch{},
                   "a replica's request makes a ready node only read the other nodes");
  }
  [[nodiscard]] WallTime get_wall_time() const override { return WallTime(std::chrono::hours(1)); }

  std::vector<MemnodeId> take_queried_nodes() { return std::exchange(queried_nodes_, {}); }

 private:
  std::vector<MemnodeId> queried_nodes_;
};

// Each request is as long as its first byte implies, so that most of them are well-formed.
std::size_t get_request_size(std::byte type) {
  const std::array sizes{get_encoded_size(MatchVote{}), get_encoded_size(RegisterRead{}),
                         get_encoded_size(RegisterWrite{}), get_encoded_size(RegisterClaim{})};
  const auto index = std::to_integer<std::size_t>(type);
  return 1 + (index < sizes.size() ? sizes[index] : index);
}

// The counter that `request` claims, or else 0.
std::uint64_t get_claimed_counter(ByteSpan request) {
  const auto decoded = decode_message<MemnodeRequest>(request);
  if (!decoded) return 0;
  if (const auto* claim = std::get_if<RegisterClaim>(&*decoded)) return get_value(claim->counter);
  const auto* write = std::get_if<RegisterWrite>(&*decoded);
  return write == nullptr ? 0 : get_value(write->value.epoch);
}

void feed_requests(ByteSpan input) {
  const simulation::KeyedHashKeyring keyring(simulation::make_address(MemnodeId{}));
  const Authenticator authenticator(simulation::kClusterId, keyring);
  CheckingEnvironment environment;
  memnode::MemoryNode node({}, {}, memnode::NodeState{}, authenticator, environment);
  for (MonotonicTime now; !input.empty(); now += memnode::kRaiseInterval / 2) {
    const std::size_t size = std::min(get_request_size(input[0]), input.size());
    const memnode::NodeState old_state = node.get_state();
    node.handle_replica_message(kLiar, input.first(size), now);
    node.finish_pass(now);
    const std::uint64_t old_counter = get_value(old_state.claims[kLiar].counter);
    const std::uint64_t counter = get_value(node.get_state().claims[kLiar].counter);
    check_property(counter - old_counter <= kMaxEpochRaise,
                   "a counter never falls, and its increase is bounded");
    const Epoch epoch = node.get_state().registers[kLiar].epoch;
    check_property(epoch == old_state.registers[kLiar].epoch || get_value(epoch) == counter,
                   "an epoch changes only to the counter");
    std::vector<MemnodeId> expected_nodes;
    if (old_counter < counter && counter < get_claimed_counter(input.first(size))) {
      expected_nodes = {MemnodeId{1}, MemnodeId{2}};
    }
    check_property(environment.take_queried_nodes() == expected_nodes,
                   "only a claim that reaches its bound queries the other nodes, once each");
    input = input.subspan(size);
  }
}

}  // namespace
}  // namespace slotlog::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  slotlog::fuzz::feed_requests(slotlog::fuzz::cast_to_bytes(data, size));
  return 0;
}
