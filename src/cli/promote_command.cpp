#include <fmt/format.h>

#include <algorithm>
#include <iostream>

#include "admin/predecessor_checks.h"
#include "admin/promotion.h"
#include "audit/standby.h"
#include "base/errors.h"
#include "base/shutdown_signal.h"
#include "cli/foreground_cluster.h"
#include "cli/placement_options.h"
#include "cli/site_fencing.h"
#include "cli/successor_checks.h"
#include "cli/successor_report.h"
#include "config/config_file.h"
#include "storage/archive/archive.h"

namespace slotlog::cli {
namespace {

std::vector<File> lock_copies(std::span<const admin::SuccessorPlan> plans) {
  std::vector<File> locks;
  for (const admin::SuccessorPlan& plan : plans) {
    locks.push_back(audit::lock_copy(plan.archive_path.value()));
  }
  return locks;
}

// A partition's log may be empty, but only its segment shows that the standby has reached it.
void check_copy_paths(std::span<const admin::SuccessorPlan> plans) {
  const auto has_entries = [](const admin::SuccessorPlan& plan) {
    const std::filesystem::path& path = plan.archive_path.value();
    return audit::is_standby_copy(path) &&
           storage::Archive(path).get_tip().next_index > protocol::LogIndex{1};
  };
  const bool has_any_entries = std::ranges::any_of(plans, has_entries);
  for (const admin::SuccessorPlan& plan : plans) {
    const std::filesystem::path& path = plan.archive_path.value();
    if (has_any_entries && audit::is_standby_copy(path)) continue;
    throw InputError(fmt::format(
        "{} is not a standby's copy with entries; for an archive, use `init --from-archive`",
        path.string()));
  }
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
    parser.add_flag("--skip-verification", skips_verification_,
                    "Do not read the copy's older files. All replicas get any damage in them");
    parser.add_flag("--discard-later-entries", discards_later_entries_,
                    "Proceed although a replica in DIR has orders that the copy lacks");
    checks_.add_options(parser);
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
    admin::Promotion promotion(directory_, placement_.describe_options());
    std::vector<admin::SuccessorPlan> plans = placement_.plan_successors(directory_, copy_path_);
    for (admin::SuccessorPlan& plan : plans) plan.links_files = true;
    check_copy_paths(plans);
    if (promotion.has_successor(plans, is_planned_)) {
      std::cerr << fmt::format("{} is already promoted from this copy.\n", directory_.string());
      return;
    }
    promotion.check_nodes_are_stopped();
    for (const admin::SuccessorPlan& plan : plans) admin::check_plan(plan.plan);
    if (is_planned_) fence_old_site(promotion, plans);
    const std::vector<File> locks = lock_copies(plans);
    const std::vector<admin::SuccessorStart> starts = stage_successors(promotion, plans);
    checks_.check_predecessors(plans, starts);
    promotion.install_successors();
    report_successors(directory_, plans, starts);
  }

  // No failure may leave both sites without trading, so it runs every later step, up to the
  // installation, once before the terminal halt.
  void fence_old_site(admin::Promotion& promotion, std::span<const admin::SuccessorPlan> plans) {
    lock_copies(plans);
    fence_and_copy(plans, operator_, subscriber_id_, [&] {
      const std::vector<File> locks = lock_copies(plans);
      stage_successors(promotion, plans);
      promotion.discard_successors();
    });
  }

  // Requires the copies' locks.
  std::vector<admin::SuccessorStart> stage_successors(admin::Promotion& promotion,
                                                      std::span<const admin::SuccessorPlan> plans) {
    for (const admin::SuccessorPlan& plan : plans) {
      const config::ClusterConfig& predecessor = plan.plan.predecessor.value();
      const std::filesystem::path& path = plan.archive_path.value();
      if (!discards_later_entries_) check_local_replicas(predecessor, path);
      if (!skips_verification_) admin::verify_copy(path);
    }
    // This process verifies whatever it adds to the copies.
    skips_verification_ = true;
    std::vector<admin::SuccessorStart> starts = promotion.stage_successors(plans);
    checks_.check_partitions(starts);
    return starts;
  }

  static void check_local_replicas(const config::ClusterConfig& predecessor,
                                   const std::filesystem::path& copy_path) {
    const protocol::LogTip tip = storage::Archive(copy_path).get_tip();
    const auto description = admin::find_later_entries(predecessor, tip.next_index);
    if (!description) return;
    throw InputError(fmt::format(
        "the copy ends at index {}, and {}. To keep that log, start these nodes with their own "
        "cluster.toml. --discard-later-entries makes its entries above that index void",
        get_value(get_last_index(tip)), *description));
  }

  std::filesystem::path directory_;
  std::filesystem::path copy_path_;
  bool is_planned_ = false;
  bool skips_verification_ = false;
  bool discards_later_entries_ = false;
  SuccessorChecks checks_;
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
