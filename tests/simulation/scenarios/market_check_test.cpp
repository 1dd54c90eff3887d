// A generation of a market's partition that has started halted.
#include "simulation/scenarios/firm_scenario.h"

namespace slotlog::simulation {
namespace {

using enum AdminAction;

class MarketCheck : public FirmScenario {};

SLOTLOG_INSTANTIATE_SCENARIOS(MarketCheck);

TEST_P(MarketCheck, HaltedGenerationAdmitsOnlyACheckedCloseOrResume) {
  parameters_.settings.halted_generation = kClusterId.generation;
  cluster_ = std::make_unique<Cluster>(parameters_);
  for (FaultyClient& client : cluster_->faulty_clients) client.set_random(false);
  cluster_->start_processes();
  wait_until("the client knows of the halt",
             [&] { return get_client().get_session().check_order(1) == SubmitStatus::kHalted; });
  wait_for_full_view();
  const Order order = make_next_order();
  ByteVector buffer;
  send_request(order);
  send_request(sign_entry(order, buffer));
  for (const AdminCommand& command : {AdminCommand{kResume}, AdminCommand{kCloseDay, 1},
                                      make_checked_command({kResume}, kClusterId.generation + 1)}) {
    const SignedCommand signed_command = cluster_->administrator.sign_command(command);
    for (ReplicaProcess& replica : cluster_->replicas) replica.receive_command(signed_command);
    // A replica keeps one command of an operator until that expires.
    cluster_->run_for(2s);
  }
  EXPECT_EQ(count_type(EntryType::kAdministration), 0U);
  commit_command(make_checked_command({kCloseDay, 1}, kClusterId.generation));
  cluster_->run_for(100ms);
  EXPECT_EQ(count_type(EntryType::kOrder), 0U);

  commit_command(make_checked_command({kResume}, kClusterId.generation));
  commit_command({kHalt});
  commit_command({kResume});
  commit_orders(3);
}

}  // namespace
}  // namespace slotlog::simulation
