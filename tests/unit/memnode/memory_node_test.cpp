#include "memnode/memory_node.h"

#include <gtest/gtest.h>

#include "protocol/codec.h"
#include "protocol/view.h"
#include "simulation/model/keyed_hash_keyring.h"

namespace slotlog::memnode {
namespace {

using namespace protocol;
using namespace std::chrono_literals;
using simulation::kClusterId;
using simulation::KeyedHashKeyring;
using simulation::make_address;

constexpr ReplicaId kLeader{0};
constexpr ReplicaId kFollower{1};
constexpr ReplicaId kNonMember{2};
constexpr StartNonce kFirstNonce{std::byte{1}};
constexpr StartNonce kSecondNonce{std::byte{2}};
constexpr View kPairView = find_next_view(View{}, kLeader, kFollower);

RankedPosition make_subject(std::uint64_t batch_number, int branch = 0, View view = kPairView) {
  return {view, {batch_number, {static_cast<std::byte>(branch)}}};
}

PositionCertificate make_certificate(const RankedPosition& subject) {
  PositionCertificate certificate{subject};
  for (const ReplicaId signer : {kLeader, kFollower}) {
    const KeyedHashKeyring keyring(make_address(signer));
    certificate.signatures[signer] = Authenticator(kClusterId, keyring).sign_position(subject);
  }
  return certificate;
}

// One node with its saved state and its undelivered outputs.
class TestNode final : public Environment {
 public:
  explicit TestNode(std::uint8_t id = 0, std::optional<NodeState> state = NodeState{})
      : saved(state), id_(MemnodeId{id}), node_(id_, {}, saved, authenticator_, *this) {}

  void send_request(ReplicaId source, const MemnodeRequest& request) {
    ByteVector buffer;
    node_.handle_replica_message(source, encode_message<MemnodeRequest>(request, buffer), now);
    node_.finish_pass(now);
  }
  // Returns the owner's register in the answer.
  Register write_register(ReplicaId owner, const Register& value) {
    send_request(owner, RegisterWrite{{}, value});
    return std::get<RegisterAnswer>(responses[owner].back()).registers[owner];
  }
  RegisterAnswer send_claim(const Claim& claim, Duration process_age = {}) {
    send_request(kLeader, RegisterClaim{{claim.nonce},
                                        claim.counter,
                                        static_cast<std::uint64_t>(process_age.count())});
    return std::get<RegisterAnswer>(responses[kLeader].back());
  }
  // Claims and raises epoch 1 for a process that has just started.
  void start_owner() {
    send_claim({Epoch{1}, kFirstNonce});
    send_request(kLeader, RegisterWrite{{kFirstNonce}, {Epoch{1}}});
  }
  bool has_younger_owner(Duration process_age) {
    return send_claim({Epoch{}, kSecondNonce}, process_age).has_younger_owner;
  }
  void send_vote(ReplicaId source, const RankedPosition& subject, Epoch epoch = {}) {
    send_request(source, MatchVote{{.counter = ++vote_count_}, epoch, subject});
  }
  // Delivers this node's messages for `other`.
  void deliver_to(TestNode& other) {
    node_.finish_pass(now);
    for (const ByteVector& message : std::exchange(node_messages_[other.id_], {})) {
      other.node_.handle_node_message(id_, message);
    }
    other.node_.finish_pass(now);
  }
  void run_round_trip(TestNode& other) {
    deliver_to(other);
    other.deliver_to(*this);
  }
  MemoryNode& get_node() { return node_; }

  void save_state(const NodeState& state) override { saved = state; }
  void send_to_replica(ReplicaId replica, ByteSpan message) override {
    EXPECT_EQ(saved, node_.get_state()) << "an answer precedes the save";
    responses[replica].push_back(
        decode_message<MemnodeResponse>(message).value_or(MemnodeResponse{}));
  }
  void send_to_node(MemnodeId node, ByteSpan message) override {
    node_messages_[node].emplace_back(message.begin(), message.end());
  }
  [[nodiscard]] WallTime get_wall_time() const override { return wall_time; }

  std::optional<NodeState> saved;
  PerReplica<std::vector<MemnodeResponse>> responses;
  MonotonicTime now{std::chrono::hours(1)};
  WallTime wall_time{std::chrono::hours(1000)};

