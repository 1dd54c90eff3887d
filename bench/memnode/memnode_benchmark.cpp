// Times a memory node through its shared-memory links. One thread plays all three replicas.
#include <benchmark/benchmark.h>

#include <thread>

#include "admin/cluster_creation.h"
#include "config/link_setup.h"
#include "memnode/server.h"
#include "protocol/view.h"

namespace slotlog::memnode {
namespace {

using namespace protocol;

constexpr ReplicaId kLeader{0};
constexpr ReplicaId kFollower{1};
constexpr ReplicaId kNonMember{2};
constexpr View kPairView = find_next_view(View{}, kLeader, kFollower);

class ConnectedNode {
 public:
  ConnectedNode() {
    const config::ClusterConfig& config = cluster_.get_config();
    const link::PeerIdentity node{link::Role::kMemnode, 0};
    for (const ReplicaId id : kReplicaIds) {
      link::Connector connector(
          config::load_credentials(config, {link::Role::kReplica, get_value(id)}),
          {.endpoint = config::get_connect_endpoint(config, link::Role::kReplica, node),
           .peer = node});
      while (!(links_[id] = connector.take_link())) std::this_thread::yield();
    }
  }

  void send_request(ReplicaId source, const MemnodeRequest& request) {
    links_[source]->send(encode_message<MemnodeRequest>(request, encode_buffer_));
    links_[source]->flush();
  }

  // Reads the answers that have arrived, and returns the highest matched batch number so far.
  std::uint64_t poll_matched(ReplicaId member) {
    while (const auto message = links_[member]->receive(read_buffer_)) {
      static_cast<void>(dispatch_message<MemnodeResponse>(*message, [&](const auto& answer) {
        matched_[member] = answer.matched.position.batch_number;
      }));
    }
    return matched_[member];
  }

 private:
  admin::TemporaryCluster cluster_{{.firm_count = 1}};
  Server server_{cluster_.get_config(), MemnodeId{0}};
  std::jthread thread_{[this](const std::stop_token& token) {
    const std::stop_callback callback(token, [this] { server_.request_stop(); });
    server_.run_until_stopped();
  }};
  PerReplica<std::unique_ptr<link::Link>> links_;
  PerReplica<std::uint64_t> matched_;
  ring::ReadBuffer read_buffer_{link::kMaxRecordBytes};
  ByteVector encode_buffer_;
};

// One iteration is one batch: a vote of each member. With depth 1, its time is the round trip.
void match_votes(benchmark::State& state) {
  const auto depth = static_cast<std::uint64_t>(state.range(0));
  ConnectedNode node;
  std::uint64_t batch_number = 0;
  while (state.KeepRunning()) {
    for (std::int64_t count = 0; count < state.range(1); ++count) {
      node.send_request(kNonMember, RegisterRead{});
    }
    ++batch_number;
    for (const ReplicaId member : {kLeader, kFollower}) {
      node.send_request(member, MatchVote{.subject = {kPairView, {batch_number}}});
    }
    for (const ReplicaId member : {kLeader, kFollower}) {
      while (node.poll_matched(member) + depth <= batch_number) {
      }
    }
  }
  state.SetItemsProcessed(2 * state.iterations());
}

BENCHMARK(match_votes)
    ->ArgNames({"depth", "flood_reads"})
    ->Args({1, 0})
    ->Args({kPipelineDepth, 0})
    ->Args({1, 64})
    ->UseRealTime();

}  // namespace
}  // namespace slotlog::memnode
