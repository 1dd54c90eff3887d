#include <spdlog/spdlog.h>

#include "admin/cluster_creation.h"
#include "admin/local_cluster.h"
#include "admin/market_creation.h"
#include "admin/virtual_hosts.h"
#include "base/shutdown_signal.h"
#include "bench/benchmark.h"
#include "bench/echo_engines.h"
#include "bench/gateway_benchmark.h"
#include "bench/trace.h"
#include "cli/command.h"
#include "cli/standard_output.h"
#include "client/route_fetcher.h"
#include "config/config_file.h"
#include "config/key_file.h"
#include "config/market.h"
#include "link/rdma/host.h"
#include "link/xdp/xdp_packet_io.h"

namespace slotlog::cli {
namespace {

constexpr Duration kClusterStartTimeout = std::chrono::seconds(60);

class BenchCommand final : public Command {
 public:
  void add_options(OptionParser& parser) override {
    const Option directory = parser.add_option(
        "DIR", directory_, "A running cluster or market; by default, a temporary one");
    parser.add_option("--partitions", partition_count_, "The partitions of the temporary market")
        .set_range(1, config::kMaxPartitionCount)
        .exclude_option(directory);
    parser.add_option("--partition", partition_, "Send all orders to this partition of DIR")
        .set_range(0, config::kMaxPartitionCount - 1);
    add_workload_options(parser);
    parser
        .add_option("--until", until_,
                    "Measure to the commit (default), or to two equal answers of echoing engines")
        .set_choices({"commit", "answer"});
    parser
        .add_option("--interface", interface_,
                    "Submit with the client library (default), or over SoupBinTCP to one gateway, "
                    "which implies --until answer")
        .set_choices({"client", "gateway"});
    parser.add_option("--gateway-option", gateway_arguments_, "An argument of `slotlog gateway`")
        .set_value_name("ARGUMENT");
    parser.add_option("--transport", transport_, "The temporary cluster's transport (default shm)")
        .set_choices({"shm", "network", "rdma", "xdp"});
    parser.add_option("--set", settings_, "Override settings of the temporary cluster")
        .set_value_name("KEY=VALUE");
    parser.add_flag("--client-per-firm", options_.generator.has_client_per_firm,
                    "Give each firm its own Client, as independent firms have");
    parser.add_flag("--connection-per-firm", options_.generator.client.uses_connection_per_session,
                    "Over the network, give each firm its own connections");
    parser
        .add_option("--threads", options_.thread_count,
                    "Generator threads (default: by load and cores)")
        .set_range(1, 1024);
    parser
        .add_option("--timeout", options_.generator.timeout,
                    "Stop waiting for sessions, final commits or a replica's log after this long "
                    "without progress")
        .set_range(0.001, 1e6);
    parser
        .add_option("--timeline", options_.generator.timeline_duration,
                    "Add the commits of each 20 us of the run's first SECONDS to the JSON report")
        .set_range(0.0, 60.0);
    parser
        .add_option("--start-time", start_time_,
                    "Send no order before this Unix time, so that several runs start together")
        .set_range(0.0, 9e9);
    parser.add_flag("--json", prints_json_, "Print the report as JSON");
    parser.set_footer(
        "Exits with 0 if every order committed and was verified.\n"
        "Example: slotlog bench --rate 100000 --duration 5");
  }

  ExitCode run() override {
    check_interface_options();
    if (partition_ && !directory_) throw InputError("--partition requires DIR");
    if (start_time_) options_.start_time = WallTime(*start_time_);
    install_shutdown_handler();
    const bench::Report report =
        directory_ ? run_on_existing_cluster(*directory_) : run_on_temporary_cluster();
    const std::string text =
        prints_json_ ? bench::format_json(report) : bench::format_table(report);
    return write_standard_output(text) && report.is_success() ? ExitCode::kSuccess
                                                              : ExitCode::kFailure;
  }

