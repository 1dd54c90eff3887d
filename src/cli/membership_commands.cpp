#include <spdlog/spdlog.h>

#include <iostream>

#include "admin/bundles.h"
#include "admin/cluster_creation.h"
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

void add_force_option(OptionParser& parser, bool& is_forced) {
  parser.add_flag("--force", is_forced, "Fence the present holder even if it is running");
}

class ReplaceNodeCommand final : public OperatorCommand {
  void add_own_options(OptionParser& parser) override {
    parser.add_option("NAME", name_, "replica-N or memnode-N").set_required();
    parser.add_option("--address", address_, "The new address; by default it stays")
        .set_value_name("HOST:PORT");
    parser.add_flag("--colocate-memnodes", colocates_memnodes_,
                    "Accept that a replica and a memory node then share a host");
    add_force_option(parser, is_forced_);
    add_public_key_option(parser);
    parser.set_footer(
        "The running nodes and clients follow by themselves. Start the node with DIR/cluster.toml "
        "and DIR/keys/NAME.key.\n\n"
        "Example: slotlog replace-node demo replica-1 --address 10.0.0.9:7001");
  }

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
    parser.add_option("--id", id_, "The replica on the lost host").set_required().set_range(0, 2);
    parser.add_option("--host", host_, "The new host; by default the addresses stay");
    add_force_option(parser, is_forced_);
    parser.set_footer(
        "Replaces the replica, its engine and the memory node on its host. The running nodes and "
        "clients follow by themselves. Run `slotlog up` with the printed bundle on the new host."
        "\n\nExample: slotlog replace-host demo --id 1 --host 10.0.0.9");
  }

  Json run_operation(admin::OperatorClient& client) override {
    if (host_) admin::check_host_name(*host_);
    const auto nodes =
        admin::replace_host(client, protocol::kReplicaIds.at(id_), host_, is_forced_);
    const config::ClusterConfig config = config::load_cluster_config(client.get_config().directory);
    Json result{{"names", Json::array()}};
    std::vector<std::filesystem::path> key_paths;
    for (const link::PeerIdentity& node : nodes) {
      result["names"].push_back(link::format_identity(node));
      key_paths.push_back(config::get_key_path(config.directory, node));
    }
    result["bundle"] = admin::write_bundle(config, fmt::format("replacement-{}", id_), key_paths);
    return result;
  }

  std::uint32_t id_ = 0;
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
    parser.set_footer(
        "Run `slotlog spare` with the printed bundle and id on that host.\n\n"
        "Example: slotlog add-spare demo --address 10.0.0.9:7400 --role both");
  }

  Json run_operation(admin::OperatorClient& client) override {
    const link::NetworkEndpoint address = parse_address(address_).value_or(link::NetworkEndpoint{});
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
    const std::uint32_t id = admin::add_spare(
        client, {address.host, address.port, role_ != "memnode", role_ != "replica"});
    const config::ClusterConfig config = config::load_cluster_config(client.get_config().directory);
    return {{"spare", id},
            {"bundle", admin::write_bundle(config, config::format_spare_name(id),
                                           {config::get_spare_key_path(config.directory, id)})}};
  }

  std::optional<std::string> address_;
  std::string role_ = "replica";
};

class RemoveSpareCommand final : public OperatorCommand {
  void add_own_options(OptionParser& parser) override {
    parser.add_option("--id", id_, "A spare that holds no seat").set_required();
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
    return stream_partitions(list_partitions(market), /*restarts_processes=*/true);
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
