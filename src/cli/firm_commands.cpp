#include <fmt/format.h>

#include "admin/firm_coverage.h"
#include "admin/key_change.h"
#include "admin/key_operations.h"
#include "base/hex.h"
#include "cli/shared_state_command.h"

namespace slotlog::cli {
namespace {

using admin::Json;
using protocol::KeyRole;

constexpr const char* kRateDescription =
    "Orders per second over all of the firm's sessions; 0 for no limit";

Json query_firm(admin::OperatorClient& client, std::uint32_t firm) {
  const protocol::RegistryState state = client.query_known_owner({KeyRole::kFirm, firm});
  return {{"firm", firm},
          {"status", get_status_name(state.firm.status)},
          {"rate_limit", state.firm.rate_limit},
          {"key", encode_hex(state.key)}};
}

class ShowFirmCommand final : public OperatorCommand {
  void add_own_options(OptionParser& parser) override {
    parser.add_option("--firm", firm_, "The firm").set_required();
    parser.set_footer(
        "Prints the firm's status, rate limit and public key as two replicas report them.");
  }
  Json run_operation(admin::OperatorClient& client) override { return query_firm(client, firm_); }

  std::uint32_t firm_ = 0;
};

class FirmsCommand final : public OperatorCommand {
  void add_own_options(OptionParser& parser) override {
    parser.add_flag("--json", is_json_, "Print one JSON object");
    parser.set_footer(
        "Lists each firm's sessions and the replicas that each reaches. A session that reaches "
        "only two is refused when one of them fails.\n\nExample: slotlog firms demo");
  }
  Json run_operation(admin::OperatorClient& client) override { return admin::list_firms(client); }

  [[nodiscard]] std::string format_result(const Json& result) const override {
    if (is_json_) return result.dump() + "\n";
    constexpr auto kRowFormat = "{:<5}  {:<9}  {:<10}  {}\n";
    std::string text = fmt::format(kRowFormat, "FIRM", "STATUS", "RATE LIMIT", "SESSION:REPLICAS");
    for (const Json& firm : result.at("firms")) {
      std::vector<std::string> sessions;
      for (const Json& session : firm.at("sessions")) {
        sessions.push_back(session.at("number").dump() + ":" + session.at("replicas").dump());
      }
      text += fmt::format(kRowFormat, firm.at("id").dump(), admin::format_value(firm.at("status")),
                          firm.at("rate_limit").dump(),
                          sessions.empty() ? "-" : fmt::to_string(fmt::join(sessions, " ")));
    }
    for (const Json& id : result.at("unseen_replicas")) {
      text += fmt::format("replica-{} did not list its sessions\n", id.dump());
    }
    return text;
  }

  bool is_json_ = false;
};

class AddFirmCommand final : public SharedStateCommand {
  void add_own_options(OptionParser& parser) override {
    parser.add_option("--rate", rate_limit_, kRateDescription);
    add_public_key_option(parser);
    parser.set_footer(
        "The firm gets the next id and can submit at once. Give it the new DIR/cluster.toml, and "
        "DIR/keys/firm-N.key if the key was generated.\n\nExample: slotlog add-firm demo --rate "
        "5000");
  }

  Json change_state(admin::MarketClient& market) override {
    require_whole_market(market, "a firm's id and key");
    addition_ = admin::add_firm(market, rate_limit_, get_public_key());
    return {{"firm", addition_.id}, {"index", get_value(addition_.index)}};
  }

  void finish_operation() override { addition_.change->finish_addition(); }

  admin::Addition addition_;
  std::uint32_t rate_limit_ = 0;
};

class ChangeFirmCommand final : public OperatorCommand {
 public:
  ChangeFirmCommand(AdminAction action, std::string footer)
      : command_{action}, footer_(std::move(footer)) {}

 private:
  void add_own_options(OptionParser& parser) override {
    parser.add_option("--firm", command_.subject, "The firm").set_required();
    if (command_.action == AdminAction::kSetRateLimit) {
      parser.add_option("--rate", command_.rate_limit, kRateDescription).set_required();
    }
    parser.set_footer(footer_);
  }

  Json run_operation(admin::OperatorClient& client) override {
    const bool is_revocation = command_.action == AdminAction::kRevokeFirm;
    // After a void addition, a replica whose cluster.toml lacks it in `added_firms` accepts it.
    const protocol::KeyOwner owner{KeyRole::kFirm, command_.subject};
    if (!is_revocation || owner.id >= client.get_config().get_firm_count()) {
      client.query_known_owner(owner);
    } else if (client.query_registry(owner).state.key == crypto::PublicKey{}) {
      client.commit_command({AdminAction::kAddFirm, owner.id, 0, admin::generate_unusable_key()});
    }
    const protocol::LogIndex index = client.commit_command(command_);
    return {{"firm", command_.subject}, {"index", get_value(index)}};
  }

  [[nodiscard]] bool is_restriction() const override {
    return command_.action != AdminAction::kResumeFirm;
  }

  AdminCommand command_;
  std::string footer_;
};

const bool kIsRegistered =
    register_command("show-firm", "Show a firm's status, rate limit and key",
                     std::make_unique<ShowFirmCommand>()) &&
    register_command("firms", "List the firms, their sessions and the replicas that each reaches",
                     std::make_unique<FirmsCommand>()) &&
    register_command("add-firm", "Add a firm to a running cluster",
                     std::make_unique<AddFirmCommand>()) &&
    register_command(
        "suspend-firm", "Refuse a firm's orders until resume-firm",
        std::make_unique<ChangeFirmCommand>(
            AdminAction::kSuspendFirm,
            "The replicas close the firm's sessions. Orders in flight may commit before the close "
            "entries.\n\nExample: slotlog suspend-firm demo --firm 3")) &&
    register_command(
        "resume-firm", "Accept a suspended firm's orders again",
        std::make_unique<ChangeFirmCommand>(
            AdminAction::kResumeFirm,
            "The firm must open new sessions.\n\nExample: slotlog resume-firm demo --firm 3")) &&
    register_command(
        "revoke-firm", "Remove a firm permanently",
        std::make_unique<ChangeFirmCommand>(
            AdminAction::kRevokeFirm,
            "The replicas close the firm's links and sessions. This cannot be undone, and the id "
            "is never used again.\n\nExample: slotlog revoke-firm demo --firm 3")) &&
    register_command(
        "set-rate-limit", "Limit a firm's orders per second",
        std::make_unique<ChangeFirmCommand>(
            AdminAction::kSetRateLimit,
            "The firm's connected sessions share the limit evenly, and get back pressure beyond "
            "it.\n\nExample: slotlog set-rate-limit demo --firm 3 --rate 5000"));

}  // namespace
}  // namespace slotlog::cli
