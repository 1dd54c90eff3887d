#include <spdlog/spdlog.h>

#include <iostream>
#include <set>

#include "admin/local_address.h"
#include "base/errors.h"
#include "base/shutdown_signal.h"
#include "cli/durable_option.h"
#include "cli/market_command.h"
#include "cli/market_report.h"
#include "cli/metrics_option.h"
#include "cli/standard_output.h"
#include "config/config_file.h"
#include "config/layout.h"
#include "gateway/gateway.h"
#include "gateway/user_import.h"

namespace slotlog::cli {
namespace {

// Replaces --port in the processes of a market.
constexpr const char* kFirstPortOption = "--first-port";

// Files remain only after an upgrade from a release before 0.4.
void import_users(const std::filesystem::path& directory) {
  if (gateway::list_user_files(directory).empty()) return;
  if (!std::filesystem::exists(config::get_key_path(config::load_cluster_config(directory),
                                                    {link::Role::kOperator, 0}))) {
    spdlog::warn(
        "{0}/gateway-users has files of an earlier release. Their users cannot log in until an "
        "operator has run `slotlog import-gateway-users DIR {0}`",
        directory.string());
    return;
  }
  admin::OperatorClient client({.cluster_directory = directory});
  const gateway::ImportResult result = gateway::import_user_files(client, directory);
  spdlog::info("imported {} users from gateway-users/ into the log", result.user_count);
  for (const std::string& error : result.errors) spdlog::error("{}", error);
}

class GatewayCommand final : public MarketCommand {
 public:
  void add_options(OptionParser& parser) override {
    add_market_directory(parser, options_.cluster_directory);
    parser
        .add_option("--host", options_.endpoint.host,
                    "The address to listen on. Without TLS, passwords cross it in the clear")
        .set_value_name("ADDRESS");
    parser.add_option("--port", options_.endpoint.port,
                      "The TCP port, plus each partition's number; 0 selects a free one");
    parser.add_option(kFirstPortOption, first_port_, "").hide_in_help();
    parser.add_option("--name", options_.name,
                      "The gateway's name in `slotlog status` (default: HOSTNAME/ADDRESS:PORT)");
    parser.add_option("--max-connections", options_.max_connection_count, "Open connections")
        .set_range(1, 20000);
    parser.add_option("--tls-certificate", options_.tls_certificate_path,
                      "A PEM certificate chain. Every client must then use TLS");
    parser.add_option("--tls-key", options_.tls_key_path, "The certificate's PEM key");
    parser
        .add_option("--workers", worker_count_,
                    "Threads that serve connections; one per 150,000 orders/s (default: by cores)")
        .set_range(1, 64);
    parser
        .add_option("--login-threads", login_thread_count_,
                    "Threads that check passwords (default: by cores)")
        .set_range(1, 64);
    add_durable_option(parser, options_.is_durable);
    const auto add_timeout = [&](const std::string& name, Duration& value,
                                 const std::string& text) {
      parser.add_option(name, value, text).set_range(0.1, 1e6);
    };
    add_timeout("--login-timeout", options_.login_timeout, "From connecting to Login Accepted");
    add_timeout("--idle-timeout", options_.idle_timeout,
                "How long a client may send nothing, or read nothing");
    add_timeout("--order-timeout", options_.order_timeout,
                "How long the log may refuse a connection's next order");
    parser.add_option("--metrics", metrics_endpoint_, "Serve metrics to Prometheus here")
        .set_value_name("HOST:PORT");
    parser.set_footer(
        "Prints 'ready HOST:PORT' when it listens. Add users with `slotlog gateway-user`.");
  }

  // A process per partition, so that no failure or stall of one reaches another.
  ExitCode run_market(const Market& market) override {
    const auto partition_count = static_cast<std::uint32_t>(market.size());
    link::NetworkEndpoint endpoint = options_.endpoint;
    if (endpoint.port == 0) endpoint.port = admin::find_free_port_range(partition_count);
    // A process that cannot listen would be restarted forever.
    for (std::uint32_t partition = 0; partition < partition_count; ++partition) {
      const link::ListeningSocket listener(
          link::NetworkEndpoint{endpoint.host,
                                admin::offset_port("--port", endpoint.port, partition)},
          link::TcpTimers::kSystemDefault);
    }
    std::vector arguments{fmt::format("{}={}", kFirstPortOption, endpoint.port)};
    const std::uint32_t thread_count = gateway::choose_thread_count(partition_count);
    if (!worker_count_) arguments.push_back(fmt::format("--workers={}", thread_count));
    if (!login_thread_count_) arguments.push_back(fmt::format("--login-threads={}", thread_count));

    std::set<std::uint32_t> ready_partitions;
    const auto handle_ready_line = [&](std::uint32_t partition, const std::string& /*line*/) {
      const bool is_last =
          ready_partitions.insert(partition).second && ready_partitions.size() == partition_count;
      if (is_last) write_service_output(fmt::format("ready {}\n", link::format_endpoint(endpoint)));
      return true;
    };
    return report_failures(run_partitions(
        list_partitions(market),
        {.arguments = arguments, .on_line = handle_ready_line, .restarts_processes = true}));
  }

  ExitCode run_partition() override {
    options_.endpoint.port =
        get_partition_port("--port", first_port_.value_or(options_.endpoint.port));
    options_.worker_count = worker_count_.value_or(options_.worker_count);
    options_.login_thread_count = login_thread_count_.value_or(options_.login_thread_count);
    if (options_.tls_certificate_path.has_value() != options_.tls_key_path.has_value()) {
      throw InputError("--tls-certificate and --tls-key require each other");
    }
    import_users(options_.cluster_directory);
    install_shutdown_handler();
    gateway::Gateway gateway(options_);
    const auto metrics_server = start_metrics_server(
        metrics_endpoint_, [&] { return gateway.format_metrics(); }, get_member_offset());
    std::cout << "ready " << link::format_endpoint(gateway.get_endpoint()) << std::endl;
    gateway.run_until_shutdown();
    return ExitCode::kSuccess;
  }

 private:
  gateway::GatewayOptions options_;
  std::optional<std::string> metrics_endpoint_;
  std::optional<std::uint16_t> first_port_;
  std::optional<std::uint32_t> worker_count_;
  std::optional<std::uint32_t> login_thread_count_;
};

const bool kIsRegistered = register_command("gateway", "Serve firms over SoupBinTCP 3.00",
                                            std::make_unique<GatewayCommand>());

}  // namespace
}  // namespace slotlog::cli
