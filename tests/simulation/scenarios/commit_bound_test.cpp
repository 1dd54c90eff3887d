// The bounds from which a replica concludes that its log is current. One liar can neither falsify
// nor withhold them.
#include "simulation/scenarios/scenario.h"

namespace slotlog::simulation {
namespace {

class CommitBounds : public Scenario {
 protected:
  CommitBounds() {
    parameters_.settings = {.pair_path = GetParam()};
    parameters_.correct_client_count = 1;
    parameters_.resend_timeout = 10ms;
    parameters_.grace_period = 80ms;
  }

  // Whether `id` has committed up to a bound that is later than `time`.
  bool is_current_since(ReplicaId id, MonotonicTime time) {
    const consensus::Status status = get_status(id);
    return std::ranges::any_of(status.commit_bounds, [&](const auto& bound) {
      return bound && bound->time > time &&
             bound->batch_number <= status.committed.position.batch_number;
    });
  }

  bool becomes_current(ReplicaId id, Duration timeout) {
    const MonotonicTime start_time = get_status(id).timer_time;
    return cluster_->run_until([&] { return is_current_since(id, start_time); }, timeout);
  }

  static bool is_between(const Envelope& sent, ReplicaId source, ReplicaId destination) {
    return sent.source == make_address(source) && sent.destination == make_address(destination);
  }

  void exclude_other_follower() {
    cluster_->run_for(2s);
    drop_messages<ViewRequest>(
        [](const Envelope&, const ViewRequest& request) { return is_full_view(request.view); });
    get_replica(kOtherFollower).pause_process();
    commit_orders(3);
    get_replica(kOtherFollower).resume_process();
    wait_for_replication();
    ASSERT_EQ(get_status(kOtherFollower).membership, consensus::Membership::kNonMember);
  }

  // From now on kOtherFollower hears of its peers only the leader's pongs, which repeat its own
  // state. The memory nodes answer it if `reaches_memnodes`.
  void deceive_other_follower(bool reaches_memnodes) {
    const consensus::Status status = get_status(kOtherFollower);
    get_network().set_filter([=, this](const Envelope& sent) {
      if (sent.destination != make_address(kOtherFollower)) return true;
      if (!sent.source.is_replica()) return reaches_memnodes;
      auto message = decode_message<PeerMessage>(sent.bytes).value();
      auto* pong = std::get_if<Pong>(&message);
      if (pong == nullptr || sent.source != make_address(kLeader)) return false;
      pong->state.view = status.view;
      pong->state.is_working = true;
      pong->state.committed = status.committed.position;
      Envelope falsified = sent;
      encode_message<PeerMessage>(message, falsified.bytes);
      deliver_later(falsified, 1us);
      return false;
    });
    commit_orders(3);
  }

