#include "cli/foreground_cluster.h"

#include <spdlog/spdlog.h>

#include <iostream>

#include "base/errors.h"
#include "base/shutdown_signal.h"

namespace slotlog::cli {
namespace {

constexpr Duration kExitPollInterval = std::chrono::milliseconds(100);

}  // namespace

void add_launch_options(OptionParser& parser, admin::LaunchOptions& options) {
  parser.add_option("--log-directory", options.log_directory,
                    "Write one log file per node here instead of to stderr");
  parser
      .add_option(
          "--engine", options.engine_command,
          "Also run this shell command beside each replica, with `DIR --replica N` appended")
      .set_value_name("COMMAND");
  parser.add_flag("--restart", options.restarts_nodes,
                  "Start a process again after it fails, unless it exits with 2 or 127");
  parser
      .add_option("--gateway", options.gateway_options,
                  "Also run `slotlog gateway DIR OPTIONS`, for example --gateway='--port 15000'")
      .set_value_name("OPTIONS");
}

ExitCode run_foreground_cluster(const config::ClusterConfig& config,
                                const admin::LaunchOptions& options) {
  admin::LocalCluster cluster(config, options);
  if (cluster.wait_until_ready()) std::cout << "ready\n" << std::flush;
  while (!wait_for_shutdown(kExitPollInterval)) {
    for (const std::string& description : cluster.collect_exits()) {
      spdlog::warn("{}", description);
    }
    if (!cluster.has_running_node() && !is_shutdown_requested()) {
      if (options.restarts_nodes)
        throw InputError("every node has exited, and a restart cannot help");
      throw std::runtime_error("every node has exited");
    }
  }
  return cluster.stop_nodes() ? ExitCode::kSuccess : ExitCode::kFailure;
}

}  // namespace slotlog::cli
