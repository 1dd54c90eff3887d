// The rules for blocks and cuts, against a scripted leader. Each test ends with an input that the
// replica accepts, or shows that it blamed the leader.
#include "simulation/scenarios/scripted_peers.h"

namespace slotlog::simulation {
namespace {

constexpr SessionId kSession = make_session_id(make_session_slot(FirmId{1}, 0), 1);
constexpr std::array<std::byte, kSessionNonceSize> kPayload{};
constexpr Order kOpen{kSession, 0, EntryType::kSessionOpen, kPayload};
constexpr Order kFirstOrder{kSession, 1, EntryType::kOrder, kPayload};
constexpr Order kSecondOrder{kSession, 2, EntryType::kOrder, kPayload};

class LaneRules : public ScriptedPeers {
 protected:
  void start_member() {
    start_replica();
    propose_start(view_, {});
    hold_orders();
  }

  void hold_orders() {
    for (const Order& order : {kOpen, kFirstOrder, kSecondOrder}) receive_order(order);
  }

  // The result is valid until the next call.
  Order hold_command(const AdminCommand& command) {
    const KeyedHashKeyring keyring(Address{Role::kOperator, 0});
    SignedCommand signed_command{.number = command_count_ + 1, .command = command};
    signed_command.signature = Authenticator(kClusterId, keyring).sign_command(signed_command);
    receive_lane_message(kLiar, CommandRequest{signed_command});
    command_payload_ = encode_command_payload({signed_command});
    return {kCommandSession, make_event_sequence(signed_command.number), EntryType::kAdministration,
            command_payload_};
  }

  static Digest hash_block(std::initializer_list<Order> entries) {
    ByteVector bytes;
    for (const Order& entry : entries) append_value(bytes, entry);
    return compute_block_digest(bytes);
  }

  // Returns the block's digest.
  Digest send_block(std::uint64_t number, std::initializer_list<Order> entries,
                    ReplicaId source = kLiar) {
    ByteVector slots;
    ByteVector descriptors;
    for (const Order& entry : entries) {
      append_value(slots, kDescribedEntry);
      append_value(descriptors,
                   OrderDescriptor{entry.session, entry.sequence, compute_order_digest(entry)});
    }
    receive_lane_message(source, ProposeBlock{view_, number, slots, descriptors, command_count_});
    run_passes();
    return hash_block(entries);
  }

  Position send_cut(const Position& parent, BlockRange range, const std::vector<Digest>& digests) {
    ByteVector ranges;
    append_value(ranges, range);
    receive_message(
        kLiar, Propose{view_, parent, 1, ranges, std::as_bytes(std::span(digests)), 0, is_halted_});
    return compute_position(parent, 1, digests, is_halted_);
  }

  void commit_position(const Position& position) {
    for (const ReplicaId peer : {kLiar, kOtherPeer}) receive_message(peer, Committed{position});
    ASSERT_EQ(get_status().committed.position, position);
  }

  void expect_vote(const Position& position) {
    EXPECT_EQ(get_last_vote(), (RankedPosition{view_, position}));
  }
  void expect_refusal(const Position& last_voted = {}) {
    expect_vote(last_voted);
    EXPECT_GT(get_status().peers[kLiar].invalid_messages, 0U);
  }

  View view_ = kMemberView;
  std::uint64_t command_count_ = 0;
  bool is_halted_ = false;

