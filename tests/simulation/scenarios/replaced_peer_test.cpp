#include "simulation/scenarios/scripted_peers.h"

namespace slotlog::simulation {
namespace {

// kOtherPeer lies until its key is retired, or it is reinstalled before a view starts. kLiar lies
// afterwards.
class ReplacedPeer : public ScriptedPeers {
 protected:
  void start_non_member() {
    start_replica();
    show_seal(kNonMemberView);
  }

  // Makes the replica fetch, and answers its latest requests with `batch`.
  void serve_batch(ReplicaId source, const Batch& batch) {
    const Heartbeat state{.ping_time_ns = find_last_message<Ping>().value().state.ping_time_ns,
                          .committed = {.batch_number = 100}};
    for (const ReplicaId peer : {source, get_third_replica(kTested, source)}) {
      receive_message(peer, Pong{state});
    }
    for (int count = 0; count < 3; ++count) run_passes();
    // Each peer's requests have their own numbers, and the replica ignores all but the current one.
    for (std::uint64_t request_id = 1; request_id < 10; ++request_id) {
      receive_core_message(source, FetchResponse{request_id, true, true, batch.record});
    }
    run_passes();
  }

  void expect_commit_needs_current_report(const Batch& batch) {
    EXPECT_EQ(get_status().committed, LogTip{});
    serve_batch(kLiar, batch);
    receive_message(kOtherPeer, PositionAnswer{batch.tip.position});
    EXPECT_EQ(get_status().committed, batch.tip);
  }
};

TEST_F(ReplacedPeer, ItsReportConfirmsNoFetchedBatch) {
  start_non_member();
  const Batch forged = make_batch({});
  receive_message(kOtherPeer, Committed{forged.tip.position});
  propose_start(kLaterMemberView, {});
  serve_batch(kLiar, forged);
  expect_commit_needs_current_report(forged);
}

TEST_F(ReplacedPeer, ItsStagedBatchIsNotConfirmedByAReport) {
  start_non_member();
  const Batch forged = make_batch({});
  serve_batch(kOtherPeer, forged);
  clear_commit_claims();
  receive_message(kLiar, Committed{forged.tip.position});
  receive_message(kLiar, PositionAnswer{forged.tip.position});
  propose_start(kLaterMemberView, {});
  expect_commit_needs_current_report(forged);
}

}  // namespace
}  // namespace slotlog::simulation
