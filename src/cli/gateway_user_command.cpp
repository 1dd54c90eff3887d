#include <spdlog/spdlog.h>

#include "base/errors.h"
#include "base/whole_file.h"
#include "cli/market_report.h"
#include "cli/shared_state_command.h"
#include "cli/standard_output.h"
#include "config/layout.h"
#include "gateway/disconnection_wait.h"
#include "gateway/gateway_key.h"
#include "gateway/market_users.h"
#include "gateway/source_networks.h"
#include "gateway/user_access.h"
#include "gateway/user_commands.h"
#include "gateway/user_import.h"
#include "gateway/user_name.h"
#include "gateway/user_table.h"

namespace slotlog::cli {
namespace {

namespace fs = std::filesystem;

void print_password(const std::string& line) {
  if (!write_standard_output(line + "\n")) {
    throw std::runtime_error("stdout is closed, so the password is lost; run the command again");
  }
}

class GatewayUserCommand final : public SharedStateCommand {
  void add_own_options(OptionParser& parser) override {
    parser.add_option("NAME", name_, "The SoupBinTCP user name: 1 to 6 letters and digits")
        .set_required();
    const Option firm = parser.add_option("--firm", firm_, "The firm whose key submits");
    parser
        .add_option("--session", session_number_,
                    "The firm's session number for this user (default: its present one, or the "
                    "highest that no user has had)")
        .set_range(0, protocol::kSessionsPerFirm - 1);
    parser
        .add_option(
            "--access", access_,
            "firm: trades, and reads all of the firm's output. session: trades, and reads that of "
            "its session "
            "number. drop-copy: only reads the firm's output (default: the present one, or firm)")
        .set_choices({gateway::kAccessNames.begin(), gateway::kAccessNames.end() - 1});
    parser.add_option("--reader", reader_id_,
                      "With --access drop-copy: the gateways use the key reader-N, which may read "
                      "the firm's output while this user exists");
    const Option stream =
        parser
            .add_option("--stream", stream_name_,
                        "In place of a firm, the user only reads this public stream")
            .set_value_name("NAME")
            .exclude_option(firm);
    const Option allow =
        parser
            .add_option("--allow", networks_,
                        "The only addresses that may log in, such as 10.1.0.0/16,192.0.2.7, or "
                        "`any` (default: the present ones)")
            .set_value_name("NETWORKS");
    const Option disconnect = parser.add_flag(
        "--disconnect", disconnects_user_,
        "End the user's connection at every gateway, as any change of the user does");
    const Option keep_connection =
        parser
            .add_flag("--keep-connection", keeps_connection_,
                      "A new password or --allow applies only to the next login")
            .exclude_option(disconnect);
    parser.add_flag("--ignore-unreachable-gateways", ignores_unreachable_gateways_,
                    "Succeed although an unreachable gateway has not confirmed the change");
    parser.add_flag("--remove", removes_user_, "Remove the user")
        .exclude_option(keep_connection)
        .exclude_option(firm)
        .exclude_option(stream)
        .exclude_option(allow);
    parser.set_footer(
        "--firm and --stream print a new password once, and log only its encrypted hash. An "
        "existing user is "
        "replaced.\nExample: slotlog gateway-user demo ACME --firm 0");
  }

  admin::Json change_state(admin::MarketClient& market) override {
    const protocol::GatewayUserName name = gateway::parse_user_name(name_);
    if (!removes_user_ && !firm_ && !stream_name_ && !networks_ && !disconnects_user_) {
      throw InputError("one of --allow, --disconnect, --stream, --firm or --remove is required");
    }
    if (session_number_ && !firm_) throw InputError("--session requires --firm");
    if (access_ && !firm_) throw InputError("--access requires --firm");
    if (reader_id_ && access_ != "drop-copy")
      throw InputError("--reader requires --access drop-copy");
    protocol::GatewayUserChange change{
        .name = name, .sets_networks = networks_.has_value(), .disconnects = !keeps_connection_};
    if (networks_) change.networks = gateway::parse_networks(*networks_);
    if (firm_) config::check_identity(market.get_config(), {link::Role::kFirm, *firm_});
    // The users of an earlier release keep their session numbers.
    const fs::path& directory = market.get_config().directory;
    // `add-partition` has required the import of those files.
    if (market.get_partition_count() == 1) {
      market.run_step([&](admin::OperatorClient& client) {
        for (const std::string& error : gateway::import_user_files(client, directory).errors) {
          spdlog::warn("{}", error);
        }
      });
    }
    if (removes_user_) {
      gateway::remove_user(market, change);
      gateway::retire_user_file(directory, name);
      return wait_for_gateways(market, change);
    }
    if (!firm_ && !stream_name_) {
      market.run_step([&](admin::OperatorClient& client) { gateway::update_user(client, change); });
      return wait_for_gateways(market, change);
    }
    require_whole_market(market, "a user's password");
    change.firm = protocol::FirmId{firm_.value_or(0)};
    const std::optional<protocol::GatewayAccess> access = select_access(market);
    change.access = access.value_or(protocol::GatewayAccess{});
    if (session_number_) change.session_number = static_cast<std::uint8_t>(*session_number_);
    const std::string password = gateway::generate_password();
    change.disconnects = gateway::set_market_user(market, change, access.has_value(),
                                                  crypto::hash_password(password));
    gateway::retire_user_file(directory, name);
    print_password(password);
    return wait_for_gateways(market, change);
  }

