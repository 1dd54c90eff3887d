#include "replica/services/log_service_stage.h"

#include <gtest/gtest.h>

#include "link/handshake/connector.h"
#include "link/handshake/listener.h"
#include "unit/replica/test_links.h"
#include "unit/storage/test_replica.h"

namespace slotlog::replica {
namespace {

using namespace protocol;
using link::Role;

constexpr link::PeerIdentity kReplica{Role::kReplica, 0};
constexpr ReplicaId kPeer{1};
constexpr std::size_t kQueuedRequestCount = 20;

// A stage with one committed batch and real links, driven by the test's thread.
class LogServiceStageTest : public testing::TestWithParam<PeerMessage> {
 protected:
  LogServiceStageTest() {
    replica_.start();
    replica_.commit_batches(1);
    stage_.emplace(replica_.get_storage(), channels_);
  }

  std::unique_ptr<link::Link> connect_peer() {
    link::Connector connector(make_credentials({Role::kReplica, get_value(kPeer)}),
                              {endpoint_, kReplica});
    registry_.lend_link(wait_for_link(listener_), channels_.log_service.peer_links);
    return wait_for_link(connector);
  }

  void queue_requests(std::size_t request_count) {
    ByteVector buffer;
    const ByteSpan request = std::visit(
        [&](const auto& message) { return encode_message<PeerMessage>(message, buffer); },
        GetParam());
    for (std::size_t index = 0; index < request_count; ++index) {
      ASSERT_TRUE(channels_.get_peer_channel(kPeer).log_requests.push_bytes(request));
    }
  }

  std::size_t count_responses(link::Link& link) {
    while (stage_->run_pass({}) != 0) {
    }
    std::size_t response_count = 0;
    while (link.receive(read_buffer_)) ++response_count;
    return response_count;
  }

  storage::TestLog log_;
  storage::TestReplica replica_{log_};
  link::Endpoint endpoint_ =
      link::UnixEndpoint{testing::TempDir() + "slotlog-log-service-" + std::to_string(getpid())};
  link::Listener listener_{make_credentials(kReplica), {{endpoint_}, {Role::kReplica}}};
  link::Poller poller_;
  LinkRegistry registry_;
  Channels channels_{ReplicaId{0},
                     storage::kTestFirmCount,
                     {&poller_,
                      {&poller_},
                      &poller_,
                      {&poller_},
                      &poller_,
                      &poller_,
                      &poller_,
                      &poller_,
                      &poller_,
                      &poller_}};
  std::optional<LogServiceStage> stage_;
  ring::ReadBuffer read_buffer_{kMaxPeerMessageSize};
};

TEST_P(LogServiceStageTest, SuccessorGetsNoResponseToTheRequestsOfAReplacedLink) {
  const auto link = connect_peer();
  queue_requests(1);
  ASSERT_EQ(count_responses(*link), 1U);

  queue_requests(kQueuedRequestCount);
  const auto successor_link = connect_peer();
  EXPECT_EQ(count_responses(*successor_link), 0U);
  queue_requests(1);
  EXPECT_EQ(count_responses(*successor_link), 1U);
}

INSTANTIATE_TEST_SUITE_P(Requests, LogServiceStageTest,
                         testing::Values(PeerMessage{FetchRequest{1, 1, {1}, kMaxFetchBytes}},
                                         PeerMessage{PositionQuery{1}}),
                         [](const auto& test) { return test.index == 0 ? "Fetch" : "Position"; });

}  // namespace
}  // namespace slotlog::replica
