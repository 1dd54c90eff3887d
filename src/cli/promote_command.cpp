#include <fmt/format.h>

#include <iostream>

#include "admin/promotion.h"
#include "audit/standby.h"
#include "base/errors.h"
#include "base/shutdown_signal.h"
#include "cli/foreground_cluster.h"
#include "cli/placement_options.h"
#include "cli/site_fencing.h"
#include "cli/successor_report.h"
#include "config/config_file.h"

namespace slotlog::cli {
namespace {

std::vector<File> lock_copies(std::span<const admin::SuccessorPlan> plans) {
  std::vector<File> locks;
  for (const admin::SuccessorPlan& plan : plans) {
    locks.push_back(audit::lock_copy(plan.archive_path.value()));
  }
  return locks;
}

class PromoteCommand final : public Command {
 public:
  void add_options(OptionParser& parser) override {
    parser.add_cluster_directory(directory_);
    parser.add_option("--standby", copy_path_, "The --output of the standby, which must be stopped")
        .set_required()
        .set_value_name("PATH");
    parser.add_flag("--planned", is_planned_,
                    "First end the log of the old site, which must be running, and copy all of it");
    parser.add_option("--operator", operator_.operator_id,
                      "With --planned: use the key operator-N");
    parser.add_option("--subscriber", subscriber_id_, "With --planned: use the key subscriber-N");
    parser
        .add_option("--timeout", operator_.timeout,
                    "With --planned: fail after this long without progress")
        .set_range(0.1, 1e6);
    placement_.add_options(parser);
    parser.add_flag("--up", starts_nodes_,
                    "Then continue as `slotlog up DIR`, with these options:");
    add_launch_options(parser, launch_);
    parser.set_footer(
        "DIR is the standby's cluster directory, and becomes that of the new cluster. After a "
        "failure or a crash, repeat the command.");
  }

  ExitCode run() override {
    placement_.check_options();
    if (!starts_nodes_ && (!launch_.log_directory.empty() || !launch_.engine_command.empty() ||
                           !launch_.gateway_options.empty() || launch_.restarts_nodes)) {
      throw InputError("--log-directory, --engine, --gateway and --restart require --up");
    }
    promote_directory();
    if (!plan_.replica_hosts.empty()) {
      std::cerr << fmt::format(
          "Copy each directory in {} to its owner, then run `slotlog up` on each host.\n",
          (directory_ / "bundles").string());
    } else if (!starts_nodes_) {
      std::cerr << fmt::format("Start it with: slotlog up {}\n", directory_.string());
    }
    if (!starts_nodes_) return ExitCode::kSuccess;
    install_shutdown_handler();
    return run_foreground_cluster(config::load_cluster_config(directory_), launch_);
  }

 private:
  void promote_directory() {
    admin::Promotion promotion(directory_);
    std::vector<admin::SuccessorPlan> plans = placement_.plan_successors(directory_, copy_path_);
    for (admin::SuccessorPlan& plan : plans) {
      plan.links_files = true;
      if (audit::is_standby_copy(plan.archive_path.value())) continue;
      throw InputError(fmt::format(
          "{} is not a standby's copy with entries; for an archive, use `init --from-archive`",
          plan.archive_path.value().string()));
    }
    if (promotion.has_successor(plans.front().archive_path.value())) {
      std::cerr << fmt::format("{} is already promoted from this copy.\n", directory_.string());
    } else {
      promotion.check_nodes_are_stopped();
      if (is_planned_) fence_old_site(plans);
      const std::vector<File> locks = lock_copies(plans);
      report_successors(directory_, plans, promotion.install_successors(plans));
    }
  }

  void fence_old_site(std::span<const admin::SuccessorPlan> plans) const {
    // An invalid option or a running standby must not leave both sites without trading.
    for (const admin::SuccessorPlan& plan : plans) admin::check_plan(plan.plan);
    lock_copies(plans);
    fence_and_copy(plans, operator_, subscriber_id_);
  }

  std::filesystem::path directory_;
  std::filesystem::path copy_path_;
  bool is_planned_ = false;
  bool starts_nodes_ = false;
  admin::LaunchOptions launch_;
  admin::OperatorOptions operator_;
  std::uint32_t subscriber_id_ = 0;
  admin::ClusterPlan plan_;
  PlacementOptions placement_{plan_};
};

const bool kIsRegistered =
    register_command("promote", "Make the second site the cluster, from its standby's copy",
                     std::make_unique<PromoteCommand>());

}  // namespace
}  // namespace slotlog::cli
