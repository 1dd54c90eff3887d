// A start hangs at each of its requests, while another process of that replica confirms an epoch.
#include <gtest/gtest-spi.h>

#include "simulation/model/keyed_hash_keyring.h"
#include "simulation/scenarios/scenario.h"

namespace slotlog::simulation {
namespace {

enum class Interruption : std::uint8_t { kNone, kKill, kShutdown };

class OverlappingStarts : public Scenario {
 protected:
  // Delays the requests after the first `request_count`. False if the start has confirmed its epoch
  // without them.
  bool start_until_request(std::size_t request_count) {
    start_cluster();
    ReplicaProcess& replica = get_replica(kFollower);
    replica.kill_process();
    delayed_requests_.clear();
    get_network().set_filter([this, request_count](const Envelope& envelope) mutable {
      if (envelope.source != make_address(kFollower) ||
          envelope.destination.role != Role::kMemnode) {
        return true;
      }
      if (request_count == 0) {
        delayed_requests_.push_back(envelope);
        return false;
      }
      --request_count;
      return true;
    });
    replica.start_process();
    cluster_->run_for(20ms);
    return get_status(kFollower).is_starting;
  }

  Epoch get_node_epoch(std::size_t node) {
    return cluster_->memnodes[node].get_live_state().registers[kFollower].epoch;
  }

  void raise_epoch(const std::array<std::size_t, 2>& nodes, Epoch epoch,
                   const SealCertificate& seal = {}) {
    ByteVector buffer;
    const ByteSpan write = encode_message<MemnodeRequest>(RegisterWrite{{}, {epoch, seal}}, buffer);
    for (const std::size_t node : nodes) {
      get_network().deliver_message({make_address(kFollower),
                                     cluster_->memnodes[node].get_address(),
                                     {write.begin(), write.end()}});
      wait_until("the node holds the epoch", [&] { return get_node_epoch(node) == epoch; });
    }
  }

  static SealCertificate make_full_seal(View floor) {
    SealCertificate seal{find_next_full_view(floor, kLeader)};
    for (const ReplicaId signer : kReplicaIds) {
      const KeyedHashKeyring keyring(make_address(signer));
      seal.signatures[signer] = Authenticator(kClusterId, keyring).sign_view_request(seal.view);
    }
    return seal;
  }

  // The writes to nodes 1 and 2 that precede a replacement's first vote.
  void admit_replacement(Epoch epoch) {
    View read_view{};
    for (const std::size_t node : {1U, 2U}) {
      for (const Register& stored : cluster_->memnodes[node].get_live_state().registers.values) {
        read_view = std::max(read_view, stored.seal.view);
      }
    }
    raise_epoch({1, 2}, epoch, make_full_seal(read_view));
  }

  // Waits for the result of the start.
  bool starts_intact() {
    const auto is_intact = [&] {
      const consensus::Status status = get_status(kFollower);
      return !status.is_superseded && status.membership != consensus::Membership::kRecovering;
    };
    wait_until("the start has a result",
               [&] { return !is_intact() || !get_status(kFollower).is_starting; });
    return is_intact();
  }

  // A memory node of release 0.3.0 ignores them.
  void remove_write_conditions() {
    for (Envelope& request : delayed_requests_) {
      auto decoded = decode_message<MemnodeRequest>(request.bytes);
      if (auto* write = std::get_if<RegisterWrite>(&decoded.value())) {
        write->id.counter = write->id.get_sequence_number();
        ByteVector buffer;
        const ByteSpan bytes = encode_message<MemnodeRequest>(*write, buffer);
        request.bytes.assign(bytes.begin(), bytes.end());
      }
    }
  }

  void resume_start(Interruption interruption) {
    ReplicaProcess& replica = get_replica(kFollower);
    if (interruption == Interruption::kKill) replica.kill_process();
    if (interruption == Interruption::kShutdown) replica.shut_down();
    get_network().heal_links();
    for (const Envelope& request : delayed_requests_) get_network().deliver_message(request);
    cluster_->run_for(1ms);
    if (interruption != Interruption::kNone) replica.start_process();
  }

