#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "admin/cluster_recovery.h"
#include "admin/local_nodes.h"
#include "admin/recovery_exchange.h"
#include "admin/recovery_steps.h"
#include "cli/market_command.h"
#include "cli/market_report.h"
#include "config/config_file.h"
#include "migrate/migration.h"

namespace slotlog::cli {
namespace {

class RecoverCommand final : public MarketCommand {
 public:
  void add_options(OptionParser& parser) override {
    add_market_directory(parser, directory_);
    const Option confirm = parser.add_flag("--confirm", is_confirmed_,
                                           "Accept the report and start the next generation");
    const Option source =
        parser.add_option("--source", source_, "Keep this replica's log instead of the longest")
            .set_range(0, 2);
    const Option truncate =
        parser.add_flag("--truncate-at-damage", truncates_at_damage_,
                        "Keep only the log before a batch that is damaged on every replica");
    const Option export_option = parser
                                     .add_option("--export", export_directory_,
                                                 "Only copy the end of this host's replica to PATH")
                                     .set_value_name("PATH")
                                     .exclude_option(confirm)
                                     .exclude_option(source)
                                     .exclude_option(truncate);
    parser
        .add_option("--import", import_directory_,
                    "Only move this host's nodes to the generation that was confirmed in PATH")
        .set_value_name("PATH")
        .exclude_option(confirm)
        .exclude_option(source)
        .exclude_option(truncate)
        .exclude_option(export_option);
    parser
        .add_flag("--relocated", is_relocated_,
                  "DIR was moved or restored to another host or path, and replaces the original")
        .exclude_option(export_option);
    parser.set_footer(
        "For a cluster that refuses orders because two replicas are recovering, no replica has the "
        "latest batches, or two memory nodes are blank. Stop all six nodes first. Without "
        "--confirm, it prints the report, changes nothing and exits with 1. With several hosts, "
        "--export on each, merge the results into one directory, recover that, and --import it on "
        "each.");
  }

  ExitCode run_market(const Market& market) override {
    // Both discard entries, so they are decided for each log.
    if (source_ || truncates_at_damage_) require_partition(market);
    const bool is_for_host = export_directory_ || import_directory_;
    return report_outcomes(
        run_partitions(is_for_host ? select_partitions(market, admin::has_local_process,
                                                       "has a node or a spare on this host")
                                   : list_partitions(market)));
  }

  ExitCode run_partition() override {
    const config::ClusterConfig config = config::load_cluster_config(directory_);
    if ((is_confirmed_ || import_directory_) && !is_relocated_)
      admin::refuse_copy_with_shared_archive(config);
    const ExitCode exit_code = run_step(config);
    if (is_relocated_ && exit_code == ExitCode::kSuccess)
      admin::accept_relocated_replicas(config::load_cluster_config(directory_));
    return exit_code;
  }

 private:
  [[nodiscard]] ExitCode run_step(const config::ClusterConfig& config) const {
    if (import_directory_) {
      admin::import_recovery(config, get_partition_path(*import_directory_));
      return ExitCode::kSuccess;
    }
    if (!is_confirmed_ && !export_directory_ && migrate::has_old_nodes(config)) {
      spdlog::error(
          "nothing was changed: the report needs converted files, and {} has those of an earlier "
          "release. Start and stop each node with this release, after which the earlier one "
          "refuses them, or run that release's `recover`",
          directory_.string());
      return ExitCode::kFailure;
    }
    migrate::migrate_nodes(config);
    if (!export_directory_) return recover_cluster(config);
    admin::export_local_replicas(config, get_partition_path(*export_directory_));
    return ExitCode::kSuccess;
  }

  [[nodiscard]] ExitCode recover_cluster(const config::ClusterConfig& config) const {
    std::optional<protocol::ReplicaId> source;
    if (source_) source = static_cast<protocol::ReplicaId>(*source_);
    admin::ClusterRecovery recovery(config, source, truncates_at_damage_);
    fmt::print("{}", recovery.format_report());
    std::fflush(stdout);
    if (const std::string problem = recovery.find_problem(); !problem.empty()) {
      spdlog::error("nothing was changed: {}", problem);
      return ExitCode::kFailure;
    }
    if (!is_confirmed_) {
      spdlog::error("nothing was changed: run the command again with --confirm to proceed");
      return ExitCode::kFailure;
    }
    recovery.recover_nodes(/*queries_partitions=*/!covers_whole_market());
    fmt::print(
        "Recovered. Start the nodes, and give the new cluster.toml to every client, subscriber, "
        "engine and gateway.\n");
    if (recovery.starts_halted()) {
      fmt::print(
          "This partition starts halted, because keys may have moved after the end of its log. Run "
          "`slotlog resume` once all partitions are up.\n");
    }
    return ExitCode::kSuccess;
  }

  std::filesystem::path directory_;
  std::optional<std::filesystem::path> export_directory_;
  std::optional<std::filesystem::path> import_directory_;
  bool is_confirmed_ = false;
  bool is_relocated_ = false;
  bool truncates_at_damage_ = false;
  std::optional<std::uint32_t> source_;
};

const bool kIsRegistered =
    register_command("recover", "Continue a cluster that lost more state than it tolerates",
                     std::make_unique<RecoverCommand>());

}  // namespace
}  // namespace slotlog::cli
