#include <fmt/format.h>

#include "base/errors.h"
#include "cli/market_command.h"
#include "cli/submit_pipeline.h"
#include "client/route_fetcher.h"
#include "config/config_file.h"

namespace slotlog::cli {
namespace {

class SubmitCommand final : public MarketCommand {
 public:
  void add_options(OptionParser& parser) override {
    add_market_directory(parser, options_.client.cluster_directory);
    parser.add_option("--firm", options_.session.firm, "The firm whose key submits").set_required();
    parser.add_option("--key", routing_key_, "Send all lines to the partition of this routing key")
        .set_value_name("KEY");
    parser.add_flag("--hex", options_.is_hex, "Each line is the payload in hexadecimal");
    parser
        .add_option("--timeout", options_.timeout,
                    "How long an order may wait to be sent, and then to commit")
        .set_range(0.001, 1e6);
    parser.add_option("--session", options_.session.number,
                      "Session number, 0 to 7; supersedes its current user. Default: the lowest "
                      "that no other process uses");
    parser.set_footer(
        "Prints one JSON line per order: committed (with its index), refused (never sent) or\n"
        "unknown (sent, unresolved at the timeout).\n"
        "Example: echo 'BUY 100 ACME' | slotlog submit demo --firm 0");
  }

  ExitCode run_market(const Market& market) override {
    if (!routing_key_) {
      throw InputError(
          fmt::format("DIR is a market: give --key, or --partition 0 to {}", market.size() - 1));
    }
    select_partition(market, *routing_key_);
    return SubmitPipeline(options_).run_to_end();
  }

  ExitCode run_partition() override {
    if (routing_key_)
      return run_market({config::load_cluster_config(options_.client.cluster_directory)});
    return SubmitPipeline(options_).run_to_end();
  }

 private:
  // Believes only a partition's own claim, and only for its current day. If that partition may have
  // missed a close, no other may have a later day and another owner.
  void select_partition(const Market& market, const std::string& key) {
    std::uint64_t latest_day = 0;
    std::uint32_t owner = 0;
    // By partition, the day on which it claims the key.
    std::map<std::uint32_t, std::uint64_t> claims;
    bool is_owner_current = false;
    const auto select_owner = [&](std::size_t index, const client::FetchedRoutes& routes) {
      const config::Settings& settings = market[index].settings;
      const std::uint32_t partition =
          client::make_routing_map(settings.hash_partition_count, routes.table).find_partition(key);
      if (partition == settings.partition) claims[partition] = routes.day;
      if (!is_owner_current && (!routes.may_be_outdated || routes.day > latest_day)) {
        latest_day = routes.day;
        owner = partition;
        is_owner_current = !routes.may_be_outdated;
      }
      return is_owner_current && claims.contains(owner);
    };
    client::fetch_routes(market, {link::Role::kFirm, options_.session.firm}, {}, options_.timeout,
                         select_owner);
    if (claims.contains(owner)) {
      options_.client.cluster_directory = market[market.size() == 1 ? 0 : owner].directory;
      options_.session.trading_day = static_cast<std::uint32_t>(claims[owner]);
      return;
    }
    throw std::runtime_error(
        fmt::format("the key {:?} belongs to partition {}, which is not selected, is missing from "
                    "DIR, or has not taken the key yet",
                    key, owner));
  }

  SubmitOptions options_;
  std::optional<std::string> routing_key_;
};

const bool kIsRegistered = register_command("submit", "Submit one order per line of stdin",
                                            std::make_unique<SubmitCommand>());

}  // namespace
}  // namespace slotlog::cli
