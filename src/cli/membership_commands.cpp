#include <spdlog/spdlog.h>

#include <iostream>

#include "admin/bundles.h"
#include "admin/cluster_creation.h"
#include "admin/market_creation.h"
#include "admin/membership_operations.h"
#include "admin/spare_host.h"
#include "base/errors.h"
#include "base/shutdown_signal.h"
#include "cli/market_report.h"
#include "cli/operator_command.h"
#include "config/config_file.h"
#include "config/layout.h"

namespace slotlog::cli {
namespace {

using admin::Json;

std::optional<link::NetworkEndpoint> parse_address(const std::optional<std::string>& text) {
  if (!text) return std::nullopt;
  const link::Endpoint endpoint = link::parse_endpoint(*text);
  if (const auto* address = std::get_if<link::NetworkEndpoint>(&endpoint)) return *address;
  throw InputError("--address is '" + *text + "', expected HOST:PORT");
}

void add_colocation_option(OptionParser& parser, bool& colocates_memnodes) {
  parser.add_flag("--colocate-memnodes", colocates_memnodes,
                  "Accept that a replica and a memory node then share a host");
}

void add_force_option(OptionParser& parser, bool& is_forced) {
  parser.add_flag("--force", is_forced, "Fence the present holder even if it is running");
}

class ReplaceNodeCommand final : public OperatorCommand {
  void add_own_options(OptionParser& parser) override {
    parser.add_option("NAME", name_, "replica-N or memnode-N").set_required();
    parser.add_option("--address", address_, "The new address; by default it stays")
        .set_value_name("HOST:PORT");
    add_colocation_option(parser, colocates_memnodes_);
    add_force_option(parser, is_forced_);
    add_public_key_option(parser);
    parser.set_footer(
        "The running nodes and clients follow by themselves. Start the node with DIR/cluster.toml "
        "and DIR/keys/NAME.key.\n\n"
        "Example: slotlog replace-node demo replica-1 --address 10.0.0.9:7001");
  }

  ExitCode run_market(const Market& market) override { require_partition(market); }

  Json run_operation(admin::OperatorClient& client) override {
    admin::replace_node(client, {link::parse_identity(name_), parse_address(address_),
                                 get_public_key(), colocates_memnodes_, is_forced_});
    spdlog::info("start {} with the new cluster.toml and its key", name_);
    return {{"name", name_}};
  }

  std::string name_;
  std::optional<std::string> address_;
  bool colocates_memnodes_ = false;
  bool is_forced_ = false;
};

class ReplaceHostCommand final : public OperatorCommand {
  void add_own_options(OptionParser& parser) override {
    const Option id =
        parser.add_option("--id", id_, "The replica on the lost host").set_range(0, 2);
    parser
        .add_option("--lost-host", lost_host_,
                    "Or that host's name, for its seats in all partitions")
        .exclude_option(id);
    parser.add_option("--host", host_, "The new host; by default the addresses stay");
    add_force_option(parser, is_forced_);
    parser.set_footer(
        "Replaces the replica, its engine and the memory node on its host. The running nodes and "
        "clients follow by themselves. Run `slotlog up` with the printed bundle on the new host."
        "\n\nExample: slotlog replace-host demo --id 1 --host 10.0.0.9");
  }

  ExitCode run_market(const Market& market) override {
    if (!lost_host_) throw InputError("give --lost-host, or --id with --partition");
    check_lost_host(market);
    const ExitCode exit_code = OperatorCommand::run_market(market);
    if (exit_code != ExitCode::kSuccess) return exit_code;
    for (const config::ClusterConfig& config : market) {
      admin::finish_host_replacement(config.directory, make_request());
    }
    return exit_code;
  }

  [[nodiscard]] admin::HostReplacement make_request() const {
    return {id_, lost_host_.value_or(""), host_, is_forced_};
  }

  void finish_operation() override {
    if (is_market_member()) return;
    admin::finish_host_replacement(get_options().cluster_directory, make_request());
  }