 private:
  MemnodeId id_;
  KeyedHashKeyring keyring_{make_address(id_)};
  Authenticator authenticator_{kClusterId, keyring_};
  MemoryNode node_;
  std::uint64_t vote_count_ = 0;
  PerMemnode<std::vector<ByteVector>> node_messages_;
};

TEST(Registers, RepeatedOldWriteLowersNoField) {
  TestNode node;
  const Register older{Epoch{1}, {View{3}}, {make_subject(1)}};
  const Register newer{Epoch{1}, {View{12}}, {make_subject(2)}};
  node.write_register(kLeader, older);
  EXPECT_EQ(node.write_register(kLeader, newer), newer);
  EXPECT_EQ(node.write_register(kLeader, older), newer);
  EXPECT_EQ(node.get_node().get_state().registers[kFollower], Register{});
}

TEST(Registers, WriteWaitsForTheChangesThatItsSignaturesNeed) {
  TestNode node;
  const RegisterWrite write{{}, {Epoch{1}, {View{3}}}, 2};
  node.get_node().raise_change_count(1);
  node.send_request(kLeader, write);
  EXPECT_TRUE(node.responses[kLeader].empty());
  node.get_node().raise_change_count(2);
  node.send_request(kLeader, write);
  EXPECT_EQ(node.saved.value().registers[kLeader], write.value);
}

TEST(Registers, OlderEpochIsRefused) {
  TestNode node;
  const Register raised{Epoch{2}};
  node.write_register(kLeader, raised);
  EXPECT_EQ(node.write_register(kLeader, {Epoch{1}, {View{3}}}), raised);

  node.send_vote(kLeader, make_subject(1), Epoch{1});
  node.send_vote(kFollower, make_subject(1));
  EXPECT_TRUE(std::holds_alternative<RegisterAnswer>(node.responses[kLeader].back()));
  EXPECT_EQ(node.get_node().get_state().matched, RankedPosition{});
}

TEST(Registers, RaiseIsBounded) {
  TestNode node;
  EXPECT_EQ(node.write_register(kLeader, {Epoch{UINT64_MAX}, {View{3}}}), Register{});
  EXPECT_EQ(node.send_claim({Epoch{UINT64_MAX}}).claim.counter, Epoch{2 * kMaxEpochRaise});
}

TEST(Claims, EachCounterIsGrantedOnce) {
  TestNode node;
  const Claim first{Epoch{2}, kFirstNonce};
  EXPECT_EQ(node.send_claim(first).claim, first);
  EXPECT_EQ(node.send_claim({Epoch{2}, kSecondNonce}).claim, first);
  EXPECT_EQ(node.send_claim({Epoch{1}, kSecondNonce}).claim, first);
  EXPECT_EQ(TestNode(0, node.saved).send_claim({Epoch{2}, kSecondNonce}).claim, first);
}

TEST(Claims, ClaimRefusesALowerRaiseButNotTheStoredEpoch) {
  TestNode node;
  node.start_owner();
  node.send_claim({Epoch{3}, kSecondNonce});
  EXPECT_EQ(node.write_register(kLeader, {Epoch{2}}).epoch, Epoch{1});
  EXPECT_EQ(node.write_register(kLeader, {Epoch{1}, {View{3}}}).seal.view, View{3});
  EXPECT_EQ(node.write_register(kLeader, {Epoch{3}}).epoch, Epoch{3});
}

TEST(Claims, StartOfTheOwnerSurvivesARestart) {
  TestNode node;
  node.start_owner();
  TestNode restarted(0, node.saved);
  restarted.wall_time += 10s;
  EXPECT_TRUE(restarted.has_younger_owner(11s));
  EXPECT_FALSE(restarted.has_younger_owner(9s));
  EXPECT_FALSE(restarted.has_younger_owner(10001ms)) << "the clocks' rates may differ";
}

TEST(Claims, OwnerIsNotYoungerAfterABackwardStepOrAKeyChange) {
  TestNode node;
  node.start_owner();
  node.wall_time -= 1h;
  EXPECT_FALSE(node.has_younger_owner(1s));
  node.wall_time += 1h;
  EXPECT_TRUE(node.has_younger_owner(1s));
  node.get_node().set_link_key(kLeader, {std::byte{1}});
  EXPECT_FALSE(node.has_younger_owner(1s));
}

TEST(Registers, RaiseClearsOnlyInvalidFields) {
  TestNode node;
  const PositionCertificate valid = make_certificate(make_subject(7));
  node.write_register(kLeader, {Epoch{1}, {View{UINT64_MAX}}, valid});
  EXPECT_EQ(node.write_register(kLeader, {Epoch{2}}), (Register{Epoch{2}, {}, valid}));
}

TEST(Registers, RaisesAreRateLimitedPerReplica) {
  TestNode node;
  for (std::uint64_t epoch = 1; epoch <= 100; ++epoch) node.write_register(kLeader, {Epoch{epoch}});
  EXPECT_EQ(node.get_node().get_state().registers[kLeader].epoch, Epoch{kRaiseBurst});
  EXPECT_EQ(node.write_register(kFollower, {Epoch{1}}).epoch, Epoch{1});
  node.now += kRaiseInterval;
  EXPECT_EQ(node.write_register(kLeader, {Epoch{100}}).epoch, Epoch{100});
}

TEST(Registers, FloodFillsOnlyTheSendersShareOfAPass) {
  TestNode node;
  ByteVector read;
  encode_message<MemnodeRequest>(RegisterRead{}, read);
  for (int count = 0; count < 100; ++count) {
    node.get_node().handle_replica_message(kLeader, read, {});
  }
  EXPECT_FALSE(node.get_node().can_accept_message(kLeader));
  node.send_request(kFollower, RegisterRead{});
  EXPECT_EQ(node.responses[kLeader].size(), kMaxPendingAnswers);
  EXPECT_EQ(node.responses[kFollower].size(), 1U);
}

TEST(Matching, BothMembersLearnOfAMatchUnderTheirOwnIds) {
  TestNode node;
  node.write_register(kNonMember, {Epoch{}, {View{20}}});
  node.send_vote(kLeader, make_subject(1));
  node.send_vote(kLeader, make_subject(2));
  EXPECT_TRUE(node.responses[kLeader].empty());
  node.send_vote(kFollower, make_subject(1));
  for (const auto& [member, counter] : {std::pair(kLeader, 2U), {kFollower, 3U}}) {
    const auto& answer = std::get<MatchAnswer>(node.responses[member].at(0));
    EXPECT_EQ(answer.matched, make_subject(1));
    EXPECT_EQ(answer.id.counter, counter);
    EXPECT_EQ(answer.seal_views[kNonMember], View{20});
  }
}

TEST(Matching, NeedsTheSameViewAndDigestFromBothMembers) {
  TestNode node;
  node.send_vote(kLeader, make_subject(1));
  node.send_vote(kLeader, make_subject(1));
  node.send_vote(kNonMember, make_subject(1));
  node.send_vote(kFollower, make_subject(1, /*branch=*/1));
  node.send_vote(kFollower, make_subject(1, 0, find_next_view(kPairView, kLeader, kFollower)));
  EXPECT_EQ(node.get_node().get_state().matched, RankedPosition{});
  EXPECT_EQ(node.get_node().get_counters(kNonMember).malformed_messages, 1U);
}

TEST(Matching, SecondPositionForABatchIsRefused) {
  TestNode node;
  node.send_vote(kLeader, make_subject(1));
  node.send_vote(kLeader, make_subject(1, /*branch=*/1));
  node.send_vote(kFollower, make_subject(1));
  EXPECT_EQ(node.get_node().get_state().matched, make_subject(1));
  EXPECT_EQ(std::get<MatchAnswer>(node.responses[kLeader].at(0)).id.counter, 1U);
  EXPECT_EQ(node.get_node().get_counters(kLeader).refused_requests, 1U);
}

TEST(Matching, OldVotesLowerNothingAndGetAnAnswer) {
  TestNode node;
  for (const std::uint64_t batch_number : {5, 4}) {
    for (const ReplicaId id : {kLeader, kFollower}) node.send_vote(id, make_subject(batch_number));
  }
  ASSERT_EQ(node.responses[kLeader].size(), 2U);
  EXPECT_EQ(std::get<MatchAnswer>(node.responses[kLeader].back()).matched, make_subject(5));
}

TEST(Matching, KeepsTwoPipelineDepthsOfVotes) {
  TestNode node;
  for (std::uint64_t batch_number = 1; batch_number <= 2 * kPipelineDepth; ++batch_number) {
    node.send_vote(kLeader, make_subject(batch_number));
  }
  node.send_vote(kFollower, make_subject(1));
  EXPECT_EQ(node.get_node().get_state().matched, make_subject(1));
}

TEST(Rejoin, BlankNodeAnswersOnlyAfterItRaisedAndMergedAtBothOthers) {
  TestNode blank(0, std::nullopt);
  TestNode first(1);
  TestNode second(2, NodeState{.node_epochs = {{Epoch{4}, Epoch{}, Epoch{1}}}});
  blank.run_round_trip(first);
  blank.run_round_trip(second);

  const Register value{Epoch{1}, {}, make_certificate(make_subject(3))};
  first.write_register(kLeader, value);
  for (const ReplicaId id : {kFollower, kLeader}) second.send_vote(id, make_subject(9));
  blank.run_round_trip(first);
  blank.send_request(kLeader, RegisterRead{});
  EXPECT_TRUE(blank.responses[kLeader].empty());
  EXPECT_FALSE(blank.saved);

  blank.run_round_trip(second);
  const NodeState expected{
      {{Epoch{5}, Epoch{}, Epoch{1}}}, {{value}}, make_subject(9), {{Claim{Epoch{1}}}}};
  EXPECT_EQ(blank.saved, expected);
  EXPECT_EQ(first.saved.value_or(NodeState{}).node_epochs[MemnodeId{0}], Epoch{5});
  EXPECT_EQ(second.saved.value_or(NodeState{}).node_epochs[MemnodeId{0}], Epoch{5});
}

TEST(Rejoin, KeepsTheOwnerAndTheHighestCounterWithoutItsNonce) {
  TestNode blank(0, std::nullopt);
  TestNode first(1);
  TestNode second(2);
  first.start_owner();
  second.send_claim({Epoch{5}, kSecondNonce});
  for (TestNode* other : {&first, &second, &first, &second}) blank.run_round_trip(*other);
  EXPECT_EQ(blank.send_claim({Epoch{5}, kSecondNonce}).claim, Claim{Epoch{5}});
  EXPECT_TRUE(blank.has_younger_owner(1s));
}

TEST(Rejoin, InvalidCertificateOfOneNodeHidesNoValidOne) {
  TestNode blank(0, std::nullopt);
  TestNode first(1);
  TestNode second(2);
  first.write_register(kLeader, {Epoch{1}, {}, {make_subject(1000)}});
  const Register successor{Epoch{2}, {}, make_certificate(make_subject(3))};
  second.write_register(kLeader, successor);
  for (TestNode* other : {&first, &second, &first, &second}) blank.run_round_trip(*other);
  EXPECT_EQ(blank.saved.value_or(NodeState{}).registers[kLeader], successor);
}

TEST(Rejoin, OutdatedNodeBecomesBlankAndRejoins) {
  const NodeState current{.node_epochs = {{Epoch{1}}}, .matched = make_subject(9)};
  TestNode outdated(0);
  TestNode first(1, current);
  TestNode second(2, current);
  outdated.get_node().start_epoch_check();
  outdated.run_round_trip(first);
  EXPECT_FALSE(outdated.get_node().is_ready());
  for (TestNode* other : {&second, &first, &second}) outdated.run_round_trip(*other);
  EXPECT_TRUE(outdated.get_node().is_ready());
  EXPECT_EQ(outdated.saved, (NodeState{.node_epochs = {{Epoch{2}}}, .matched = make_subject(9)}));
}

TEST(Rejoin, CurrentNodeAnswersDuringItsCheckAndKeepsItsEpoch) {
  TestNode node(0);
  TestNode first(1);
  TestNode second(2);
  node.get_node().start_epoch_check();
  node.run_round_trip(first);
  EXPECT_TRUE(node.get_node().is_waiting_for(MemnodeId{2}));
  node.send_request(kLeader, RegisterRead{});
  EXPECT_EQ(node.responses[kLeader].size(), 1U);
  for (TestNode* other : {&second, &first, &second}) node.run_round_trip(*other);
  EXPECT_FALSE(node.get_node().is_waiting_for(MemnodeId{2}));
  for (const TestNode* each : {&node, &first, &second}) EXPECT_EQ(each->saved, NodeState{});
}

// A write that only the blank node and the outdated node's later epoch held would be lost.
TEST(Rejoin, OutdatedNodeDoesNotCountAsASource) {
  TestNode blank(0, std::nullopt);
  TestNode outdated(1);
  TestNode intact(2, NodeState{.node_epochs = {{Epoch{}, Epoch{1}}}});
  for (int round = 0; round < 5; ++round) {
    blank.now += std::chrono::seconds(1);
    blank.run_round_trip(outdated);
    blank.run_round_trip(intact);
  }
  EXPECT_FALSE(blank.get_node().is_ready());
}

TEST(Rejoin, TwoBlankNodesStayBlank) {
  TestNode blank(0, std::nullopt);
  TestNode other_blank(1, std::nullopt);
  TestNode intact(2);
  for (int round = 0; round < 5; ++round) {
    blank.now += std::chrono::seconds(1);
    blank.run_round_trip(other_blank);
    blank.run_round_trip(intact);
  }
  EXPECT_FALSE(blank.get_node().is_ready());
}

}  // namespace
}  // namespace slotlog::memnode