 private:
  std::vector<Envelope> delayed_requests_;
};
SLOTLOG_INSTANTIATE_SCENARIOS(OverlappingStarts);

// The other process adds 1 to the epoch that it reads, as release 0.3.0 does. Above a base, that is
// also the lowest epoch that a simultaneous start can draw.
TEST_P(OverlappingStarts, StartIsNotIntactAfterAnotherProcessConfirmedAnEpoch) {
  for (const Interruption interruption :
       {Interruption::kNone, Interruption::kKill, Interruption::kShutdown}) {
    for (const std::array<std::size_t, 2> nodes : {std::array<std::size_t, 2>{0, 1}, {1, 2}}) {
      std::size_t request_count = 0;
      for (; start_until_request(request_count); ++request_count) {
        const Epoch read_epoch = std::max(get_node_epoch(nodes[0]), get_node_epoch(nodes[1]));
        raise_epoch(nodes, Epoch{get_value(read_epoch) + 1});
        resume_start(interruption);
        EXPECT_FALSE(starts_intact())
            << "request_count " << request_count << ", first node " << nodes[0] << ", interruption "
            << static_cast<int>(interruption);
      }
      EXPECT_GT(request_count, 6U);
    }
  }
}

TEST_P(OverlappingStarts, BaseOfAThirdProcessDoesNotHideAReplacement) {
  ASSERT_TRUE(start_until_request(3));
  const Epoch epoch = get_node_epoch(0);
  admit_replacement(Epoch{get_value(epoch) + 1});
  raise_epoch({1, 2}, get_next_range_base(epoch));
  resume_start(Interruption::kNone);
  EXPECT_FALSE(starts_intact());
}

// Expected to fail: a base does not show which epoch it has replaced, and a replacement that has
// not voted has written no seal.
TEST_P(OverlappingStarts, BaseOfAThirdProcessHidesAnEpochOfTheEarlierRelease) {
  ASSERT_TRUE(start_until_request(3));
  const Epoch epoch = get_node_epoch(0);
  raise_epoch({0, 1}, Epoch{get_value(epoch) + 1});
  raise_epoch({0, 1}, get_next_range_base(epoch));
  resume_start(Interruption::kNone);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(starts_intact()), "starts_intact");
}

TEST_P(OverlappingStarts, UnwrittenSealDoesNotHideAReplacement) {
  start_cluster();
  ReplicaProcess& replica = get_replica(kFollower);
  replica.stop_and_get_image().buffer.value().view_record.seal = make_full_seal(View{90});
  const Epoch epoch = get_node_epoch(0);
  const Epoch base = get_next_range_base(epoch);
  get_network().set_filter([&](const Envelope& envelope) {
    return envelope.source != replica.get_address() || replica.get_image().disk.epoch < base;
  });
  replica.start_process();
  wait_until("the base is stored", [&] { return replica.get_image().disk.epoch == base; });
  admit_replacement(Epoch{get_value(epoch) + 1});
  raise_epoch({1, 2}, base);
  resume_start(Interruption::kNone);
  EXPECT_FALSE(starts_intact());
}

TEST_P(OverlappingStarts, UnconditionalWriteDoesNotHideAReplacement) {
  for (const Interruption interruption :
       {Interruption::kNone, Interruption::kKill, Interruption::kShutdown}) {
    std::size_t request_count = 0;
    for (; start_until_request(request_count); ++request_count) {
      admit_replacement(Epoch{get_value(std::max(get_node_epoch(1), get_node_epoch(2))) + 1});
      remove_write_conditions();
      resume_start(interruption);
      EXPECT_FALSE(starts_intact()) << request_count << ", " << static_cast<int>(interruption);
    }
    EXPECT_GT(request_count, 6U);
  }
}

TEST_P(OverlappingStarts, EpochThatANodeCopiedDoesNotHideAReplacement) {
  for (std::size_t request_count = 0;; ++request_count) {
    ASSERT_TRUE(start_until_request(request_count));
    const Epoch base = get_node_epoch(1);
    if (get_node_epoch(0) > base && get_range_base(get_node_epoch(0)) == base) break;
  }
  admit_replacement(Epoch{get_value(get_node_epoch(1)) + 1});
  cluster_->memnodes[1].erase_state();
  cluster_->memnodes[1].start_process();
  wait_until("the node has rejoined", [&] { return !cluster_->memnodes[1].is_blank(); });
  cluster_->memnodes[2].kill_process();
  resume_start(Interruption::kNone);
  EXPECT_FALSE(starts_intact());
}

TEST_P(OverlappingStarts, IntactAndWipedStartsDrawFromDifferentHalves) {
  start_cluster();
  ReplicaProcess& replica = get_replica(kFollower);
  for (int start_index = 0; start_index < 16; ++start_index) {
    const bool is_wiped = start_index >= 8;
    MachineImage& image = replica.stop_and_get_image();
    if (is_wiped) image = {.disk = {}};
    replica.start_process();
    wait_until("the start completes", [&] { return !get_status(kFollower).is_starting; });
    const std::uint64_t offset = get_value(replica.get_image().disk.epoch) % kEpochRangeSize;
    EXPECT_EQ(offset > kEpochRangeSize / 2, is_wiped) << start_index;
  }
}

TEST_P(OverlappingStarts, InterruptedStartAloneStaysIntact) {
  for (const Interruption interruption : {Interruption::kKill, Interruption::kShutdown}) {
    for (std::size_t request_count = 0; start_until_request(request_count); ++request_count) {
      cluster_->memnodes[1].kill_process();
      resume_start(interruption);
      wait_until("the start completes", [&] { return !get_status(kFollower).is_starting; });
      EXPECT_NE(get_status(kFollower).membership, consensus::Membership::kRecovering)
          << request_count;
    }
  }
}

TEST_P(OverlappingStarts, StartThatAdoptedASealStaysIntactAfterAKill) {
  for (std::size_t request_count = 0; start_until_request(0) && request_count < 24;
       ++request_count) {
    ReplicaProcess& replica = get_replica(kFollower);
    commit_orders(1);
    ASSERT_FALSE(is_full_view(get_status(kLeader).view));
    get_network().set_filter([&, sent_count = std::size_t{0}](const Envelope& envelope) mutable {
      return envelope.source != replica.get_address() || sent_count++ < request_count;
    });
    cluster_->run_for(20ms);
    resume_start(Interruption::kKill);
    EXPECT_TRUE(starts_intact()) << request_count;
  }
}

TEST_P(OverlappingStarts, InvalidSealOfALyingPredecessorIsNoDamage) {
  start_cluster();
  get_replica(kFollower).kill_process();
  raise_epoch({0, 1}, get_node_epoch(0), SealCertificate{View{900}});
  get_replica(kFollower).start_process();
  EXPECT_TRUE(starts_intact());
}

TEST_P(OverlappingStarts, SealOfAnInterruptedStartOfTheEarlierReleaseIsNoDamage) {
  for (const auto& [has_stored_base, is_killed_again] :
       {std::pair(false, false), {false, true}, {true, false}}) {
    cluster_ = std::make_unique<Cluster>(parameters_);
    for (MemnodeProcess& node : cluster_->memnodes) node.start_process();
    ReplicaProcess& replica = get_replica(kFollower);
    Disk& disk = replica.stop_and_get_image().disk;
    disk.shutdown_record.value().epoch = Epoch{1};
    disk.epoch = Epoch{has_stored_base ? kEpochRangeSize : 1};
    raise_epoch({0, 1}, Epoch{1}, make_full_seal(View{9}));
    if (has_stored_base) raise_epoch({2, 2}, Epoch{1}, make_full_seal(View{9}));
    replica.start_process();
    if (is_killed_again) {
      wait_until("the base is raised", [&] { return get_node_epoch(0) > Epoch{1}; });
      resume_start(Interruption::kKill);
    }
    EXPECT_TRUE(starts_intact()) << has_stored_base << is_killed_again;
  }
}

// Expected to fail: a register does not show which process raised it.
TEST_P(OverlappingStarts, StartThatDrawsAnotherProcessesEpochIsSuperseded) {
  Epoch drawn_epoch{};
  for (std::size_t request_count = 0;
       drawn_epoch == get_range_base(drawn_epoch) || drawn_epoch <= get_node_epoch(0);
       ++request_count) {
    ASSERT_TRUE(start_until_request(request_count));
    drawn_epoch = get_replica(kFollower).get_image().disk.epoch;
  }
  raise_epoch({1, 2}, drawn_epoch);
  resume_start(Interruption::kNone);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(starts_intact()), "starts_intact");
}

