// The rules for attempts and direct blocks, against a scripted leader and a scripted follower.
#include "simulation/scenarios/scripted_peers.h"

namespace slotlog::simulation {
namespace {

class RetractionRules : public ScriptedPeers {
 protected:
  static constexpr View kView = find_next_full_view(kMemberView, kLiar);

  void start_full_view(const Position& start = {}, const PositionCertificate& base = {}) {
    propose_start(kView, start, base);
    const RankedPosition subject{kView, start};
    receive_message(kOtherPeer,
                    Certify{subject, get_authenticator(kOtherPeer).sign_position(subject)});
    ASSERT_EQ(get_last_vote(), subject);
  }

  void vote_for_two_batches() {
    start_replica();
    start_full_view();
    first_ = make_batch({});
    second_ = make_batch(first_.tip);
    for (const Batch& batch : {first_, second_}) propose_batch(kView, batch);
    ASSERT_EQ(get_last_vote().position, second_.tip.position);
  }

  void send_retract(ReplicaId source, const Position& position = {}, std::uint64_t attempt = 0) {
    receive_message(source, Retract{{kView, position}, attempt});
  }
  void send_both_retracts(const Position& position = {}, std::uint64_t attempt = 0) {
    for (const ReplicaId peer : {kLiar, kOtherPeer}) send_retract(peer, position, attempt);
  }
  void send_vote(ReplicaId source, const Batch& batch, std::uint64_t attempt = 0) {
    receive_message(source, Vote{{kView, batch.tip.position}, attempt});
  }

  // Commits the first batch in attempt 1.
  void commit_after_retraction() {
    send_both_retracts();
    propose_batch(kView, first_, 1);
    for (const ReplicaId peer : {kLiar, kOtherPeer}) {
      receive_message(peer, Prepared{{kView, first_.tip.position}});
    }
    ASSERT_EQ(get_status().committed, first_.tip);
  }

  // That is also longer than a wait for an order, and than the interval between two repeats.
  void wait_for_deferral() {
    constexpr Duration kDeferral = std::chrono::milliseconds(20);
    ASSERT_LE(parameters_.settings.get_min_direct_backoff() / 2, kDeferral);
    const MonotonicTime end = now_ + kDeferral;
    while (now_ < end) run_passes();
  }

  // The leader's next block names the order of `batch` by its slot, without waiting for an echo.
  void send_direct_block(const Batch& batch) {
    ByteVector slots;
    append_value(slots, get_slot(batch.descriptor.session));
    receive_lane_message(
        kLiar,
        ProposeBlock{
            .view = kView, .number = batch.parent.batch_number, .slots = slots, .is_direct = true});
  }

  [[nodiscard]] Position get_prepared() const {
    return find_last_message<Prepared>().value_or(Prepared{}).subject.position;
  }
  [[nodiscard]] std::optional<Position> find_retracted() const {
    const std::optional<Retract> retract = find_last_message<Retract>();
    return retract ? std::optional(retract->subject.position) : std::nullopt;
  }
  void expect_attempt(std::uint64_t attempt, const Position& voted) {
    EXPECT_EQ(get_status().attempt, attempt);
    EXPECT_EQ(get_last_vote().position, voted);
  }
  [[nodiscard]] std::uint64_t count_invalid() const {
    return get_status().peers[kLiar].invalid_messages;
  }