 private:
  void add_workload_options(OptionParser& parser) {
    const Option trace =
        parser
            .add_option("--trace", trace_,
                        "Replay a CSV file: offset_ns,firm_id,payload_size[,symbol_id]")
            .set_value_name("FILE");
    parser.add_option("--rate", poisson_.rate, "Orders per second, as Poisson arrivals")
        .set_range(0.001, 1e9)
        .exclude_option(trace);
    parser
        .add_option("--duration", duration_, "How long to submit (default 10, or the whole trace)")
        .set_range(0.001, Seconds(bench::kMaxWorkloadDuration).count());
    parser
        .add_option("--firms", firm_count_,
                    "Firms, with Zipf shares (default 600, or all that DIR has if fewer)")
        .set_range(1, protocol::kMaxFirmCount);
    parser
        .add_option("--firm-exponent", poisson_.firm_exponent,
                    "Of the firms' Zipf shares; 0 for equal shares")
        .set_range(0.0, 2.0)
        .exclude_option(trace);
    parser
        .add_option("--first-firm", poisson_.first_firm,
                    "The lowest firm id, to share a cluster between runs")
        .set_range(0, protocol::kMaxFirmCount - 1)
        .exclude_option(trace);
    parser
        .add_option("--size", poisson_.payload_size, "Payload size (default: a mix of 64 to 4096)")
        .set_range(1, kMaxOrderSize)
        .set_value_name("BYTES")
        .exclude_option(trace);
    parser
        .add_option("--runaway-rate", poisson_.runaway_rate,
                    "Orders per second that the last firm offers in addition")
        .set_range(0.0, 1e9)
        .exclude_option(trace);
    parser.add_option("--runaway-size", poisson_.runaway_size, "The payload size of that firm")
        .set_range(1, kMaxOrderSize)
        .set_value_name("BYTES")
        .exclude_option(trace);
    parser
        .add_option("--symbols", poisson_.symbol_count, "Routing keys, which select the partitions")
        .set_range(1, 10'000'000)
        .exclude_option(trace);
    parser
        .add_option("--symbol-exponent", poisson_.symbol_exponent,
                    "Of the routing keys' Zipf shares; 0 for equal shares")
        .set_range(0.0, 10.0)
        .exclude_option(trace);
    parser.add_option("--seed", poisson_.seed, "Determines arrivals, sizes and payloads");
  }

  [[nodiscard]] bench::Workload make_workload(std::uint32_t default_firm_count,
                                              const RoutingMap& routes) const {
    bench::PoissonOptions poisson = poisson_;
    poisson.firm_count = firm_count_.value_or(default_firm_count);
    poisson.duration = duration_.value_or(poisson.duration);
    if (!trace_) return bench::make_poisson_workload(poisson, routes);

    bench::Workload workload =
        bench::load_trace(*trace_, duration_.value_or(bench::kMaxWorkloadDuration), routes);
    const std::uint32_t firm_limit = firm_count_.value_or(protocol::kMaxFirmCount);
    if (workload.firms.back().firm >= firm_limit) {
      throw InputError(fmt::format("trace {} has firm_id {}, but firm ids must be below {}",
                                   trace_->string(), workload.firms.back().firm, firm_limit));
    }
    return workload;
  }

  [[nodiscard]] config::Transport get_transport() const {
    return config::parse_transport(transport_.value_or("shm"));
  }

  [[nodiscard]] bool measures_answers() const { return until_ == "answer" || uses_gateway(); }
  [[nodiscard]] bool uses_gateway() const { return interface_ == "gateway"; }

  void check_interface_options() const {
    if (!uses_gateway()) {
      if (gateway_arguments_.empty()) return;
      throw InputError("--gateway-option requires --interface gateway");
    }
    if (partition_count_ > 1 || start_time_) {
      throw InputError("--interface gateway excludes --partitions and --start-time");
    }
    if (until_ == "commit") {
      throw InputError("--interface gateway excludes --until commit: a gateway reports no commit");
    }
    const bench::GeneratorOptions& generator = options_.generator;
    if (generator.has_client_per_firm || generator.client.uses_connection_per_session) {
      throw InputError("--interface gateway excludes --client-per-firm and --connection-per-firm");
    }
  }

  [[nodiscard]] RoutingMap fetch_routing_map(
      const std::vector<config::ClusterConfig>& market) const {
    if (market.size() == 1) return RoutingMap();
    const client::FetchedRoutes routes =
        client::fetch_routes(market, {link::Role::kSubscriber, 0}, {}, options_.generator.timeout);
    for (const auto& [key, partition] : routes.table) {
      if (partition < market.size()) continue;
      throw InputError(
          fmt::format("the routing map names partition {}, which DIR lacks", partition));
    }
    return client::make_routing_map(market.front().settings.hash_partition_count, routes.table);
  }

  bench::Report run_on_existing_cluster(const std::filesystem::path& directory) {
    if (measures_answers()) {
      throw InputError(
          "answers are measured only on a temporary cluster, because the echoing engines would log "
          "their build and certify their state in the log of DIR; omit DIR");
    }
    const std::vector<config::ClusterConfig> market = config::load_market(directory, partition_);
    const config::ClusterConfig& config = market.front();
    options_.partition_count = static_cast<std::uint32_t>(market.size());
    if (!settings_.empty()) throw InputError("--set applies only to a temporary cluster; omit DIR");
    if (transport_ && get_transport() != config.get_transport(link::Role::kFirm)) {
      throw InputError(fmt::format("--transport {} differs from the firms' transport in {}",
                                   *transport_, directory.string()));
    }
    config::check_identity(config, {link::Role::kFirm, poisson_.first_firm});
    bench::Workload workload =
        make_workload(std::min(poisson_.firm_count, config.get_firm_count() - poisson_.first_firm),
                      fetch_routing_map(market));
    config::check_identity(config, {link::Role::kFirm, workload.firms.back().firm});
    // Without this key, the run would fail only at its verification.
    static_cast<void>(config::load_secret_key(config, {link::Role::kSubscriber, 0}));
    return run_workload(config, std::move(workload));
  }

