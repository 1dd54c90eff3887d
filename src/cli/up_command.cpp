#include <spdlog/spdlog.h>

#include <iostream>

#include "admin/cluster_creation.h"
#include "admin/local_cluster.h"
#include "base/errors.h"
#include "base/shutdown_signal.h"
#include "cli/command.h"
#include "config/config_file.h"
#include "config/layout.h"

namespace slotlog::cli {
namespace {

constexpr Duration kExitPollInterval = std::chrono::milliseconds(100);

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
    parser.add_option("--log-directory", options_.log_directory,
                      "Write one log file per node here instead of to stderr");
    parser.add_option("--partition", options_.partition, "Run only the nodes of this partition");
    parser
        .add_option(
            "--engine", options_.engine_command,
            "Also run this shell command beside each replica, with `DIR --replica N` appended")
        .set_value_name("COMMAND");
    parser.add_flag("--restart", options_.restarts_nodes,
                    "Start a process again after it fails, unless it exits with 2 or 127");
    parser.set_footer(
        "Runs `init` if DIR is missing or empty, and prints `ready` on stdout. Without --restart,\n"
        "a node that exits stays down. SIGINT or SIGTERM shuts all nodes down cleanly.");
  }

  ExitCode run() override {
    install_shutdown_handler();
    admin::LocalCluster cluster(load_or_create_cluster(directory_), options_);
    if (cluster.wait_until_ready()) std::cout << "ready\n" << std::flush;
    while (!wait_for_shutdown(kExitPollInterval)) {
      for (const std::string& description : cluster.collect_exits()) {
        spdlog::warn("{}", description);
      }
      if (!cluster.has_running_node() && !is_shutdown_requested()) {
        if (options_.restarts_nodes)
          throw InputError("every node has exited, and a restart cannot help");
        throw std::runtime_error("every node has exited");
      }
    }
    return cluster.stop_nodes() ? ExitCode::kSuccess : ExitCode::kFailure;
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
