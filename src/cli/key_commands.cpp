#include <fmt/format.h>

#include "admin/key_change.h"
#include "admin/key_operations.h"
#include "base/errors.h"
#include "base/hex.h"
#include "cli/shared_state_command.h"
#include "config/key_owner.h"

namespace slotlog::cli {
namespace {

class GenerateKeyCommand final : public Command {
 public:
  void add_options(OptionParser& parser) override {
    parser.add_option("FILE", path_, "The secret key file to create").set_required();
    parser.set_footer(
        "For an owner that keeps its secret key to itself. Give the printed public key to the "
        "operator, for --public-key.\n\nExample: slotlog generate-key firm/keys/firm-600.key");
  }

  ExitCode run() override {
    if (!path_.has_filename()) {
      throw InputError(path_.string() + " is a directory, expected a file name");
    }
    fmt::print("{}\n", encode_hex(admin::generate_key_file(path_).get_public_key()));
    return ExitCode::kSuccess;
  }

 private:
  std::filesystem::path path_;
};

class RotateKeyCommand final : public SharedStateCommand {
  void add_own_options(OptionParser& parser) override {
    parser
        .add_option("NAME", name_,
                    "firm-N, subscriber-N, reader-N, operator-N, engine-N or gateway-0")
        .set_required();
    add_public_key_option(parser);
    parser.set_footer(
        "The replicas close the links, and a firm's sessions, that used the old key. Give the "
        "owner the new DIR/cluster.toml, and DIR/keys/NAME.key if the key was generated. Memory "
        "nodes take an operator's key from their own cluster.toml. If the command is interrupted, "
        "run it "
        "again.\n\nExample: slotlog rotate-key demo firm-3");
  }

  ExitCode run_market(const Market& market) override {
    if (link::parse_identity(name_).role == link::Role::kEngine) require_partition(market);
    return SharedStateCommand::run_market(market);
  }

  admin::Json change_state(admin::MarketClient& market) override {
    const link::PeerIdentity identity = link::parse_identity(name_);
    if (config::find_key_owner(identity)) require_whole_market(market, "the key of " + name_);
    const protocol::LogIndex index = admin::rotate_key(market, identity, get_public_key());
    return {{"name", name_}, {"index", get_value(index)}};
  }

  [[nodiscard]] bool is_restriction() const override { return true; }

  std::string name_;
};

class AddReadOnlyKeyCommand final : public SharedStateCommand {
 public:
  explicit AddReadOnlyKeyCommand(protocol::KeyRole role)
      : role_(role), role_name_(link::get_role_name(config::make_identity({role, 0}).role)) {}

 private:
  void add_own_options(OptionParser& parser) override {
    add_public_key_option(parser);
    parser.set_footer(fmt::format(
        "The {0} gets the next id and can read at once. Give it the new DIR/cluster.toml, "
        "and DIR/keys/{0}-N.key if the key was generated.\n\nExample: slotlog add-{0} demo",
        role_name_));
  }

  admin::Json change_state(admin::MarketClient& market) override {
    require_whole_market(market, fmt::format("a {}'s id and key", role_name_));
    addition_ = admin::add_read_only_key(market, role_, get_public_key());
    return {{role_name_, addition_.id}, {"index", get_value(addition_.index)}};
  }

  void finish_operation() override { addition_.change->finish_addition(); }

  admin::Addition addition_;
  protocol::KeyRole role_;
  std::string role_name_;
};

const bool kIsRegistered =
    register_command("generate-key", "Create a secret key file and print its public key",
                     std::make_unique<GenerateKeyCommand>()) &&
    register_command(
        "rotate-key",
        "Replace the key of a firm, subscriber, reader, operator, engine or the gateways",
        std::make_unique<RotateKeyCommand>()) &&
    register_command("add-subscriber", "Add a subscriber key to a running cluster",
                     std::make_unique<AddReadOnlyKeyCommand>(protocol::KeyRole::kSubscriber)) &&
    register_command("add-reader",
                     "Add a key that reads public streams, but no orders, and cannot trade",
                     std::make_unique<AddReadOnlyKeyCommand>(protocol::KeyRole::kReader));

}  // namespace
}  // namespace slotlog::cli
