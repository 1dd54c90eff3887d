#include <poll.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <mutex>
#include <nlohmann/json.hpp>

#include "audit/standby.h"
#include "base/errors.h"
#include "base/shutdown_signal.h"
#include "cli/market_command.h"
#include "cli/market_report.h"
#include "cli/metrics_option.h"
#include "cli/partition_monitor.h"
#include "cli/standard_output.h"
#include "config/config_file.h"

namespace slotlog::cli {
namespace {

using Clock = std::chrono::steady_clock;
using Json = nlohmann::ordered_json;

// From the process for a market to those for its partitions.
constexpr const char* kPartitionCountOption = "--copied-partition-count";

Json make_report(const audit::StandbyStatus& status) {
  return {{"durable_index", status.durable_index},
          {"committed_index", status.committed_index},
          {"lag_entries", status.committed_index - status.durable_index},
          {"lag_seconds", Seconds(status.lag).count()},
          {"connected_replicas", status.connected_replica_count},
          {"snapshot_index", status.snapshot_index},
          {"restorable", status.is_restorable}};
}

class StandbyCommand final : public MarketCommand {
 public:
  void add_options(OptionParser& parser) override {
    add_market_directory(parser, directory_);
    parser.add_option("--output", options_.output_directory, "The directory of the copy")
        .set_required()
        .set_value_name("PATH");
    parser.add_option("--subscriber", options_.subscriber_id, "Use the key subscriber-N");
    parser
        .add_option(
            "--from-replica", seed_replica_,
            "For a fail-back: first copy what replica-N in DIR has from before the promotion")
        .set_range(0, protocol::kReplicaCount - 1);
    parser.add_option("--report-interval", report_interval_, "Seconds between reports on stdout")
        .set_range(0.1, 1e6);
    parser.add_option("--metrics", metrics_endpoint_, "Also serve the report to Prometheus here")
        .set_value_name("HOST:PORT");
    parser.add_option(kPartitionCountOption, partition_count_, "").hide_in_help();
    parser.set_footer(
        "Stores each batch that two replicas confirm, and never votes. `tail --archive PATH` reads "
        "the copy, and `init --from-archive PATH` starts a cluster from it.");
  }

  ExitCode run_market(const Market& market) override {
    return stream_partitions(
        list_partitions(market), /*restarts_processes=*/true,
        {.arguments = {fmt::format("{}={}", kPartitionCountOption, market.size())}});
  }

  ExitCode run_partition() override {
    options_.output_directory = get_partition_path(options_.output_directory);
    if (seed_replica_) options_.seed_replica = static_cast<protocol::ReplicaId>(*seed_replica_);
    install_shutdown_handler();
    const config::ClusterConfig config = config::load_cluster_config(directory_);
    const auto metrics_server = start_metrics_server(
        metrics_endpoint_, [this] { return format_metrics(); }, get_member_offset());
    options_.report_status = std::bind_front(&StandbyCommand::report_status, this);
    if (is_market_member() || is_only_partition(config))
      options_.partition_count = partition_count_;
    std::optional<PartitionMonitor> monitor;
    if (covers_whole_market() && config.settings.partition == 0)
      monitor.emplace(config, link::PeerIdentity{link::Role::kSubscriber, options_.subscriber_id});
    audit::run_standby(config, options_);
    return ExitCode::kSuccess;
  }

 private:
  void report_status(const audit::StandbyStatus& status) {
    {
      const std::lock_guard lock(mutex_);
      status_ = status;
    }
    // The copy must not wait for a stalled reader of stdout.
    pollfd request{.fd = STDOUT_FILENO, .events = POLLOUT};
    if ((Clock::now() < report_time_ && !is_shutdown_requested()) || ::poll(&request, 1, 0) <= 0) {
      return;
    }
    report_time_ = Clock::now() + report_interval_;
    write_service_output(make_report(status).dump() + "\n");
  }

  std::string format_metrics() {
    const std::lock_guard lock(mutex_);
    const Json report = make_report(status_);
    std::string text;
    for (const auto& item : report.items()) {
      const Json& value = item.value();
      text += fmt::format("# TYPE slotlog_standby_{0} gauge\nslotlog_standby_{0} {1}\n", item.key(),
                          value.is_boolean() ? (value.get<bool>() ? "1" : "0") : value.dump());
    }
    return text;
  }

  std::filesystem::path directory_;
  audit::StandbyOptions options_;
  std::optional<std::uint32_t> seed_replica_;
  std::uint32_t partition_count_ = 1;
  Duration report_interval_ = std::chrono::seconds(1);
  std::optional<std::string> metrics_endpoint_;
  MonotonicTime report_time_;
  std::mutex mutex_;
  audit::StandbyStatus status_;
};

const bool kIsRegistered =
    register_command("standby", "Keep a verified copy of the log at another site",
                     std::make_unique<StandbyCommand>());

}  // namespace
}  // namespace slotlog::cli
