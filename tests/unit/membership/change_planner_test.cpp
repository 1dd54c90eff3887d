#include "membership/change_planner.h"

#include <gtest/gtest-spi.h>

#include "membership/silence_tracker.h"
#include "protocol/view.h"
#include "unit/membership/membership_fixture.h"

namespace slotlog::membership {
namespace {

using namespace protocol;
using namespace std::chrono_literals;

constexpr ReplicaId kSelf{0};
constexpr ReplicaId kLost{1};
constexpr ReplicaId kPartner{2};
constexpr View kPairView = find_next_view(View{9}, kSelf, kPartner);
constexpr Reachability kReplicaLost{.is_replica_lost = {{false, true, false}}, .reached_spares = 3};

// Replica 0 plans. It, replica 2 and the memory nodes 0 and 2 have lost replica 1.
class ChangePlannerTest : public MembershipFixture {
 protected:
  ChangePlannerTest() { reset_observation(); }

  void reset_observation() {
    const std::uint64_t number = config_.membership_changes.size();
    const MembershipAnswer answer{.number = number,
                                  .reachability = kReplicaLost,
                                  .memnode = {.number = number, .is_ready = true},
                                  .replica = {.number = number}};
    observation_ = {std::make_shared<config::ClusterConfig>(config_),
                    kReplicaLost,
                    {{std::nullopt, std::nullopt, answer}},
                    {{answer, std::nullopt, answer}}};
  }
  void log_change(const MembershipChange& change) {
    registry_.apply_command({.command = {AdminAction::kChangeMembership}}, LogIndex{50},
                            encode_change(change));
  }
  void complete_change(const MembershipChange& change) {
    log_change(change);
    config::apply_change(config_, sign_change(change));
    reset_observation();
  }
  // Both members then work without replica 1, and two memory nodes have fenced it.
  void begin_replacement() {
    complete_change(make_promotion(kLostReplica));
    get_partner().replica.exclusion_view = kPairView;
  }
  Plan make_plan() { return planner_.make_plan(observation_, registry_, log_, now_); }
  MembershipAnswer& get_partner() { return observation_.replicas[kPartner].value(); }
  MembershipAnswer& get_memnode(std::uint8_t id) {
    return observation_.memnodes[MemnodeId{id}].value();
  }

