#include <spdlog/spdlog.h>

#include <iostream>

#include "admin/local_address.h"
#include "base/errors.h"
#include "base/shutdown_signal.h"
#include "cli/durable_option.h"
#include "cli/market_command.h"
#include "cli/market_report.h"
#include "cli/partition_monitor.h"
#include "client/output_source.h"
#include "config/config_file.h"
#include "config/layout.h"
#include "config/market.h"
#include "market_data/publisher.h"

namespace slotlog::cli {
namespace {

link::NetworkEndpoint parse_destination(const std::string& text) {
  const link::Endpoint endpoint = link::parse_endpoint(text);
  const auto* address = std::get_if<link::NetworkEndpoint>(&endpoint);
  if (address == nullptr || address->port == 0) {
    throw InputError(fmt::format("--to is '{}', expected HOST:PORT with a port above 0", text));
  }
  return *address;
}

class MarketDataCommand final : public MarketCommand {
 public:
  void add_options(OptionParser& parser) override {
    add_market_directory(parser, options_.cluster_directory);
    parser.add_option("--stream", options_.stream, "The public stream")
        .set_required()
        .set_value_name("NAME");
    parser
        .add_option("--to", destinations_,
                    "A multicast group or a unicast address; may be repeated")
        .set_required()
        .set_value_name("HOST:PORT");
    parser.add_option(
        "--request-port", options_.request_port,
        "Serve retransmission requests from any address on this UDP port; 0 selects a free one");
    parser
        .add_option("--request-host", options_.request_host,
                    "Its address; by default the one from which the packets are sent")
        .set_value_name("ADDRESS");
    parser
        .add_option(
            "--request-rate", options_.request_rate,
            "Answers per second to one address. All addresses together get ten times as many")
        .set_range(1, 1e7);
    parser
        .add_option("--history", options_.history_bytes,
                    "The memory for messages that can be requested")
        .accept_size_units();
    parser.add_option("--interface", options_.interface_name, "The network interface for multicast")
        .set_value_name("NAME");
    parser.add_option("--ttl", options_.multicast_hop_limit, "The hop limit for multicast")
        .set_range(0, 255);
    parser
        .add_option("--max-packet-bytes", options_.max_packet_bytes,
                    "The UDP payload of a packet with several messages")
        .set_range(64, 65'000);
    parser
        .add_option("--heartbeat-interval", options_.heartbeat_interval,
                    "The longest time between two packets")
        .set_range(0.001, 60);
    parser
        .add_option("--from", options_.from_sequence,
                    "Send the current session from this sequence on; by default only new messages")
        .set_range(1, 1e18)
        .set_value_name("SEQUENCE");
    add_durable_option(parser, options_.is_durable);
    const Option subscriber = parser.add_option("--subscriber", subscriber_id_,
                                                "Use the key subscriber-N, which reads all orders");
    parser
        .add_option("--reader", reader_id_,
                    "Use the key reader-N (default: DIR's first reader, or else subscriber-0)")
        .exclude_option(subscriber);
    parser.set_footer(
        "Prints 'ready' once it has caught up with two engines.\n"
        "Example: slotlog market-data demo --stream itch --to 127.0.0.1:16000 --request-port "
        "17000");
  }

  ExitCode run_market(const Market& market) override {
    if (options_.from_sequence > 1U) require_partition(market);
    check_port_ranges(market.size());
    return stream_partitions(list_partitions(market), /*restarts_processes=*/true);
  }

  ExitCode run_partition() override {
    if (options_.stream.empty()) throw InputError("--stream is empty, expected a name");
    const config::ClusterConfig config = config::load_cluster_config(options_.cluster_directory);
    check_port_ranges(config::count_partitions(config::get_market_directory(config)));
    for (const std::string& text : destinations_) {
      auto& destination = options_.destinations.emplace_back(parse_destination(text));
      destination.port = get_partition_port("the port of --to", destination.port);
    }
    if (options_.request_port) {
      options_.request_port = get_partition_port("--request-port", *options_.request_port);
    } else if (options_.request_host) {
      throw InputError("--request-host requires --request-port");
    }
    link::PeerIdentity identity = client::select_public_stream_key(config);
    if (subscriber_id_) identity = {link::Role::kSubscriber, *subscriber_id_};
    if (reader_id_) identity = {link::Role::kReader, *reader_id_};
    options_.key_name = link::format_identity(identity);
    spdlog::info("reading the stream with the key {}", options_.key_name);
    install_shutdown_handler();
    market_data::Publisher publisher(options_);
    if (const auto endpoint = publisher.get_request_endpoint()) {
      spdlog::info("serving requests on {}", link::format_endpoint(*endpoint));
    }
    std::optional<PartitionMonitor> monitor;
    if (covers_whole_market() && config.settings.partition == 0) {
      monitor.emplace(config, identity);
    }
    for (bool has_announced = false; !is_shutdown_requested();) {
      publisher.poll_stream();
      if (publisher.is_ready() && !std::exchange(has_announced, true))
        std::cout << "ready" << std::endl;
    }
    return ExitCode::kSuccess;
  }

 private:
  // Each partition adds its number to every port, so two options' ranges must not overlap.
  void check_port_ranges(std::size_t partition_count) const {
    const auto check_distance = [&](const link::NetworkEndpoint& destination, int other_port,
                                    std::string_view other_option) {
      if (partition_count == 1 ||
          std::cmp_greater_equal(std::abs(destination.port - other_port), partition_count))
        return;
      throw InputError(fmt::format(
          "--to {} and the port {} of {} overlap: each of the {} partitions adds its number to a "
          "port",
          link::format_endpoint(destination), other_port, other_option, partition_count));
    };
    std::vector<link::NetworkEndpoint> earlier_destinations;
    for (const std::string& text : destinations_) {
      const link::NetworkEndpoint destination = parse_destination(text);
      for (const link::NetworkEndpoint& earlier : earlier_destinations) {
        if (link::resolve_endpoint({earlier.host, destination.port}) ==
            link::resolve_endpoint(destination)) {
          check_distance(destination, earlier.port, "another --to");
        }
      }
      if (const int port = options_.request_port.value_or(0);
          port != 0 && admin::is_local_host(destination.host)) {
        check_distance(destination, port, "--request-port");
      }
      earlier_destinations.push_back(destination);
    }
  }

  market_data::PublisherOptions options_;
  std::vector<std::string> destinations_;
  std::optional<std::uint32_t> subscriber_id_;
  std::optional<std::uint32_t> reader_id_;
};

const bool kIsRegistered = register_command("market-data", "Publish a public stream over MoldUDP64",
                                            std::make_unique<MarketDataCommand>());

}  // namespace
}  // namespace slotlog::cli
