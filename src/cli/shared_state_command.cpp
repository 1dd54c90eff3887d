#include "cli/shared_state_command.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "cli/market_report.h"
#include "config/layout.h"
#include "config/market.h"

namespace slotlog::cli {

using admin::Json;

Json SharedStateCommand::run_operation(admin::OperatorClient& client) {
  admin::MarketClient market(client);
  return change_state(market);
}

ExitCode SharedStateCommand::run_market(const Market& /*market*/) {
  const auto clients = admin::connect_partitions(get_options());
  admin::MarketClient market(clients);
  Json result;
  try {
    result = change_state(market);
    market.run_step([this](admin::OperatorClient& client) { wait_until_saved(client); });
  } catch (const std::exception& error) {
    if (!market.has_logged_entry()) throw;
    // Never an InputError, whose exit status means that no log has changed.
    throw std::runtime_error(
        fmt::format("incomplete: {}. Repair the cause, and run the command again", error.what()));
  }
  std::vector<PartitionOutcome> outcomes;
  Json partitions = Json::array();
  for (std::uint32_t number = 0; number < clients.size(); ++number) {
    const std::string error = market.describe_failure(number);
    outcomes.push_back({.partition = number,
                        .exit_code = error.empty() ? ExitCode::kSuccess : ExitCode::kFailure,
                        .error = error,
                        .partition_count = clients[number]->get_partition_count()});
    Json& entry = partitions.emplace_back(Json{{"partition", number}});
    if (!error.empty()) entry["error"] = error;
    if (const auto& outcome = clients[number]->get_last_outcome()) {
      entry["index"] = get_value(outcome->last_index);
    }
  }
  outcomes = add_missing_partitions(std::move(outcomes));
  for (const PartitionOutcome& missing : std::span(outcomes).subspan(clients.size())) {
    partitions.push_back({{"partition", missing.partition}, {"error", missing.error}});
  }
  if (result.is_object()) {
    result.erase("index");
    result.update({{"complete", market.is_complete() && outcomes.size() == clients.size()},
                   {"partitions", std::move(partitions)}});
  }
  fmt::print("{}", format_result(result));
  return finish_report(report_failures(outcomes));
}

void SharedStateCommand::require_whole_market(const admin::MarketClient& market,
                                              std::string_view subject) {
  const config::ClusterConfig& config = market.get_config();
  if (config.settings.partition == 0 &&
      config::load_market(config.directory).size() == market.get_partition_count()) {
    return;
  }
  throw InputError(fmt::format("all partitions share {}: give the directory {} without --partition",
                               subject, config::get_market_directory(config).string()));
}

}  // namespace slotlog::cli