  Ed25519Keyring keyring_{first_keys_[0], {}, {}};
  ChangePlanner planner_{kSelf, keyring_};
  Observation observation_;
  Registry registry_;
  LogState log_{true, kPairView, {.position = {100}, .next_index = LogIndex{1000}}};
  MonotonicTime now_{1h};
};

TEST_F(ChangePlannerTest, PromotionIsSubmittedOnceThePartnerDerivesIt) {
  const Plan plan = make_plan();
  EXPECT_EQ(plan.derived, make_promotion(kLostReplica));
  EXPECT_FALSE(plan.is_agreed);
  get_partner().replica.proposal = plan.report.proposal;
  EXPECT_TRUE(make_plan().is_agreed);
}

TEST_F(ChangePlannerTest, NodeThatThisReplicaReachesKeepsItsSeat) {
  observation_.reachability.is_replica_lost = {};
  EXPECT_FALSE(make_plan().derived);
}

TEST_F(ChangePlannerTest, NodeThatOneOfTwoMemoryNodesReachesKeepsItsSeat) {
  get_memnode(0).reachability.is_replica_lost = {};
  EXPECT_FALSE(make_plan().derived);
}

TEST_F(ChangePlannerTest, BlankMemoryNodePermitsNoPromotion) {
  get_memnode(2).memnode.is_ready = false;
  EXPECT_FALSE(make_plan().derived);
}

TEST_F(ChangePlannerTest, UnreachableSpareIsSkipped) {
  get_partner().reachability.reached_spares = 2;
  EXPECT_EQ(make_plan().derived, make_promotion(kLostReplica, 1));
}

TEST_F(ChangePlannerTest, MaintenancePreventsAPromotion) {
  complete_change(config::make_change(config_, ChangeKind::kBeginMaintenance, 0));
  EXPECT_FALSE(make_plan().derived);
  complete_change(config::make_change(config_, ChangeKind::kEndMaintenance, 0));
  EXPECT_TRUE(make_plan().derived);
}

TEST_F(ChangePlannerTest, LyingMemberOnlyDelaysTheSubmission) {
  log_.view = View{9};
  get_partner().replica.proposal = make_plan().report.proposal;
  EXPECT_FALSE(make_plan().is_agreed);
  now_ += ChangePlanner::kAgreementTimeout;
  EXPECT_TRUE(make_plan().is_agreed);
}

TEST_F(ChangePlannerTest, OnlyACommittedChangeIsSigned) {
  const MembershipChange change = make_promotion(kLostReplica);
  get_partner().replica.signature = sign_change(make_promotion(kLostReplica, 1)).signatures[1];
  EXPECT_EQ(make_plan().report.signature, Signature{});
  log_change(change);
  EXPECT_FALSE(make_plan().certified);
  EXPECT_FALSE(make_plan().derived);
  get_partner().replica.signature = sign_change(change).signatures[1];
  EXPECT_EQ(make_plan().certified, sign_change(change));
}

TEST_F(ChangePlannerTest, FinishNeedsBothPeersInOneViewWithoutTheKeyAfterItsRetirement) {
  begin_replacement();
  const LogState log = log_;
  for (const LogState& other :
       {LogState{false, kPairView, log.committed},
        LogState{true, find_next_view(kPairView, kSelf, kPartner), log.committed},
        LogState{true, kPairView, {.next_index = LogIndex{50}}}}) {
    log_ = other;
    EXPECT_FALSE(make_plan().derived);
  }
  log_ = log;
  log_.view = get_partner().replica.exclusion_view = find_next_full_view(kPairView, kLost);
  EXPECT_FALSE(make_plan().derived);
  log_.view = get_partner().replica.exclusion_view = kPairView;
  EXPECT_EQ(make_plan().derived.value().last_view, kPairView);
}

TEST_F(ChangePlannerTest, FinishNeedsTheFenceOfTwoMemoryNodes) {
  begin_replacement();
  get_memnode(0).memnode.number = 0;
  EXPECT_FALSE(make_plan().derived);
}

TEST_F(ChangePlannerTest, FenceOfAMemoryNodeThatHasSinceLostItsStateDoesNotCount) {
  begin_replacement();
  get_memnode(0).memnode.node_epochs[MemnodeId{2}] = Epoch{1};
  EXPECT_FALSE(make_plan().derived);
}

TEST_F(ChangePlannerTest, FinishWaitsForAViewAboveTheOldHoldersSeal) {
  begin_replacement();
  get_memnode(2).memnode.fenced_seal_view = find_next_view(kPairView, kPartner, kLost);
  EXPECT_FALSE(make_plan().derived);
}

TEST_F(ChangePlannerTest, InflatedClaimNeverBecomesTheBound) {
  begin_replacement();
  get_partner().replica.exclusion_batch_number = 150;
  EXPECT_FALSE(make_plan().derived);
  log_.committed.position.batch_number = 200;
  EXPECT_EQ(make_plan().derived.value().last_batch_number, 150U);
  get_partner().replica.exclusion_batch_number = 1;
  EXPECT_EQ(make_plan().derived.value().last_batch_number, 100U);
}

class SilenceTrackerTest : public MembershipFixture {
 protected:
  // Replica 0 hears the nodes of `host_ids`. Returns whether it has then lost replica 1.
  bool run_for(Duration duration, const std::vector<std::uint32_t>& host_ids,
               Duration step = 200ms) {
    Reachability reachability;
    for (const MonotonicTime end = now_ + duration; now_ < end;) {
      now_ += step;
      for (const link::PeerIdentity& node : config::list_nodes()) {
        if (std::ranges::count(host_ids, node.id) == 0) continue;
        tracker_.add_contact(config_.find_public_key(node).value(), now_);
      }
      reachability = tracker_.update_reachability(config_, now_);
    }
    return reachability.is_replica_lost[kLost];
  }

  SilenceTracker tracker_{first_keys_[0].get_public_key()};
  MonotonicTime now_{1h};
};

TEST_F(SilenceTrackerTest, NodeIsLostAfterTheTimeoutUntilItIsHeard) {
  run_for(200ms, {0, 1, 2});
  EXPECT_FALSE(run_for(9s, {0, 2}));
  EXPECT_TRUE(run_for(2s, {0, 2}));
  EXPECT_FALSE(run_for(200ms, {0, 1, 2}));
  EXPECT_FALSE(run_for(9s, {0, 2}));
}

TEST_F(SilenceTrackerTest, NodeThatStartsLateGetsALongerTimeout) {
  EXPECT_FALSE(run_for(59s, {0, 2}));
  EXPECT_TRUE(run_for(2s, {0, 2}));
}

// Expected to fail: a host that is still starting is as silent as one that was lost during the
// stop.
TEST_F(SilenceTrackerTest, NodeThatStartsMinutesLateKeepsItsSeat) {
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(run_for(2min, {0, 2})), "run_for");
}

TEST_F(SilenceTrackerTest, OwnIsolationDoesNotCount) {
  run_for(200ms, {0, 1, 2});
  run_for(1min, {0});
  EXPECT_FALSE(run_for(5s, {0, 2}));
}

TEST_F(SilenceTrackerTest, OwnPauseDoesNotCount) {
  run_for(1s, {0, 1, 2});
  EXPECT_FALSE(run_for(1min, {0, 2}, 1min));
}

}  // namespace
}  // namespace slotlog::membership
