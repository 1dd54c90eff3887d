#include "admin/health.h"
#include "admin/node_operations.h"
#include "cli/market_report.h"
#include "cli/operator_command.h"

namespace slotlog::cli {
namespace {

using admin::Json;

class WaitHealthyCommand final : public OperatorCommand {
  void add_own_options(OptionParser& parser) override {
    std::vector<std::string> conditions = admin::list_health_conditions();
    conditions.emplace_back(admin::kAgreementCondition);
    parser.add_option("--ignore", ignored_conditions_, "Do not wait for these conditions")
        .split_at_commas()
        .set_choices(conditions);
    parser.set_footer(
        "Succeeds once any one node may fail without a refusal, and otherwise names what is "
        "missing. Run it before each step of a rolling restart. A market's partitions must also "
        "agree.");
  }

  ExitCode run_market(const Market& market) override {
    const MonotonicTime deadline = MonotonicTime::clock::now() + get_options().timeout;
    const auto outcomes = run_partitions(list_partitions(market));
    const auto is_healthy = [](const PartitionOutcome& outcome) {
      return outcome.exit_code == ExitCode::kSuccess;
    };
    if (std::ranges::all_of(add_missing_partitions(outcomes), is_healthy) &&
        std::ranges::count(ignored_conditions_, admin::kAgreementCondition) == 0) {
      admin::wait_for_agreement(get_options(), deadline);
    }
    return report_outcomes(outcomes);
  }

  Json run_operation(admin::OperatorClient& client) override {
    admin::wait_until_healthy(client, ignored_conditions_);
    return {{"healthy", true}};
  }

  std::vector<std::string> ignored_conditions_;
};

class HandOverCommand final : public OperatorCommand {
  void add_own_options(OptionParser& parser) override {
    parser.add_option("--replica", leader_, "The new leader").set_required().set_range(0, 2);
    parser.set_footer(
        "Needs all three replicas, and takes one view change. The leader stays until it fails or "
        "the next handover.\n\nExample: slotlog hand-over demo --replica 2");
  }

  Json run_operation(admin::OperatorClient& client) override {
    admin::hand_over_leadership(client, protocol::kReplicaIds.at(leader_));
    return {{"leader", leader_}};
  }

  std::uint32_t leader_ = 0;
};

const bool kIsRegistered =
    register_command("wait-healthy", "Wait until any one node can be stopped",
                     std::make_unique<WaitHealthyCommand>()) &&
    register_command("hand-over", "Make another replica the leader",
                     std::make_unique<HandOverCommand>());

}  // namespace
}  // namespace slotlog::cli
