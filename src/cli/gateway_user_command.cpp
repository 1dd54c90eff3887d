#include <spdlog/spdlog.h>

#include "base/errors.h"
#include "base/whole_file.h"
#include "cli/operator_command.h"
#include "cli/standard_output.h"
#include "config/layout.h"
#include "gateway/gateway_key.h"
#include "gateway/user_commands.h"
#include "gateway/user_import.h"
#include "gateway/user_name.h"

namespace slotlog::cli {
namespace {

namespace fs = std::filesystem;

class GatewayUserCommand final : public OperatorCommand {
  void add_own_options(OptionParser& parser) override {
    parser.add_option("NAME", name_, "The SoupBinTCP user name: 1 to 6 letters and digits")
        .set_required();
    const Option firm = parser.add_option("--firm", firm_, "The firm whose key submits");
    parser
        .add_option("--session", session_number_,
                    "The firm's session number for this user (default: its present one, or the "
                    "highest that no user has had)")
        .set_range(0, protocol::kSessionsPerFirm - 1);
    parser.add_flag("--remove", removes_user_, "Remove the user").exclude_option(firm);
    parser.set_footer(
        "Prints a new password once, and logs only its encrypted hash. An existing user is "
        "replaced.\nExample: slotlog gateway-user demo ACME --firm 0");
  }

  admin::Json run_operation(admin::OperatorClient& client) override {
    const protocol::GatewayUserName name = gateway::parse_user_name(name_);
    if (!removes_user_ && !firm_) throw InputError("either --firm or --remove is required");
    if (firm_) config::check_identity(client.get_config(), {link::Role::kFirm, *firm_});
    // The users of an earlier release keep their session numbers.
    const fs::path& directory = client.get_config().directory;
    for (const std::string& error : gateway::import_user_files(client, directory).errors) {
      spdlog::warn("{}", error);
    }
    if (removes_user_) {
      gateway::remove_user(client, name);
      gateway::retire_user_file(directory, name);
      return {};
    }
    protocol::GatewayUserChange change{.name = name, .firm = protocol::FirmId{*firm_}};
    if (session_number_) change.session_number = static_cast<std::uint8_t>(*session_number_);
    const std::string password = gateway::generate_password();
    gateway::set_user(client, change, crypto::hash_password(password));
    gateway::retire_user_file(directory, name);
    if (!write_standard_output(password + "\n")) {
      throw std::runtime_error("stdout is closed, so the password is lost; run the command again");
    }
    return {};
  }

  [[nodiscard]] std::string format_result(const admin::Json& /*result*/) const override {
    return {};
  }

  std::string name_;
  std::optional<std::uint32_t> firm_;
  std::optional<std::uint32_t> session_number_;
  bool removes_user_ = false;
};

class ImportGatewayUsersCommand final : public OperatorCommand {
  void add_own_options(OptionParser& parser) override {
    parser.add_option("GATEWAY_DIR", gateway_directory_, "The directory that has gateway-users/")
        .set_required();
    parser.set_footer(
        "For a gateway of release 0.3 or earlier that has no operator key. Logs its users, and "
        "copies the gateway key to GATEWAY_DIR/keys.\nExample: slotlog import-gateway-users "
        "/var/lib/slotlog /var/lib/slotlog-gateway");
  }

  admin::Json run_operation(admin::OperatorClient& client) override {
    if (!fs::is_directory(gateway_directory_ / "gateway-users")) {
      throw InputError(gateway_directory_.string() + " has no directory gateway-users");
    }
    gateway::provide_gateway_key(client);
    const fs::path source =
        config::get_key_path(client.get_config().directory, gateway::kGatewayIdentity);
    const fs::path target = config::get_key_path(gateway_directory_, gateway::kGatewayIdentity);
    if (fs::exists(source) && !fs::exists(target)) {
      create_directories_durably(target.parent_path());
      copy_missing_files(source, target);
      sync_path(target);
      sync_path(target.parent_path());
    }
    const gateway::ImportResult result = gateway::import_user_files(client, gateway_directory_);
    for (const std::string& error : result.errors) spdlog::error("{}", error);
    if (!result.errors.empty()) {
      throw std::runtime_error(fmt::format("files that are not imported: {}; imported users: {}",
                                           result.errors.size(), result.user_count));
    }
    return {{"imported_user_count", result.user_count}};
  }

  fs::path gateway_directory_;
};

const bool kIsRegistered =
    register_command("gateway-user", "Add or remove a user of the gateways",
                     std::make_unique<GatewayUserCommand>()) &&
    register_command("import-gateway-users", "Log the user files of an earlier release's gateway",
                     std::make_unique<ImportGatewayUsersCommand>());

}  // namespace
}  // namespace slotlog::cli