  bench::Report run_on_temporary_cluster() {
    bench::Workload workload = make_workload(poisson_.firm_count, RoutingMap(partition_count_));
    options_.partition_count = partition_count_;
    admin::ClusterPlan plan{.firm_count = workload.firms.back().firm + 1,
                            .partition_count = partition_count_};
    plan.set_transport(get_transport());
    admin::fit_buffers_to_hosts(plan);
    if (uses_gateway()) bench::reserve_cores_for_gateway(plan.settings, workload);
    admin::apply_settings(plan, settings_);
    admin::LaunchOptions launch;
    std::optional<admin::VirtualHosts> hosts;
    if (get_transport() == config::Transport::kXdp) {
      link::check_xdp_support();
      // The virtual hosts share this machine's cores, so it decides as if there were none.
      if (plan.settings.lane_count == 0) plan.settings.lane_count = admin::choose_lane_count(plan);
      launch.run_on_host =
          std::bind_front(&admin::VirtualHosts::run_on_host, &hosts.emplace(config::kNodeCount));
      for (std::uint32_t id = 0; id < config::kNodeCount; ++id) {
        plan.replica_hosts.push_back(admin::VirtualHosts::get_address(id));
      }
      plan.colocates_memnodes = true;
    }
    const admin::TemporaryCluster cluster(plan);
    spdlog::info("starting a temporary cluster in {}", cluster.get_config().directory.string());
    // Each gateway user would add three lines to stderr.
    if (uses_gateway()) launch.log_directory = cluster.get_config().directory;
    admin::LocalCluster nodes(cluster.get_config(), launch);
    if (!nodes.wait_until_ready(kClusterStartTimeout)) {
      throw std::runtime_error("interrupted while the cluster was starting");
    }
    options_.on_progress = [&nodes] {
      for (const std::string& exit : nodes.collect_exits()) spdlog::warn("{}", exit);
    };
    std::optional<bench::EchoEngines> engines;
    if (measures_answers()) {
      options_.engines = &engines.emplace(cluster.get_config(), launch.run_on_host);
      engines->wait_until_running(kClusterStartTimeout);
    }
    return run_workload(cluster.get_config(), std::move(workload));
  }

  bench::Report run_workload(const config::ClusterConfig& config, bench::Workload workload) {
    bench::GeneratorOptions& generator = options_.generator;
    generator.client.cluster_directory = config.directory;
    generator.seed = poisson_.seed;
    generator.is_spinning = config.settings.idle_mode != link::IdleMode::kSleep;
    options_.lane_count = static_cast<std::uint32_t>(config.settings.lane_count);
    generator.uses_network =
        config.get_transport(link::Role::kFirm) != config::Transport::kSharedMemory;
    bench::Report report = uses_gateway() ? bench::run_gateway_benchmark(
                                                options_, gateway_arguments_, std::move(workload))
                                          : bench::run_benchmark(options_, std::move(workload));
    if (const link::RdmaCounts counts = link::get_rdma_counts(); counts.post_count != 0) {
      spdlog::info("RDMA work of this process: {} posts, {} completions, {} bytes",
                   counts.post_count, counts.completion_count, counts.byte_count);
    }
    return report;
  }

  std::optional<std::filesystem::path> directory_;
  std::optional<std::filesystem::path> trace_;
  std::optional<Duration> duration_;
  std::optional<Duration> start_time_;
  std::uint32_t partition_count_ = 1;
  std::optional<std::uint32_t> partition_;
  std::optional<std::uint32_t> firm_count_;
  std::optional<std::string> transport_;
  std::optional<std::string> until_;
  std::optional<std::string> interface_;
  std::vector<std::string> gateway_arguments_;
  std::vector<std::string> settings_;
  bool prints_json_ = false;
  bench::PoissonOptions poisson_;
  bench::BenchmarkOptions options_;
};

const bool kIsRegistered =
    register_command("bench", "Measure commit latency under load and verify the log",
                     std::make_unique<BenchCommand>());

}  // namespace
}  // namespace slotlog::cli
