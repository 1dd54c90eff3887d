#include "base/errors.h"
#include "cli/command.h"
#include "cli/standard_output.h"
#include "config/config_file.h"
#include "config/key_file.h"
#include "gateway/user_store.h"
#include "protocol/ids.h"

namespace slotlog::cli {
namespace {

class GatewayUserCommand final : public Command {
 public:
  void add_options(OptionParser& parser) override {
    parser.add_cluster_directory(directory_);
    parser.add_option("NAME", name_, "The SoupBinTCP user name: 1 to 6 letters and digits")
        .set_required();
    const Option firm = parser.add_option("--firm", firm_, "The firm whose key submits");
    parser
        .add_option("--session", session_number_,
                    "The firm's session number for this user (default: its present one, or the "
                    "highest that no user has)")
        .set_range(0, protocol::kSessionsPerFirm - 1);
    parser.add_flag("--remove", removes_user_, "Remove the user").exclude_option(firm);
    parser.set_footer(
        "Prints a new password once, and stores only its hash. An existing user is replaced.\n"
        "Example: slotlog gateway-user demo ACME --firm 0");
  }

  ExitCode run() override {
    const config::ClusterConfig config = config::load_cluster_config(directory_);
    const gateway::UserStore users(directory_);
    if (removes_user_) {
      const File lock = users.lock_directory();
      users.remove_user(name_);
      return ExitCode::kSuccess;
    }
    if (!firm_) throw InputError("either --firm or --remove is required");
    // Fails now, and not at the first login, if the gateway lacks the firm's key.
    static_cast<void>(config::load_secret_key(config, {link::Role::kFirm, *firm_}));
    const File lock = users.lock_directory();
    const gateway::SessionSlot slot = users.choose_slot(name_, *firm_, session_number_);
    if (!write_standard_output(users.create_user(name_, slot) + "\n")) {
      throw std::runtime_error("stdout is closed, so the password is lost; run the command again");
    }
    return ExitCode::kSuccess;
  }

 private:
  std::filesystem::path directory_;
  std::string name_;
  std::optional<std::uint32_t> firm_;
  std::optional<std::uint32_t> session_number_;
  bool removes_user_ = false;
};

const bool kIsRegistered = register_command("gateway-user", "Add or remove a user of the gateway",
                                            std::make_unique<GatewayUserCommand>());

}  // namespace
}  // namespace slotlog::cli
