// The engines' records in the log. The checker refuses one that its engine has not sent.
#include "simulation/scenarios/firm_scenario.h"

namespace slotlog::simulation {
namespace {

class EngineRecords : public FirmScenario {
 protected:
  const EngineLedger& get_ledger() { return get_registry().get_engine_ledger(); }
  std::size_t count_ticks() { return count_type(EntryType::kTick); }
  void wait_for_records() {
    wait_until("the records commit", [&] { return cluster_->engines.is_finished(); });
  }
  void send_record(ReplicaId source, ReplicaId destination, const EngineRecord& record) {
    ByteVector buffer;
    send_as(source, destination,
            TickRequest{.record = encode_message<EngineRecord>(record, buffer)});
  }
};

SLOTLOG_INSTANTIATE_SCENARIOS(EngineRecords);

TEST_P(EngineRecords, TwoEqualDigestsCertifyAndEachIsLoggedOnce) {
  start_cluster();
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  const EngineDigest digest = cluster_->engines.make_digest();
  EngineDigest false_digest = digest;
  ++false_digest.output.size;
  cluster_->engines.queue_record(kLeader, false_digest);
  cluster_->engines.queue_record(kFollower, digest);
  wait_for_records();
  EXPECT_EQ(get_ledger().certificates[0], EngineCertificate{});
  cluster_->engines.queue_record(kOtherFollower, digest);
  wait_for_records();
  EXPECT_EQ(get_ledger().certificates[0].digest, digest);
  for (ReplicaProcess& replica : cluster_->replicas) replica.receive_engine_record(digest);
  cluster_->run_for(100ms);
  EXPECT_EQ(count_ticks(), 3U);
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

TEST_P(EngineRecords, TwoEnginesCertifyWithoutTheThirdReplica) {
  start_cluster();
  get_replica(kLeader).kill_process();
  const EngineDigest digest = cluster_->engines.make_digest();
  cluster_->engines.queue_records(digest);
  wait_until("the digest is certified",
             [&] { return get_ledger().certificates[0].digest == digest; });
}

TEST_P(EngineRecords, RecordThatOnlyTheLeaderHoldsDoesNotCommit) {
  start_cluster();
  for (int count = 0; count < 50; ++count) {
    send_record(kFollower, kLeader, cluster_->engines.make_digest());
    cluster_->run_for(1ms);
  }
  EXPECT_EQ(count_ticks(), 0U);
}

TEST_P(EngineRecords, CensoredRecordReplacesTheCensor) {
  start_cluster();
  drop_messages<TickRequest>([](const Envelope& envelope, const TickRequest&) {
    return envelope.destination == make_address(kLeader);
  });
  cluster_->engines.queue_record(kFollower, cluster_->engines.make_digest());
  wait_for_records();
  EXPECT_GT(get_status(kFollower).peers[kLeader].suspicions, 0U);
}

TEST_P(EngineRecords, FloodOfOneEngineStopsUsingTheDiskReserve) {
  start_cluster();
  std::uint32_t version = 0;
  const auto count_requests = [&](ReplicaId engine, int record_count) {
    const std::uint64_t initial_count = get_replica(kOtherFollower).count_reserve_requests();
    for (int count = 0; count < record_count; ++count) {
      cluster_->engines.queue_record(engine, EngineDeclaration{.state_version = ++version});
      wait_for_records();
    }
    cluster_->run_for(100ms);
    return get_replica(kOtherFollower).count_reserve_requests() - initial_count;
  };
  EXPECT_GT(count_requests(kFollower, 300), 0U);
  EXPECT_EQ(count_requests(kFollower, 50), 0U);
  EXPECT_GT(count_requests(kLeader, 50), 0U);
  cluster_->engines.queue_records(cluster_->engines.make_digest());
  wait_for_records();
  EXPECT_GT(count_requests(kFollower, 50), 0U);
}

TEST_P(EngineRecords, FloodOfOneEngineStarvesNoOtherRecord) {
  start_cluster();
  const std::uint64_t view_change_count = cluster_->count_view_changes();
  std::uint32_t version = 0;
  for (std::uint32_t round = 1; round <= 20; ++round) {
    cluster_->engines.queue_record(kFollower, EngineDeclaration{.state_version = round});
    const std::size_t tick_count = count_ticks();
    wait_until("the correct engine's record commits", [&] {
      const EngineDeclaration declaration{.state_version = ++version};
      cluster_->world.events.record_engine_submission({kLeader, declaration});
      get_replica(kLeader).receive_engine_record(declaration);
      return cluster_->engines.is_finished();
    });
    ASSERT_LE(count_ticks() - tick_count, 4U);
  }
  EXPECT_EQ(cluster_->count_view_changes(), view_change_count);
}

}  // namespace
}  // namespace slotlog::simulation
