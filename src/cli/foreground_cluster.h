#pragma once

#include "admin/local_cluster.h"
#include "cli/command.h"

// What `up` and `promote --up` share.
namespace slotlog::cli {

void add_launch_options(OptionParser& parser, admin::LaunchOptions& options);

// Prints `ready`, and returns after a shutdown request. Requires install_shutdown_handler().
ExitCode run_foreground_cluster(const config::ClusterConfig& config,
                                const admin::LaunchOptions& options);

}  // namespace slotlog::cli
