// What a correct client receives, and how soon. These use the production timeouts.
#include "simulation/scenarios/scenario.h"

namespace slotlog::simulation {
namespace {

class ClientResponses : public Scenario {
 protected:
  ClientResponses() {
    parameters_.settings = {.pair_path = GetParam()};
    parameters_.correct_client_count = 4;
    parameters_.order_interval = 1ms;
    parameters_.burst_percent = 0;
    parameters_.inbox_capacity = 8192;
    parameters_.resend_timeout = 10ms;
    parameters_.grace_period = 80ms;
  }
};

SLOTLOG_INSTANTIATE_SCENARIOS(ClientResponses);

TEST_P(ClientResponses, CommandIsNotAcknowledgedToAFirm) {
  start_cluster();
  wait_for_replication();
  cluster_->run_for(1ms);
  std::size_t acknowledgment_count = 0;
  get_network().set_filter([&](const Envelope& sent) {
    acknowledgment_count += sent.destination.role == Role::kClient && is_acknowledgment(sent);
    return true;
  });
  commit_command({AdminAction::kResumeFirm, 1});
  EXPECT_EQ(acknowledgment_count, 0U);
}

TEST_P(ClientResponses, CensoredFirstOrderDoesNotWaitForTheTimeoutOfASlowOpen) {
  for (const std::string behavior : {"ignore-unsigned-firm", "censor-firm"}) {
    start_cluster(kLeader, {behavior});
    CorrectClient& client = cluster_->clients[0];
    client.kill_process();
    client.start_process();
    get_network().set_filter([&](const Envelope& sent) {
      const bool has_entry =
          has_unsigned_orders(sent) || sent.bytes[0] == kMessageType<ClientRequest, SignedOrders>;
      return sent.source != client.get_address() || !has_entry;
    });
    cluster_->run_for(500ms);
    get_network().heal_links();
    wait_until("the session opens",
               [&] { return client.get_session().get_status() == SessionStatus::kOpen; });
    get_replica(kLeader).start_misbehaving();
    static_cast<void>(client.take_latencies());
    commit_orders(1);
    EXPECT_LT(client.take_latencies().back() / 1ms, 60) << behavior;
  }
}

}  // namespace
}  // namespace slotlog::simulation
