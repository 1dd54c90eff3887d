#include <fmt/format.h>

#include "admin/engine_operations.h"
#include "audit/void_output.h"
#include "base/errors.h"
#include "base/hex.h"
#include "cli/operator_command.h"

namespace slotlog::cli {
namespace {

using admin::Json;

class SnapshotCommand final : public OperatorCommand {
  void add_own_options(OptionParser& parser) override {
    parser.set_footer(
        "Returns once two engines have certified a snapshot at or after the printed index. The "
        "timeout restarts while they approach it.\n\nExample: slotlog snapshot demo");
  }
  Json run_operation(admin::OperatorClient& client) override {
    return admin::take_engine_snapshot(client);
  }
};

class SetRulesCommand final : public OperatorCommand {
  void add_own_options(OptionParser& parser) override {
    parser.add_option("VERSION", version_, "The rules version").set_required();
    parser.add_flag("--force", is_forced_, "Log it even if an engine lacks it, and so stops");
    parser.set_footer(
        "All engines apply the entries from the printed index on by that version.\n\nExample: "
        "slotlog set-rules demo 1");
  }
  Json run_operation(admin::OperatorClient& client) override {
    return admin::set_rules_version(client, version_, is_forced_);
  }

  std::uint32_t version_ = 0;
  bool is_forced_ = false;
};

class AcceptBuildCommand final : public OperatorCommand {
  void add_own_options(OptionParser& parser) override {
    parser.add_option("HASH", text_, "The build hash that the engine has reported").set_required();
    parser.set_footer(
        "Lets that build replay the entries after the newest certified snapshot unchecked. Their "
        "output becomes void, and firms that have read any of it get RecoveryError.");
  }
  // It makes output void, which is decided for each log.
  ExitCode run_market(const Market& market) override { require_partition(market); }
  Json run_operation(admin::OperatorClient& client) override {
    crypto::Digest build_hash;
    if (!decode_hex(text_, build_hash)) {
      throw InputError(fmt::format("HASH is '{}', expected {} hexadecimal digits", text_,
                                   2 * build_hash.size()));
    }
    audit::check_acceptance_record(client.get_config());
    return admin::accept_engine_build(client, build_hash, [&](const Json& result) {
      audit::record_build_acceptance(
          client.get_config(),
          {result.at("index"), result.at("output_generation"), result.at("first_void_index")});
    });
  }

  std::string text_;
};

const bool kIsRegistered =
    register_command("snapshot", "Have the engines take and certify a snapshot",
                     std::make_unique<SnapshotCommand>()) &&
    register_command("set-rules", "Change the engines' rules version at one index",
                     std::make_unique<SetRulesCommand>()) &&
    register_command("accept-build", "Let an engine build replace output that it cannot check",
                     std::make_unique<AcceptBuildCommand>());

}  // namespace
}  // namespace slotlog::cli
