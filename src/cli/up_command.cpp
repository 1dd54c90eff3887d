#include <spdlog/spdlog.h>

#include "admin/cluster_creation.h"
#include "base/shutdown_signal.h"
#include "cli/foreground_cluster.h"
#include "config/config_file.h"
#include "config/layout.h"

namespace slotlog::cli {
namespace {

config::ClusterConfig load_or_create_cluster(const std::filesystem::path& directory) {
  if (std::filesystem::exists(config::get_config_path(directory))) {
    return config::load_cluster_config(directory);
  }
  spdlog::info("{} has no cluster.toml; creating a cluster with default settings",
               directory.string());
  return admin::create_cluster(directory, {});
}

class UpCommand final : public Command {
 public:
  void add_options(OptionParser& parser) override {
    parser.add_cluster_directory(directory_);
    parser.add_option("--partition", options_.partition, "Run only the nodes of this partition");
    add_launch_options(parser, options_);
    parser.set_footer(
        "Runs `init` if DIR is missing or empty, and prints `ready` on stdout. Without --restart,\n"
        "a node that exits stays down. SIGINT or SIGTERM shuts all nodes down cleanly.");
  }

  ExitCode run() override {
    install_shutdown_handler();
    return run_foreground_cluster(load_or_create_cluster(directory_), options_);
  }

 private:
  std::filesystem::path directory_;
  admin::LaunchOptions options_;
};

const bool kIsRegistered =
    register_command("up", "Run every local node and spare of a market in the foreground",
                     std::make_unique<UpCommand>());

}  // namespace
}  // namespace slotlog::cli
