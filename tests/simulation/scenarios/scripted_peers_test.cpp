// One safety rule per test: the replica refuses the wrong input, and then accepts the right one.
#include "simulation/scenarios/scripted_peers.h"

namespace slotlog::simulation {
namespace {

TEST_F(ScriptedPeers, DepthLimitCountsFromTheCommittedPositionInEveryView) {
  parameters_.settings.depth_limit_bytes = 2 * kRecordSize;
  start_replica();
  propose_start(kMemberView, {});
  const Batch first = make_batch({});
  const Batch second = make_batch(first.tip);
  const Batch third = make_batch(second.tip);
  for (const Batch& batch : {first, second, third}) propose_batch(kMemberView, batch);
  EXPECT_EQ(get_last_vote().position, second.tip.position);

  propose_start(kLaterMemberView, second.tip.position);
  propose_batch(kLaterMemberView, third);
  EXPECT_EQ(get_last_vote(), (RankedPosition{kLaterMemberView, second.tip.position}));

  for (const ReplicaId peer : {kLiar, kOtherPeer}) {
    receive_message(peer, Committed{first.tip.position});
  }
  propose_batch(kLaterMemberView, third);
  EXPECT_EQ(get_last_vote().position, third.tip.position);
}

TEST_F(ScriptedPeers, TimestampBeyondTheClockSkewGetsNoVote) {
  start_replica();
  propose_start(kMemberView, {});
  const auto get_max_timestamp = [&]() -> std::uint64_t {
    return (now_.time_since_epoch() + parameters_.settings.max_clock_skew).count();
  };
  propose_batch(kMemberView, make_batch({}, get_max_timestamp() + 1));
  EXPECT_EQ(get_last_vote().position, Position{});
  propose_batch(kMemberView, make_batch({}, get_max_timestamp()));
  EXPECT_EQ(get_last_vote().position.batch_number, 1U);
}

// The leader's heartbeats show nothing wrong.
TEST_F(ScriptedPeers, LaggingTimestampGetsNoVote) {
  now_ += std::chrono::hours(1);
  start_replica();
  for (int count = 0; count < 150; ++count) run_passes();
  propose_start(kMemberView, {});
  const std::uint64_t now_ns = now_.time_since_epoch().count();
  receive_message(kOtherPeer, Pong{{.wall_time_ns = now_ns}});
  propose_batch(kMemberView, make_batch({}, now_ns - 2'000'000'000));
  EXPECT_EQ(get_last_vote().position, Position{});
  propose_batch(kMemberView, make_batch({}, now_ns));
  EXPECT_EQ(get_last_vote().position.batch_number, 1U);
}

// Until the first pong the pings are far apart, and that pong shortens the other peer's timeout
// too.
TEST_F(ScriptedPeers, MemberThatMissedTheOnlyPingGetsTimeToAnswerTheNext) {
  parameters_.settings.max_timeout = std::chrono::seconds(1);
  start_replica();
  propose_start(kMemberView, {});
  while (find_last_message<Ping>().value().state.view != kMemberView) run_passes();
  const Heartbeat ping = find_last_message<Ping>().value().state;
  run_passes();
  receive_message(kOtherPeer, Pong{ping});
  EXPECT_EQ(get_status().peers[kLiar].suspicions, 0U);
  for (int count = 0; count < 200; ++count) run_passes();
  EXPECT_GT(get_status().peers[kLiar].suspicions, 0U);
}

// The retry timeout is 80 ms and the ping interval 20 ms. The view starts just after a ping.
TEST_F(ScriptedPeers, SilentMemberGetsHalfATimeoutFromTheFirstPingOfAView) {
  using std::chrono::milliseconds;
  parameters_.settings.min_retry_timeout = milliseconds(80);
  parameters_.settings.min_timeout = parameters_.settings.max_timeout = milliseconds(240);
  start_replica();
  const auto wait_for_ping = [&] {
    forget_messages();
    while (!find_last_message<Ping>()) run_passes();
    return find_last_message<Ping>().value().state;
  };
  for (int count = 0; count < 20; ++count) receive_message(kOtherPeer, Pong{wait_for_ping()});
  propose_start(kMemberView, {});
  ASSERT_EQ(wait_for_ping().view, kMemberView);
  const MonotonicTime ping_time = now_;
  while (now_ < ping_time + milliseconds(38)) run_passes();
  EXPECT_EQ(get_status().peers[kLiar].suspicions, 0U);
  while (now_ < ping_time + milliseconds(42)) run_passes();
  EXPECT_GT(get_status().peers[kLiar].suspicions, 0U);
}

// A non-member stores the leader's batches without the checks of a vote.
TEST_F(ScriptedPeers, StoredBatchThatWasNeitherVotedNorCertifiedStartsNoView) {
  start_replica();
  show_seal(kNonMemberView);
  const Batch batch = make_batch({});
  propose_batch(kNonMemberView, batch);
  propose_start(kLaterMemberView, batch.tip.position);
  EXPECT_EQ(get_last_signed(), RankedPosition{});

  registers_[kOtherPeer].certificate = make_certificate({kNonMemberView, batch.tip.position});
  const View view = find_next_view(kLaterMemberView, kLiar, kTested);
  propose_start(view, batch.tip.position);
  EXPECT_EQ(get_last_signed(), (RankedPosition{view, batch.tip.position}));
}

TEST_F(ScriptedPeers, StartPositionBelowTheBaseIsNotSigned) {
  start_replica();
  propose_start(kMemberView, {});
  const Batch batch = make_batch({});
  propose_batch(kMemberView, batch);
  registers_[kOtherPeer].certificate = make_certificate({kMemberView, batch.tip.position});
  propose_start(kLaterMemberView, {});
  EXPECT_EQ(get_last_signed().view, kMemberView);

  const View view = find_next_view(kLaterMemberView, kLiar, kTested);
  propose_start(view, batch.tip.position);
  EXPECT_EQ(get_last_signed(), (RankedPosition{view, batch.tip.position}));
}

TEST_F(ScriptedPeers, AnswersThatLackTheOwnSealStartNoView) {
  start_replica();
  for (const View view : {kMemberView, find_next_full_view(kMemberView, kLiar)}) {
    applies_writes_ = false;
    propose_start(view, {});
    EXPECT_LT(get_last_signed().view, view);
    applies_writes_ = true;
    for (int count = 0; count < 10; ++count) run_passes();
    EXPECT_EQ(get_last_signed().view, view);
  }
}

// The forged certificate outranks the true one, and would let the view drop the certified batch.
TEST_F(ScriptedPeers, ForgedCertificateIsNoBaseWhetherReadOrShown) {
  start_replica();
  propose_start(kMemberView, {});
  const Batch batch = make_batch({});
  propose_batch(kMemberView, batch);
  const PositionCertificate certificate = make_certificate({kMemberView, batch.tip.position});
  const PositionCertificate forged{{kNonMemberView, {}}};
  registers_[kOtherPeer].certificate = certificate;
  registers_[kLiar].certificate = forged;
  show_seal(kLaterMemberView);
  receive_message(kLiar, ViewState{.view = kLaterMemberView, .unread_node = MemnodeId{2}});
  EXPECT_EQ(find_last_message<ViewState>().value().certificate, certificate);
  receive_message(kLiar, ViewState{kLaterMemberView, forged, {}, {}, MemnodeId{2}});
  EXPECT_EQ(find_last_message<ViewState>().value().certificate, certificate);
  EXPECT_EQ(get_status().peers[kLiar].invalid_messages, 2U);
}

TEST_F(ScriptedPeers, VotedBatchOutlivesAConflictingProposalToTheNonMember) {
  start_replica();
  propose_start(kMemberView, {});
  const Batch voted = make_batch({}, 1);
  propose_batch(kMemberView, voted);
  show_seal(kNonMemberView);
  propose_batch(kNonMemberView, make_batch({}, 2));
  receive_message(kOtherPeer, FetchRequest{1, 1, voted.tip.position});
  EXPECT_TRUE(std::ranges::equal(find_last_message<FetchResponse>().value().records, voted.record));
}

TEST_F(ScriptedPeers, NonMemberCommitsOnlyAValidCertificate) {
  start_replica();
  show_seal(kNonMemberView);
  const Batch batch = make_batch({});
  propose_batch(kNonMemberView, batch);
  receive_message(kLiar, Committed{batch.tip.position});
  const RankedPosition subject{kNonMemberView, batch.tip.position};
  for (const bool is_valid : {false, true}) {
    receive_message(is_valid ? kOtherPeer : kLiar,
                    is_valid ? make_certificate(subject) : PositionCertificate{subject});
    for (int count = 0; count < 50; ++count) run_passes();
    EXPECT_EQ(get_status().committed, is_valid ? batch.tip : LogTip{});
  }
}

TEST_F(ScriptedPeers, RecoveringPeersHeartbeatIsNoCommitReport) {
  start_replica();
  propose_start(kMemberView, {});
  const Batch batch = make_batch({});
  propose_batch(kMemberView, batch);
  receive_message(kLiar, Committed{batch.tip.position});
  for (const bool is_recovering : {true, false}) {
    receive_message(kOtherPeer,
                    Ping{{.is_recovering = is_recovering, .committed = batch.tip.position}});
    EXPECT_EQ(get_status().committed, is_recovering ? LogTip{} : batch.tip);
  }
}

TEST_F(ScriptedPeers, OwnSignatureWithoutARecordShowsTheDiskToBeOld) {
  registers_[kLiar].certificate = make_certificate({kMemberView, {}});
  start_replica();
  EXPECT_EQ(get_status().membership, consensus::Membership::kRecovering);
}

TEST_F(ScriptedPeers, ForgedSignatureDoesNotMakeAReplicaRecover) {
  registers_[kLiar].certificate = {{kMemberView, {}}};
  start_replica();
  EXPECT_EQ(get_status().membership, consensus::Membership::kMember);
}

class ScriptedFetch : public ScriptedPeers {
 protected:
  // Returns a batch that only the liar claims to be committed.
  Batch fetch_batch() {
    start_replica();
    Batch batch = make_batch({});
    // The reports make the replica fetch, and confirm nothing.
    for (const ReplicaId peer : {kLiar, kOtherPeer}) receive_message(peer, Committed{Position{9}});
    receive_message(kLiar, Pong{find_last_message<Ping>().value().state});
    for (int count = 0; count < 5; ++count) run_passes();
    const std::uint64_t request_id = find_last_message<FetchRequest>().value().request_id;
    receive_message(kLiar, FetchResponse{request_id, true, true, batch.record});
    return batch;
  }
};

class ScriptedCheckpoint : public ScriptedFetch, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(IsValid, ScriptedCheckpoint, testing::Bool());

TEST_P(ScriptedCheckpoint, FetchedBatchCommitsOnlyUnderAValidCertificate) {
  const bool is_valid = GetParam();
  const Batch batch = fetch_batch();
  const Checkpoint checkpoint{batch.tip.position};
  receive_message(
      kLiar, CheckpointCertificate{
                 checkpoint,
                 {kLiar, kOtherPeer},
                 {get_authenticator(kLiar).sign_checkpoint(checkpoint),
                  get_authenticator(is_valid ? kOtherPeer : kLiar).sign_checkpoint(checkpoint)}});
  EXPECT_EQ(get_status().committed, is_valid ? batch.tip : LogTip{});
}

TEST_F(ScriptedFetch, CertificateOfAFormerKeyCommitsNothing) {
  const Batch batch = fetch_batch();
  const Checkpoint checkpoint{batch.tip.position};
  CheckpointCertificate certificate{checkpoint,
                                    {kLiar, kOtherPeer},
                                    {get_authenticator(kLiar).sign_checkpoint(checkpoint),
                                     get_authenticator(kOtherPeer).sign_checkpoint(checkpoint)}};
  std::ranges::reverse(certificate.signatures[1]);
  ASSERT_TRUE(get_authenticator(kTested).verify_certificate(certificate));
  receive_message(kLiar, certificate);
  EXPECT_EQ(get_status().committed, LogTip{});
  EXPECT_EQ(find_last_message<CheckpointQuery>().value_or(CheckpointQuery{}).batch_number, 1U);
  receive_message(kOtherPeer, PositionAnswer{batch.tip.position});
  EXPECT_EQ(get_status().committed, batch.tip);
}

}  // namespace
}  // namespace slotlog::simulation
