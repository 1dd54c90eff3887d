#include <fmt/format.h>

#include "admin/key_change.h"
#include "admin/market_state.h"
#include "admin/partition_addition.h"
#include "base/errors.h"
#include "cli/command.h"
#include "config/market.h"
#include "config/membership.h"
#include "gateway/gateway_key.h"
#include "gateway/user_commands.h"
#include "gateway/user_import.h"

namespace slotlog::cli {
namespace {

class AddPartitionCommand final : public Command {
 public:
  void add_options(OptionParser& parser) override {
    parser.add_cluster_directory(options_.cluster_directory);
    parser.add_option("--partition", partition_, "Its number: the market's present partition count")
        .set_required()
        .set_range(1, config::kMaxPartitionCount - 1);
    parser.add_option("--hosts", placement_.replica_hosts, "Hosts of its replicas")
        .split_at_commas()
        .set_value_name("A,B,C");
    parser.add_option("--memnode-hosts", placement_.memnode_hosts, "Hosts of its memory nodes")
        .split_at_commas()
        .set_value_name("D,E,F");
    parser.add_flag("--colocate-memnodes", placement_.colocates_memnodes, "As for `init`");
    parser.add_option("--base-port", placement_.base_port,
                      "Its first port (default: the one after the market's highest)");
    parser.add_option("--set", assignments_, "A setting that differs from that of partition 0")
        .set_value_name("KEY=VALUE");
    parser.add_flag(
        "--replace-lost", replaces_lost_,
        "The logs name this partition, but it is lost without a copy: create it with no orders");
    parser.add_option("--operator", options_.operator_id, "Use the key operator-N");
    parser.add_option("--timeout", options_.timeout, "Fail after this long without progress")
        .set_range(0.1, 1e6);
    parser.set_footer(
        "Creates DIR/partition-K with the firms, keys, gateway users, day and halt of the running "
        "market. A cluster becomes partition 0, with its data.\n\nExample: slotlog add-partition "
        "demo --partition 1 && slotlog up demo --partition 1");
  }

  ExitCode run() override {
    const std::filesystem::path& directory = options_.cluster_directory;
    const std::vector<config::ClusterConfig> market = config::load_market(directory);
    if (market.front().settings.partition != 0) {
      throw InputError("DIR is a partition's directory; give that of the market");
    }
    if (partition_ > market.size()) {
      throw InputError(fmt::format("--partition is {}, expected {}", partition_, market.size()));
    }
    const bool is_new = partition_ == market.size();
    if (is_new) prepare_market(market.front());
    const File lock = admin::lock_key_directory(directory);
    if (is_new && !admin::resume_addition(options_, partition_)) {
      const admin::ClusterPlan plan =
          admin::plan_added_partition(config::load_market(directory), placement_, assignments_);
      admin::add_partition(options_, plan, replaces_lost_, [](auto& source, auto& target) {
        gateway::copy_users(source, target);
        admin::copy_market_state(source, target);
      });
    }
    const std::vector<config::ClusterConfig> extended_market = config::load_market(directory);
    admin::announce_partition(options_, extended_market, partition_);
    admin::Json result{{"partition", partition_}, {"added", is_new}};
    if (const auto bundles = admin::finish_partition(extended_market, partition_)) {
      result["bundles"] = *bundles;
    }
    fmt::print("{}\n", result.dump());
    return ExitCode::kSuccess;
  }

 private:
  void prepare_market(const config::ClusterConfig& first) const {
    if (config::is_in_maintenance(first)) {
      throw InputError("the market is in maintenance; run `slotlog end-maintenance` first");
    }
    if (!gateway::list_user_files(first.directory).empty()) {
      throw InputError(fmt::format(
          "{0}/gateway-users has users of an earlier release; run `slotlog import-gateway-users "
          "{0} {0}` first",
          first.directory.string()));
    }
    admin::OperatorClient client(options_);
    // A cluster of an earlier release has none, and all partitions must get the same.
    gateway::provide_gateway_key(client);
  }

  admin::OperatorOptions options_;
  std::uint32_t partition_ = 0;
  bool replaces_lost_ = false;
  admin::ClusterPlan placement_;
  std::vector<std::string> assignments_;
};

const bool kIsRegistered = register_command("add-partition", "Add a log to a running market",
                                            std::make_unique<AddPartitionCommand>());

}  // namespace
}  // namespace slotlog::cli