  // The pair commits an order without kOtherFollower, and a power loss erases kFollower's commit.
  // The leader then denies the order in its pongs, and claims to work. Its other messages to
  // kFollower arrive if `starts_view`, but the pair commits nothing.
  void erase_commit_of_follower(bool starts_view) {
    parameters_.is_buffer_on_disk = true;
    start_cluster();
    exclude_other_follower();
    cluster_->run_for(1s);
    const LogTip previous_tip = get_status(kOtherFollower).committed;
    const auto is_delivered = [=, this](const Envelope& sent) {
      if (!sent.source.is_replica() || !sent.destination.is_replica()) return true;
      auto message = decode_message<PeerMessage>(sent.bytes).value();
      if (const auto* request = std::get_if<ViewRequest>(&message)) {
        return !is_member(request->view, kOtherFollower);
      }
      if (sent.destination != make_address(kOtherFollower)) return true;
      auto* pong = std::get_if<Pong>(&message);
      if (pong == nullptr) return std::holds_alternative<SealCertificate>(message);
      if (sent.source == make_address(kFollower)) return true;
      pong->state.is_working = true;
      pong->state.committed = previous_tip.position;
      Envelope falsified = sent;
      encode_message<PeerMessage>(message, falsified.bytes);
      deliver_later(falsified, 1us);
      return false;
    };
    get_network().set_filter([=, this](const Envelope& sent) {
      // The follower has synced its vote, and no later sync stores the commit.
      if (GetParam() == consensus::PairPath::kUnsigned && sent.source == make_address(kFollower) &&
          sent.destination.role == Role::kMemnode &&
          sent.bytes[0] == kMessageType<MemnodeRequest, MatchVote> &&
          get_status(kFollower).voted_batch_number > previous_tip.position.batch_number) {
        get_replica(kFollower).set_sync_stalled(true);
      }
      return is_delivered(sent);
    });
    cluster_->set_remaining_orders(1);
    wait_until("the commit", [&] { return get_status(kFollower).committed != previous_tip; });
    get_replica(kFollower).cut_power();
    get_replica(kFollower).set_sync_stalled(false);
    const View previous_view = get_status(kLeader).view;
    get_network().set_filter([=](const Envelope& sent) {
      if (!starts_view && is_between(sent, kLeader, kFollower)) return false;
      if (!sent.source.is_replica() || sent.destination.role != Role::kMemnode)
        return is_delivered(sent);
      const auto request = decode_message<MemnodeRequest>(sent.bytes).value();
      const auto* write = std::get_if<RegisterWrite>(&request);
      return write == nullptr ? !std::holds_alternative<MatchVote>(request)
                              : write->value.certificate.subject.view <= previous_view;
    });
    get_replica(kFollower).start_process();
    // On the signed path, the commit survives this power loss.
    if (GetParam() == consensus::PairPath::kSigned) return;
    ASSERT_EQ(get_status(kFollower).committed, previous_tip);
  }