  // A repetition finds the seats on the new host.
  void check_lost_host(const Market& market) const {
    admin::check_host_name(lost_host_.value());
    const auto has_seat = [this](const config::ClusterConfig& config) {
      return !admin::list_host_nodes(config, *lost_host_).empty() ||
             (host_ && !admin::list_host_nodes(config, *host_).empty());
    };
    if (std::ranges::any_of(market, has_seat)) return;
    throw InputError(fmt::format("no node has its address on host '{}'", *lost_host_));
  }

  Json run_operation(admin::OperatorClient& client) override {
    if (!id_ && !lost_host_) throw InputError("--id or --lost-host is required");
    if (host_) admin::check_host_name(*host_);
    if (lost_host_ && !is_market_member()) check_lost_host({client.get_config()});
    const auto nodes = admin::replace_host(client, make_request());
    const config::ClusterConfig config = config::load_cluster_config(client.get_config().directory);
    Json result{{"names", Json::array()}};
    std::vector<std::filesystem::path> key_paths;
    for (const link::PeerIdentity& node : nodes) {
      result["names"].push_back(link::format_identity(node));
      key_paths.push_back(config::get_key_path(config.directory, node));
    }
    result["bundle"] = admin::write_bundle(config, make_request().format_name(), key_paths);
    return result;
  }

  std::optional<std::uint32_t> id_;
  std::optional<std::string> lost_host_;
  std::optional<std::string> host_;
  bool is_forced_ = false;
};

class AddSpareCommand final : public OperatorCommand {
  void add_own_options(OptionParser& parser) override {
    parser
        .add_option("--address", address_,
                    "Of its replica, if the nodes have addresses. Its memory node takes the third "
                    "port after it")
        .set_value_name("HOST:PORT");
    parser
        .add_option("--role", role_,
                    "The seats that it may take. Memory nodes are trusted not to lie, and with "
                    "both roles a lying host could fork the log")
        .set_choices({"replica", "memnode", "both"});
    add_colocation_option(parser, colocates_memnodes_);
    parser.add_option("--id", id_, "").set_range(0, protocol::kMaxSpareCount - 1).hide_in_help();
    parser.set_footer(
        "Run `slotlog spare` with the printed bundle and id on that host.\n\n"
        "Example: slotlog add-spare demo --address 10.0.0.9:7400");
  }

  // A spare has one id in all partitions.
  ExitCode run_market(const Market& market) override {
    if (id_) return OperatorCommand::run_market(market);
    const auto [id, is_repeated] = admin::begin_market_spare_addition(
        market, make_plan(parse_address(address_).value_or(link::NetworkEndpoint{})));
    const ExitCode exit_code = report_outcomes(
        run_partitions(list_partitions(market), {.arguments = {fmt::format("--id={}", id)}}));
    // After an input error, only an earlier run can have logged the spare.
    if (exit_code == ExitCode::kSuccess || (exit_code == ExitCode::kBadInput && !is_repeated)) {
      admin::finish_market_spare_addition(market, id);
    }
    return exit_code;
  }

  [[nodiscard]] admin::SparePlan make_plan(const link::NetworkEndpoint& address) const {
    return {address.host, address.port, role_ != "memnode", role_ != "replica"};
  }

  Json run_operation(admin::OperatorClient& client) override {
    link::NetworkEndpoint address = parse_address(address_).value_or(link::NetworkEndpoint{});
    if (address.port != 0) {
      address.port = admin::offset_port("the port of --address", address.port,
                                        std::uint64_t{admin::kPortsPerGroup} * get_member_offset());
    }
    if (address_.has_value() != client.get_config().replica_addresses[0].has_value()) {
      throw InputError(address_ ? "the nodes of this cluster have no network addresses"
                                : "the nodes have network addresses, so a spare needs --address");
    }
    const std::uint64_t max_port =
        UINT16_MAX - std::max<std::uint64_t>(config::kNodeCount,
                                             client.get_config().settings.engine_port_offset);
    if (address_ && (address.port == 0 || address.port > max_port)) {
      throw InputError(fmt::format("the port is {}, expected 1 to {}", address.port, max_port));
    }
    const std::uint32_t id =
        admin::add_spare(client, {make_plan(address), id_, colocates_memnodes_});
    const config::ClusterConfig config = config::load_cluster_config(client.get_config().directory);
    return {{"spare", id},
            {"bundle", admin::write_bundle(config, config::format_spare_name(id),
                                           {config::get_spare_key_path(config.directory, id)})}};
  }