 private:
  ByteVector command_payload_;
};

TEST_F(LaneRules, CutWaitsForAllOfItsBlocks) {
  start_member();
  const Digest first = send_block(0, {kOpen, kFirstOrder});
  const Position position = send_cut({}, {0, 2}, {first, hash_block({kSecondOrder})});
  expect_vote({});
  send_block(1, {kSecondOrder});
  expect_vote(position);
}

TEST_F(LaneRules, CutWithAFalseMarkOfAHaltIsRefused) {
  start_member();
  is_halted_ = true;
  send_cut({}, {0, 1}, {send_block(0, {kOpen, kFirstOrder})});
  expect_refusal();
}

TEST_F(LaneRules, CutThatSkipsABlockIsRefused) {
  start_member();
  send_block(0, {kOpen});
  send_cut({}, {1, 1}, {send_block(1, {kFirstOrder})});
  expect_refusal();
}

TEST_F(LaneRules, CutThatListsABlockTwiceIsRefused) {
  start_member();
  const Digest first = send_block(0, {kOpen});
  send_block(1, {kFirstOrder});
  send_cut({}, {0, 2}, {first, first});
  expect_refusal();
}

TEST_F(LaneRules, CutThatRepeatsABlockOfItsParentIsRefused) {
  start_member();
  const Digest first = send_block(0, {kOpen});
  const Position parent = send_cut({}, {0, 1}, {first});
  send_block(1, {kFirstOrder});
  send_cut(parent, {0, 1}, {first});
  expect_refusal(parent);
}

TEST_F(LaneRules, CutWithADigestOfNoRangeIsRefused) {
  start_member();
  send_cut({}, {0, 1}, {send_block(0, {kOpen}), hash_block({kFirstOrder})});
  expect_refusal();
}

TEST_F(LaneRules, CutWithARangeBeyondItsDigestsIsRefused) {
  start_member();
  send_cut({}, {0, 2}, {send_block(0, {kOpen})});
  expect_refusal();
}

TEST_F(LaneRules, BlockThatSkipsAnOrderIsRefused) {
  start_member();
  send_cut({}, {0, 1}, {send_block(0, {kOpen, kSecondOrder})});
  expect_refusal();
}

TEST_F(LaneRules, BlockThatRepeatsAnOrderOfAnUncutBlockIsRefused) {
  start_member();
  const Digest first = send_block(0, {kOpen, kFirstOrder});
  send_cut({}, {0, 2}, {first, send_block(1, {kFirstOrder})});
  expect_refusal();
}

TEST_F(LaneRules, BlocksAreBuiltOnceAndInNumberOrder) {
  start_member();
  send_block(1, {kOpen, kFirstOrder});
  const Digest first = send_block(0, {kOpen});
  send_block(0, {kFirstOrder, kSecondOrder});
  expect_vote(send_cut({}, {0, 2}, {first, send_block(1, {kFirstOrder})}));
}

TEST_F(LaneRules, OnlyTheLeadersBlockIsBuilt) {
  start_member();
  send_block(0, {kOpen, kFirstOrder}, kOtherPeer);
  expect_vote(send_cut({}, {0, 1}, {send_block(0, {kOpen})}));
  EXPECT_EQ(get_status().peers[kOtherPeer].invalid_messages, 1U);
}

TEST_F(LaneRules, NewViewRollsTheLaneBackToTheStartPosition) {
  start_member();
  const Position start = send_cut({}, {0, 1}, {send_block(0, {kOpen})});
  send_cut(start, {1, 1}, {send_block(1, {kFirstOrder})});
  send_block(2, {kSecondOrder});
  propose_start(view_ = kLaterMemberView, start);
  expect_vote(send_cut(start, {0, 1}, {send_block(0, {kFirstOrder, kSecondOrder})}));
}

TEST_F(LaneRules, NonMemberBlamesNobodyAndWaitsForAMissingOrder) {
  start_replica();
  show_seal(view_ = kNonMemberView);
  const Position position = send_cut({}, {7, 1}, {send_block(7, {kOpen})});
  hold_orders();
  run_passes();
  commit_position(position);
  EXPECT_EQ(get_status().peers[kLiar].invalid_messages, 0U);
}

// The store never frees a block that follows the last one of a stored batch. It throws if the lane
// keeps such a block.
TEST_F(LaneRules, BlocksOfABatchThatWasStoredAlreadyAreDiscarded) {
  start_member();
  const Position position = send_cut({}, {0, 1}, {send_block(0, {kOpen})});
  show_seal(view_ = kNonMemberView);
  send_cut({}, {0, 1}, {send_block(0, {kOpen})});
  propose_start(view_ = kLaterMemberView, {});
  send_cut({}, {0, 1}, {send_block(0, {kOpen})});
  expect_vote(position);
}

TEST_F(LaneRules, EntryAfterACommandInItsBlockIsRefused) {
  start_member();
  send_cut({}, {0, 1}, {send_block(0, {hold_command({AdminAction::kSuspendFirm, 1}), kOpen})});
  expect_refusal();
}

TEST_F(LaneRules, BlockAfterACommandInItsCutIsRefused) {
  start_member();
  const Digest command = send_block(0, {hold_command({AdminAction::kSuspendFirm, 1})});
  send_cut({}, {0, 2}, {command, send_block(1, {kOpen})});
  expect_refusal();
}

TEST_F(LaneRules, BlockFromBeforeACommandDoesNotFollowIt) {
  start_member();
  const Digest command = send_block(0, {hold_command({AdminAction::kSuspendFirm, 1})});
  const Digest open = send_block(1, {kOpen});
  const Position position = send_cut({}, {0, 1}, {command});
  send_cut(position, {1, 1}, {open});
  expect_vote(position);
  commit_position(position);
  expect_refusal(position);
}

TEST_F(LaneRules, LaneWaitsForACommandOfTheStartPosition) {
  start_member();
  const Position start =
      send_cut({}, {0, 1}, {send_block(0, {hold_command({AdminAction::kResumeFirm, 1})})});
  propose_start(view_ = kLaterMemberView, start);
  const Position position = send_cut(start, {0, 1}, {send_block(0, {kOpen})});
  expect_vote(start);
  command_count_ = 1;
  send_block(0, {kOpen});
  expect_vote(start);
  commit_position(start);
  expect_vote(position);
}

TEST_F(LaneRules, BlockOfAnEarlierCommandCountIsNotBuilt) {
  start_member();
  const Position parent =
      send_cut({}, {0, 1}, {send_block(0, {hold_command({AdminAction::kResumeFirm, 1})})});
  commit_position(parent);
  send_block(0, {kOpen, kFirstOrder});
  send_block(1, {kOpen, kFirstOrder});
  command_count_ = 1;
  const Digest first = send_block(0, {kOpen});
  command_count_ = 0;
  send_block(1, {kFirstOrder, kSecondOrder});
  command_count_ = 1;
  expect_vote(send_cut(parent, {0, 2}, {first, send_block(1, {kFirstOrder})}));
}

// The parameter is whether the replica still derives the command when the liar repeats it.
class RepeatedDerivedCommand : public LaneRules, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, RepeatedDerivedCommand, testing::Bool());

TEST_P(RepeatedDerivedCommand, IsVerifiedAgainAfterItsExpiry) {
  start_member();
  const ByteVector message = encode_change({.generation = 1, .number = 1});
  const AdminCommand command{.action = AdminAction::kChangeMembership,
                             .key = crypto::compute_digest({message})};
  const CommandRequest request{{1, kDerivedCommandSigner, command}, message};
  const ByteVector payload = encode_command_payload(request);
  tested_keyring_.set_derived_command(command);
  receive_lane_message(kLiar, request);
  if (!GetParam()) tested_keyring_.set_derived_command(std::nullopt);
  // The replica asks for the tick that takes the withheld entry's number.
  for (const MonotonicTime end_time = now_ + std::chrono::seconds(5);
       !find_last_message<TickRequest>(); run_passes()) {
    ASSERT_LT(now_, end_time);
  }
  run_passes();
  const Position parent = send_cut(
      {}, {0, 1}, {send_block(0, {{kCommandSession, make_event_sequence(1), EntryType::kTick}})});
  commit_position(parent);
  receive_lane_message(kLiar, request);
  const Order entry{kCommandSession, make_event_sequence(2), EntryType::kAdministration, payload};
  const Position position = send_cut(parent, {1, 1}, {send_block(1, {entry})});
  expect_vote(GetParam() ? position : parent);
}

class VoidingCommand : public LaneRules, public testing::WithParamInterface<AdminAction> {};
INSTANTIATE_TEST_SUITE_P(, VoidingCommand,
                         testing::Values(AdminAction::kSuspendFirm, AdminAction::kRevokeFirm,
                                         AdminAction::kRotateFirmKey, AdminAction::kHalt));

TEST_P(VoidingCommand, EntryThatWasHeldBeforeItIsRefusedAtOnce) {
  start_member();
  const std::uint32_t subject = has_firm_subject(GetParam()) ? 1 : 0;
  const Position parent =
      send_cut({}, {0, 1}, {send_block(0, {hold_command({GetParam(), subject})})});
  commit_position(parent);
  command_count_ = 1;
  send_cut(parent, {0, 1}, {send_block(0, {kOpen, kFirstOrder})});
  expect_refusal(parent);
}

}  // namespace
}  // namespace slotlog::simulation
