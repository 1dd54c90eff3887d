#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "admin/cluster_recovery.h"
#include "cli/command.h"
#include "config/config_file.h"

namespace slotlog::cli {
namespace {

class RecoverCommand final : public Command {
 public:
  void add_options(OptionParser& parser) override {
    parser.add_cluster_directory(directory_);
    parser.add_flag("--confirm", is_confirmed_, "Accept the report and start the next generation");
    parser.add_option("--source", source_, "Keep this replica's log instead of the longest")
        .set_range(0, 2);
    parser.set_footer(
        "For a cluster that refuses orders because two replicas are recovering, no replica has the "
        "latest batches, or two memory nodes are blank. Stop all six nodes first, and run it on "
        "one host only. Without "
        "--confirm, it prints the report, changes nothing and exits with 1.");
  }

  ExitCode run() override {
    std::optional<protocol::ReplicaId> source;
    if (source_) source = static_cast<protocol::ReplicaId>(*source_);
    admin::ClusterRecovery recovery(config::load_cluster_config(directory_), source);
    fmt::print("{}", recovery.format_report());
    std::fflush(stdout);
    if (const std::string obstacle = recovery.find_obstacle(); !obstacle.empty()) {
      spdlog::error("nothing was changed: {}", obstacle);
      return ExitCode::kFailure;
    }
    if (!is_confirmed_) {
      spdlog::error("nothing was changed: run the command again with --confirm to proceed");
      return ExitCode::kFailure;
    }
    recovery.start_next_generation();
    fmt::print(
        "Recovered. Start the nodes, and give the new cluster.toml to every client and "
        "subscriber.\n");
    return ExitCode::kSuccess;
  }

 private:
  std::filesystem::path directory_;
  bool is_confirmed_ = false;
  std::optional<std::uint32_t> source_;
};

const bool kIsRegistered =
    register_command("recover", "Continue a cluster that lost more state than it tolerates",
                     std::make_unique<RecoverCommand>());

}  // namespace
}  // namespace slotlog::cli
