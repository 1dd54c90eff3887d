#include <fmt/format.h>

#include <algorithm>

#include "admin/local_nodes.h"
#include "admin/preflight.h"
#include "cli/market_command.h"
#include "config/config_file.h"

namespace slotlog::cli {
namespace {

using admin::CheckResult;

class PreflightCommand final : public MarketCommand {
 public:
  void add_options(OptionParser& parser) override {
    add_market_directory(parser, directory_);
    parser.add_option("--rate", options_.rate, "The planned orders per second of one log")
        .set_range(1, 1e9);
    parser
        .add_option("--sessions", options_.session_count,
                    "The session numbers that firms use, which determine the size and interval of "
                    "checkpoints (default: all 8 of every firm)")
        .set_range(1, protocol::kMaxFirmCount * protocol::kSessionsPerFirm);
    parser.add_flag("--no-engines", lacks_engines_, "No engine will run beside the replicas");
    parser
        .add_option("--output-per-order", options_.output_bytes_per_order,
                    "The engine's output for one order, with 12 bytes per message")
        .accept_size_units();
    parser.add_option("--snapshot-size", options_.snapshot_bytes, "The size of the engine's state")
        .accept_size_units();
    parser
        .add_option("--snapshot-interval-bytes", options_.snapshot_interval_bytes,
                    "The engines' snapshot_interval_bytes; 0 for their default")
        .accept_size_units();
    parser.add_flag("--strict", is_strict_, "Exit with status 1 on a warning too");
    parser.set_footer(
        "Checks this host for the nodes that `slotlog up DIR` or its spare would run. Exits with 1 "
        "if one of "
        "them could not start or would refuse orders. It writes 64 MiB to the disk, so do not run "
        "it under load.");
  }

  ExitCode run_market(const Market& market) override {
    const std::vector<std::uint32_t> partitions =
        select_partitions(market, admin::has_local_process, "has a node on this host");
    directory_ = market[partitions.front()].directory;
    for (const std::uint32_t number : std::span(partitions).subspan(1)) {
      options_.other_partitions.push_back(market[number]);
    }
    return run_partition();
  }

  ExitCode run_partition() override {
    constexpr std::array kResultNames{"ok", "warning", "FAILURE"};
    options_.has_engines = !lacks_engines_;
    CheckResult worst = CheckResult::kOk;
    for (const auto& [name, result, detail] :
         admin::run_preflight_checks(config::load_cluster_config(directory_), options_)) {
      fmt::print("{:8} {:14} {}\n", kResultNames.at(protocol::get_value(result)), name, detail);
      worst = std::max(worst, result);
    }
    const CheckResult tolerated = is_strict_ ? CheckResult::kOk : CheckResult::kWarning;
    return worst <= tolerated ? ExitCode::kSuccess : ExitCode::kFailure;
  }

 private:
  std::filesystem::path directory_;
  admin::PreflightOptions options_;
  bool lacks_engines_ = false;
  bool is_strict_ = false;
};

const bool kIsRegistered =
    register_command("preflight", "Check this host's cores, shared memory and disk",
                     std::make_unique<PreflightCommand>());

}  // namespace
}  // namespace slotlog::cli