// Expected to fail: a running replica does not raise its epoch.
TEST_P(OverlappingStarts, NodeThatTheLoserRaisedAnswersTheSurvivor) {
  start_cluster();
  raise_epoch({0, 0}, Epoch{get_value(get_node_epoch(0)) + 1});
  cluster_->run_for(8s);
  const consensus::Status status = get_status(kFollower);
  ASSERT_TRUE(status.is_memnode_answering[MemnodeId{1}]);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(status.is_memnode_answering[MemnodeId{0}]),
                          "is_memnode_answering");
}

// Expected to fail: release 0.3.0 ends a partial raise above a base, like another process's epoch.
TEST_P(OverlappingStarts, StartCompletesAfterAPartialRaiseOfTheEarlierRelease) {
  start_cluster();
  ReplicaProcess& replica = get_replica(kFollower);
  cluster_->memnodes[0].kill_process();
  replica.kill_process();
  replica.start_process();
  ASSERT_TRUE(starts_intact());
  replica.kill_process();
  cluster_->run_for(1ms);
  cluster_->memnodes[0].start_process();
  raise_epoch({0, 0}, Epoch{get_value(get_range_base(get_node_epoch(1))) + 1});
  cluster_->memnodes[2].kill_process();
  replica.start_process();
  cluster_->run_for(3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(get_status(kFollower).is_starting), "is_starting");
  cluster_->memnodes[2].start_process();
  EXPECT_TRUE(starts_intact());
}

}  // namespace
}  // namespace slotlog::simulation