  std::optional<std::string> address_;
  std::string role_ = "replica";
  bool colocates_memnodes_ = false;
  std::optional<std::uint32_t> id_;
};

class RemoveSpareCommand final : public OperatorCommand {
  void add_own_options(OptionParser& parser) override {
    parser.add_option("--id", id_, "A spare that holds no seat").set_required();
  }

  ExitCode run_market(const Market& market) override {
    const ExitCode exit_code = OperatorCommand::run_market(market);
    if (exit_code == ExitCode::kSuccess) admin::finish_market_spare_addition(market, id_);
    return exit_code;
  }

  Json run_operation(admin::OperatorClient& client) override {
    admin::remove_spare(client, id_);
    return {{"spare", id_}};
  }

  std::uint32_t id_ = 0;
};

class MaintenanceCommand final : public OperatorCommand {
 public:
  explicit MaintenanceCommand(bool is_begin) : is_begin_(is_begin) {}

 private:
  void add_own_options(OptionParser& /*parser*/) override {}

  Json run_operation(admin::OperatorClient& client) override {
    admin::set_maintenance(client, is_begin_);
    return {{"maintenance", is_begin_}};
  }

  bool is_begin_;
};

class SpareCommand final : public MarketCommand {
 public:
  void add_options(OptionParser& parser) override {
    add_market_directory(parser, directory_);
    parser.add_option("--id", id_, "The spare to run")
        .set_required()
        .set_range(0, protocol::kMaxSpareCount - 1);
    parser.set_footer(
        "Prints `ready`, and runs the nodes whose seats it is given, with spare_engine_command "
        "beside a replica. SIGINT or SIGTERM shuts them down cleanly.");
  }

  ExitCode run_market(const Market& market) override {
    // A spare may have been added to only some partitions.
    const auto has_key = [this](const config::ClusterConfig& config) {
      return exists(config::get_spare_key_path(config.directory, id_));
    };
    return stream_partitions(
        select_partitions(market, has_key, fmt::format("has the key of spare-{}", id_)),
        /*restarts_processes=*/true);
  }

  ExitCode run_partition() override {
    install_shutdown_handler();
    admin::SpareHost spare(config::load_cluster_config(directory_), id_);
    std::cout << "ready\n" << std::flush;
    return spare.run_until_stopped() ? ExitCode::kSuccess : ExitCode::kFailure;
  }

 private:
  std::filesystem::path directory_;
  std::uint32_t id_ = 0;
};

const bool kIsRegistered =
    register_command("replace-node",
                     "Give a replica's or memory node's seat to a new key and address",
                     std::make_unique<ReplaceNodeCommand>()) &&
    register_command("replace-host", "Give all seats of a lost host to a new one",
                     std::make_unique<ReplaceHostCommand>()) &&
    register_command("spare", "Run one spare host in the foreground",
                     std::make_unique<SpareCommand>()) &&
    register_command("add-spare", "Add a host that takes the seats of lost nodes",
                     std::make_unique<AddSpareCommand>()) &&
    register_command("remove-spare", "Remove a spare that holds no seat",
                     std::make_unique<RemoveSpareCommand>()) &&
    register_command("begin-maintenance", "Promote no spare until end-maintenance",
                     std::make_unique<MaintenanceCommand>(true)) &&
    register_command("end-maintenance", "Let spares replace unreachable nodes again",
                     std::make_unique<MaintenanceCommand>(false));

}  // namespace
}  // namespace slotlog::cli