  Batch first_;
  Batch second_;
};

TEST_F(RetractionRules, NothingIsPreparedAfterRetract) {
  vote_for_two_batches();
  send_retract(kLiar);
  send_vote(kOtherPeer, second_);
  EXPECT_EQ(find_retracted(), Position{});
  EXPECT_EQ(get_prepared(), Position{});
}

TEST_F(RetractionRules, PreparedPositionIsKept) {
  vote_for_two_batches();
  send_vote(kOtherPeer, first_);
  send_both_retracts();
  EXPECT_EQ(find_retracted(), first_.tip.position);
  expect_attempt(1, first_.tip.position);
}

TEST_F(RetractionRules, UncommittedStartPositionIsKept) {
  start_replica();
  propose_start(kMemberView, {});
  const Batch batch = make_batch({});
  propose_batch(kMemberView, batch);
  start_full_view(batch.tip.position, make_certificate({kMemberView, {}}));
  send_both_retracts();
  EXPECT_EQ(find_retracted(), batch.tip.position);
  expect_attempt(1, batch.tip.position);
}

TEST_F(RetractionRules, PairViewHasNoAttempts) {
  start_replica();
  propose_start(kMemberView, {});
  receive_message(kLiar, Retract{{kMemberView, {}}});
  EXPECT_FALSE(find_retracted());
  EXPECT_EQ(count_invalid(), 1U);
}

TEST_F(RetractionRules, VotedLogIsCutToTheLongestOfAllThreePositions) {
  vote_for_two_batches();
  send_retract(kLiar);
  expect_attempt(0, second_.tip.position);
  send_retract(kOtherPeer, first_.tip.position);
  expect_attempt(1, first_.tip.position);
}

TEST_F(RetractionRules, PositionOffTheVotedLogIsRefused) {
  vote_for_two_batches();
  send_retract(kLiar, make_batch(second_.tip).tip.position);
  EXPECT_FALSE(find_retracted());
  EXPECT_EQ(count_invalid(), 1U);
}

TEST_F(RetractionRules, VoteCountsOnlyInItsAttempt) {
  vote_for_two_batches();
  send_both_retracts();
  propose_batch(kView, first_);
  expect_attempt(1, {});
  propose_batch(kView, first_, 1);
  send_vote(kOtherPeer, first_);
  EXPECT_EQ(get_prepared(), Position{});
  send_vote(kOtherPeer, first_, 1);
  EXPECT_EQ(get_prepared(), first_.tip.position);
}

TEST_F(RetractionRules, RetractCountsOnlyInItsAttempt) {
  vote_for_two_batches();
  commit_after_retraction();
  wait_for_deferral();
  send_both_retracts();
  EXPECT_EQ(get_status().attempt, 1U);
  send_both_retracts({}, 1);
  expect_attempt(2, first_.tip.position);
}

TEST_F(RetractionRules, StoredVoteAlwaysHasItsBatches) {
  vote_for_two_batches();
  before_write_ = [](const SimulatedStore& store) {
    EXPECT_TRUE(store.has_position(store.get_buffer().vote_record.voted.position));
  };
  send_both_retracts(first_.tip.position);
  expect_attempt(1, first_.tip.position);
}

TEST_F(RetractionRules, RetractIsRepeatedUntilBothPeersHaveVotedInTheNextAttempt) {
  vote_for_two_batches();
  send_both_retracts(first_.tip.position);
  for (const ReplicaId peer : {kLiar, kOtherPeer}) {
    forget_messages();
    wait_for_deferral();
    EXPECT_TRUE(find_retracted());
    send_vote(peer, first_, 1);
  }
  forget_messages();
  wait_for_deferral();
  EXPECT_FALSE(find_retracted());
}

TEST_F(RetractionRules, ProposalWithAnotherParentIsNoEvidenceInALaterAttempt) {
  vote_for_two_batches();
  send_both_retracts(first_.tip.position);
  start_batch_number_ = 1;
  Batch other = make_batch(first_.tip);
  other.parent.digest[0] ^= std::byte{1};
  other.descriptor = first_.descriptor;
  propose_batch(kView, other, 1);
  expect_attempt(1, first_.tip.position);
  EXPECT_EQ(count_invalid(), 0U);
}

TEST_F(RetractionRules, NextRetractionWaitsForTheDeferral) {
  vote_for_two_batches();
  commit_after_retraction();
  send_both_retracts({}, 1);
  EXPECT_EQ(get_status().attempt, 1U);
  wait_for_deferral();
  EXPECT_EQ(get_status().attempt, 2U);
}

TEST_F(RetractionRules, NextRetractionWaitsForACommit) {
  vote_for_two_batches();
  send_both_retracts();
  send_both_retracts({}, 1);
  wait_for_deferral();
  EXPECT_EQ(get_status().attempt, 1U);
}

TEST_F(RetractionRules, MissingOrderOfADirectBlockIsReportedAndRetracted) {
  vote_for_two_batches();
  send_direct_block({.parent = second_.tip.position, .descriptor = second_.descriptor});
  wait_for_deferral();
  EXPECT_TRUE(find_last_message<LateOrders>().value_or(LateOrders{}).is_missing);
  EXPECT_TRUE(find_retracted());
  EXPECT_EQ(count_invalid(), 0U);
}

TEST_F(RetractionRules, OtherVersionOfADirectBlockIsRetracted) {
  vote_for_two_batches();
  Batch third = make_batch(second_.tip);
  send_direct_block(third);
  third.block_digest[0] ^= std::byte{1};
  propose_batch(kView, third);
  EXPECT_TRUE(find_retracted());
  EXPECT_EQ(count_invalid(), 0U);
}

}  // namespace
}  // namespace slotlog::simulation