  // Whether kOtherFollower counts as current within 300 ms although it lacks a commit of the
  // leader.
  bool confirms_outdated_log() {
    const MonotonicTime start_time = get_status(kOtherFollower).timer_time;
    const auto is_outdated_and_current = [&] {
      return is_current_since(kOtherFollower, start_time) &&
             get_status(kOtherFollower).committed != get_status(kLeader).committed;
    };
    return cluster_->run_until(is_outdated_and_current, 300ms);
  }
};

SLOTLOG_INSTANTIATE_SCENARIOS(CommitBounds);

TEST_P(CommitBounds, LiarDoesNotConfirmTheLogOfAnExcludedMember) {
  for (const bool reaches_memnodes : {false, true}) {
    start_cluster();
    wait_for_replication();
    deceive_other_follower(reaches_memnodes);
    EXPECT_FALSE(becomes_current(kOtherFollower, 2s)) << reaches_memnodes;
  }
}

TEST_P(CommitBounds, LiarDoesNotConfirmTheLogOfALaggingNonMember) {
  start_cluster();
  exclude_other_follower();
  deceive_other_follower(/*reaches_memnodes=*/true);
  EXPECT_FALSE(becomes_current(kOtherFollower, 2s));
}

TEST_P(CommitBounds, LiarDoesNotConfirmTheLogOfANonMemberDuringAViewChange) {
  erase_commit_of_follower(/*starts_view=*/false);
  EXPECT_FALSE(confirms_outdated_log());
}

TEST_P(CommitBounds, PeerBoundIncludesTheStartOfTheView) {
  erase_commit_of_follower(/*starts_view=*/true);
  EXPECT_FALSE(confirms_outdated_log());
}

TEST_P(CommitBounds, NonMemberOfALiarsIdlePairBecomesCurrent) {
  start_cluster();
  cluster_->run_for(2s);
  get_network().set_filter([](const Envelope& sent) {
    if (sent.source != make_address(kLeader)) return true;
    if (sent.destination.is_replica()) return sent.destination != make_address(kOtherFollower);
    return sent.bytes[0] != kMessageType<MemnodeRequest, MatchVote>;
  });
  pause_replica(kOtherFollower, 1s);
  cluster_->run_for(2s);
  ASSERT_EQ(get_status(kOtherFollower).membership, consensus::Membership::kNonMember);
  EXPECT_TRUE(becomes_current(kOtherFollower, 600ms));
}

TEST_P(CommitBounds, LatePongsOfAVotingMemberOnlyDelayTheConfirmation) {
  parameters_.settings.min_timeout = 200ms;
  start_cluster();
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  const MonotonicTime start_time = get_status(kFollower).timer_time;
  // The delay grows gradually, so the pongs have no gap.
  drop_messages<Pong>([&](const Envelope& sent, const Pong&) {
    if (sent.source != make_address(kLeader)) return false;
    const Duration elapsed = get_status(kFollower).timer_time - start_time;
    deliver_later(sent, std::min<Duration>(elapsed / 2, 900ms));
    return true;
  });
  const auto commit_orders_for = [this](Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 20ms) {
      commit_orders(1);
      cluster_->run_for(20ms);
    }
  };
  commit_orders_for(2s);
  for (int check_count = 0; check_count < 3; ++check_count) {
    const MonotonicTime check_time = get_status(kFollower).timer_time;
    commit_orders_for(600ms);
    EXPECT_TRUE(is_current_since(kFollower, check_time));
  }
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

TEST_P(CommitBounds, InheritedVoteCoversAnUnstoredCommit) {
  parameters_.is_buffer_on_disk = true;
  start_cluster();
  wait_for_replication();
  const LogTip previous_tip = get_status(kFollower).committed;
  get_network().set_filter([](const Envelope& sent) {
    return sent.destination != make_address(kFollower) || !sent.source.is_replica() ||
           sent.bytes[0] != kMessageType<PeerMessage, Prepared>;
  });
  cluster_->set_remaining_orders(1);
  wait_until("the commit", [&] { return get_status(kLeader).committed != previous_tip; });
  get_network().set_filter([](const Envelope&) { return false; });
  get_replica(kFollower).cut_power();
  get_replica(kFollower).start_process();
  cluster_->run_for(100ms);
  ASSERT_EQ(get_status(kFollower).committed, previous_tip);
  EXPECT_EQ(get_status(kFollower).voted_batch_number, previous_tip.position.batch_number + 1);
}

TEST_P(CommitBounds, PongsOfBothPeersConfirmTheLog) {
  start_cluster();
  exclude_other_follower();
  get_network().set_filter([](const Envelope& sent) {
    return sent.source.is_replica() && sent.bytes[0] != kMessageType<PeerMessage, ViewRequest>;
  });
  for (const ReplicaId id : kReplicaIds) EXPECT_TRUE(becomes_current(id, 100ms));
}

TEST_P(CommitBounds, MemoryNodesConfirmTheLogWithoutOnePeer) {
  start_cluster();
  exclude_other_follower();
  get_network().set_filter([](const Envelope& sent) {
    return !is_between(sent, kLeader, kOtherFollower) && !is_between(sent, kOtherFollower, kLeader);
  });
  for (const ReplicaId id : kReplicaIds) EXPECT_TRUE(becomes_current(id, 600ms));
}

TEST_P(CommitBounds, ClaimOfALaterViewAndBatchOnlyDelaysTheConfirmation) {
  start_cluster();
  get_network().set_filter([this](const Envelope& sent) {
    if (!is_between(sent, kLeader, kFollower)) return true;
    auto message = decode_message<PeerMessage>(sent.bytes).value();
    auto* pong = std::get_if<Pong>(&message);
    if (pong == nullptr) return true;
    pong->state.view = View{get_value(pong->state.view) + 900};
    pong->state.committed.batch_number += 1000;
    Envelope falsified = sent;
    encode_message<PeerMessage>(message, falsified.bytes);
    deliver_later(falsified, 1us);
    return false;
  });
  EXPECT_TRUE(becomes_current(kFollower, 600ms));
}

}  // namespace
}  // namespace slotlog::simulation