  admin::Json wait_for_gateways(admin::MarketClient& market,
                                const protocol::GatewayUserChange& change) const {
    if (!change.disconnects) return {};
    market.run_step([&](admin::OperatorClient& client) {
      // A partition that never had the user logs no disconnection for the gateways to confirm.
      if (client.query_gateway_user(change.name, {}).gateway_user == protocol::GatewayUser{})
        return;
      gateway::wait_for_disconnection(client, ignores_unreachable_gateways_);
    });
    return {};
  }

  // Nothing if the user keeps its access.
  std::optional<protocol::GatewayAccess> select_access(admin::MarketClient& market) const {
    if (stream_name_) return gateway::make_stream_access(*stream_name_);
    if (reader_id_) {
      // The log may have a reader that this cluster.toml lacks.
      if (!market.get_config().find_public_key({link::Role::kReader, *reader_id_})) {
        market.query_partitions([&](admin::OperatorClient& client) {
          return client.query_known_owner({protocol::KeyRole::kReader, *reader_id_});
        });
      }
      return protocol::make_drop_copy_access(*reader_id_);
    }
    if (access_) return gateway::parse_access(*access_);
    return std::nullopt;
  }

  [[nodiscard]] std::string format_result(const admin::Json& /*result*/) const override {
    return {};
  }

  [[nodiscard]] bool is_restriction() const override { return true; }

  std::string name_;
  std::optional<std::uint32_t> firm_;
  std::optional<std::uint32_t> session_number_;
  std::optional<std::string> access_;
  std::optional<std::uint32_t> reader_id_;
  std::optional<std::string> stream_name_;
  std::optional<std::string> networks_;
  bool disconnects_user_ = false;
  bool keeps_connection_ = false;
  bool ignores_unreachable_gateways_ = false;
  bool removes_user_ = false;
};

class ListGatewayUsersCommand final : public OperatorCommand {
  void add_own_options(OptionParser& /*parser*/) override {}

  ExitCode run_market(const Market& market) override {
    return report_lines(run_partitions(list_partitions(market)));
  }

  admin::Json run_operation(admin::OperatorClient& client) override {
    return gateway::list_users(client);
  }

  // One user per line.
  [[nodiscard]] std::string format_result(const admin::Json& users) const override {
    std::string text;
    for (const admin::Json& user : users) text += user.dump() + "\n";
    return text;
  }
};

class ImportGatewayUsersCommand final : public SharedStateCommand {
  void add_own_options(OptionParser& parser) override {
    parser.add_option("PATH", path_, "A CSV file, or a directory that has gateway-users/")
        .set_required();
    parser.set_footer(
        "A file has the header name,firm,session,allow; the last two columns are optional. Prints "
        "NAME,PASSWORD for each new user.\nA directory is that of a gateway of release 0.3 or "
        "earlier. Logs its users, and copies the gateway key to PATH/keys.\nExample: slotlog "
        "import-gateway-users demo users.csv > passwords.csv");
  }

  admin::Json change_state(admin::MarketClient& market) override {
    require_whole_market(market, "a user's password");
    if (!fs::is_directory(path_)) {
      gateway::import_user_table(market, path_,
                                 [](const std::string& name, const std::string& password) {
                                   print_password(name + "," + password);
                                 });
      return {};
    }
    if (market.get_partition_count() > 1) {
      throw InputError(path_.string() + " is a directory, but a market imports only a CSV file");
    }
    const auto import_files = [this](admin::OperatorClient& client) {
      return import_directory(client);
    };
    return market.collect_results(import_files).front();
  }

  admin::Json import_directory(admin::OperatorClient& client) const {
    if (!fs::is_directory(path_ / "gateway-users")) {
      throw InputError(path_.string() + " has no directory gateway-users");
    }
    gateway::provide_gateway_key(client);
    const fs::path source = config::get_key_path(client.get_config(), gateway::kGatewayIdentity);
    const fs::path target = config::get_key_path(path_, gateway::kGatewayIdentity);
    if (fs::exists(source) && !fs::exists(target)) {
      create_directories_durably(target.parent_path());
      copy_missing_files(source, target);
      sync_path(target);
      sync_path(target.parent_path());
    }
    const gateway::ImportResult result = gateway::import_user_files(client, path_);
    for (const std::string& error : result.errors) spdlog::error("{}", error);
    if (!result.errors.empty()) {
      throw std::runtime_error(fmt::format("files that are not imported: {}; imported users: {}",
                                           result.errors.size(), result.user_count));
    }
    return {{"imported_user_count", result.user_count}};
  }

  [[nodiscard]] std::string format_result(const admin::Json& result) const override {
    return result.is_null() ? "" : result.dump() + "\n";
  }

  fs::path path_;
};

const bool kIsRegistered =
    register_command("gateway-user", "Add, change, disconnect or remove a user of the gateways",
                     std::make_unique<GatewayUserCommand>()) &&
    register_command("list-gateway-users", "Print the gateways' users as JSON lines",
                     std::make_unique<ListGatewayUsersCommand>()) &&
    register_command("import-gateway-users",
                     "Add the users of a CSV file, or of an earlier release's gateway",
                     std::make_unique<ImportGatewayUsersCommand>());

}  // namespace
}  // namespace slotlog::cli
