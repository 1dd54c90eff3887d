#include "cli/market_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <sstream>

#include "admin/operator_client.h"
#include "cli/standard_error.h"
#include "cli/standard_output.h"

namespace slotlog::cli {
namespace {

using Json = nlohmann::ordered_json;
using Outcomes = std::vector<PartitionOutcome>;

bool have_exit_code(const Outcomes& outcomes, ExitCode exit_code) {
  return std::ranges::all_of(
      outcomes, [&](const PartitionOutcome& outcome) { return outcome.exit_code == exit_code; });
}

// Indexes of different logs are equal only by chance.
void add_common_members(Json& report, const Json& results) {
  for (const auto& item : results.front().items()) {
    const auto has_item = [&](const Json& result) {
      return result.contains(item.key()) && result[item.key()] == item.value();
    };
    if (!item.key().ends_with("index") && std::all_of(results.begin(), results.end(), has_item)) {
      report[item.key()] = item.value();
    }
  }
}

// Nothing unless some outputs are JSON objects, and the others are empty.
std::optional<Json> merge_objects(const Outcomes& outcomes, const Json* totals) {
  Json results = Json::array();
  Json partitions = Json::array();
  for (const PartitionOutcome& outcome : outcomes) {
    Json& entry = partitions.emplace_back(Json{{"partition", outcome.partition}});
    if (!outcome.error.empty()) entry["error"] = outcome.error;
    if (outcome.output.empty()) continue;
    const Json result = Json::parse(outcome.output, nullptr, /*allow_exceptions=*/false);
    if (!result.is_object()) return std::nullopt;
    entry.update(result);
    results.push_back(result);
  }
  if (results.empty()) return std::nullopt;
  Json report{{"complete", have_exit_code(outcomes, ExitCode::kSuccess)}};
  // A member such as "verified" must not seem to hold for a partition that gave no result.
  if (results.size() == outcomes.size()) add_common_members(report, results);
  if (results.size() == outcomes.size() && totals != nullptr) report.update(*totals);
  report["partitions"] = std::move(partitions);
  return report;
}

// Ignores the partitions that failed without output.
std::optional<std::string> find_common_output(const Outcomes& outcomes) {
  std::set<std::string> outputs;
  for (const PartitionOutcome& outcome : outcomes) {
    if (outcome.exit_code == ExitCode::kSuccess || !outcome.output.empty()) {
      outputs.insert(outcome.output);
    }
  }
  return outputs.size() == 1 ? std::optional(*outputs.begin()) : std::nullopt;
}

std::string merge_texts(const Outcomes& outcomes) {
  if (const std::optional<std::string> output = find_common_output(outcomes)) return *output;
  std::string text;
  for (const PartitionOutcome& outcome : outcomes) {
    if (outcome.output.empty()) continue;
    text += fmt::format("{}Partition {}:\n{}", text.empty() ? "" : "\n", outcome.partition,
                        outcome.output);
  }
  return text;
}

std::string label_line(std::uint32_t partition, const std::string& line) {
  return line.starts_with("{\"")
             ? fmt::format("{{\"partition\": {}, {}\n", partition, line.substr(1))
             : fmt::format("partition {}: {}\n", partition, line);
}

}  // namespace

Outcomes add_missing_partitions(Outcomes outcomes) {
  std::uint32_t count = 0;
  for (const PartitionOutcome& outcome : outcomes) count = std::max(count, outcome.partition_count);
  for (auto number = static_cast<std::uint32_t>(outcomes.size()); number < count; ++number) {
    outcomes.push_back({.partition = number, .error = admin::describe_missing_partition(number)});
  }
  return outcomes;
}

ExitCode report_failures(const Outcomes& outcomes) {
  if (have_exit_code(outcomes, ExitCode::kSuccess)) return ExitCode::kSuccess;
  std::map<std::string, std::vector<std::uint32_t>> partitions_by_error;
  std::vector<std::uint32_t> failed;
  for (const PartitionOutcome& outcome : outcomes) {
    if (outcome.exit_code == ExitCode::kSuccess) continue;
    failed.push_back(outcome.partition);
    if (!outcome.error.empty()) partitions_by_error[outcome.error].push_back(outcome.partition);
  }
  for (const auto& [error, partitions] : partitions_by_error) {
    write_standard_error(
        fmt::format("error: partition {}: {}\n", fmt::join(partitions, ", "), error));
  }
  if (have_exit_code(outcomes, ExitCode::kBadInput)) return ExitCode::kBadInput;
  write_standard_error(fmt::format(
      "error: incomplete: it failed in partition {}. Repair the cause, and run the command again\n",
      fmt::join(failed, ", ")));
  return ExitCode::kFailure;
}

ExitCode report_outcomes(const Outcomes& known_outcomes, const Json* totals) {
  const Outcomes outcomes = add_missing_partitions(known_outcomes);
  const std::optional<Json> report = merge_objects(outcomes, totals);
  fmt::print("{}", report ? report->dump(-1, ' ', false, Json::error_handler_t::replace) + "\n"
                          : merge_texts(outcomes));
  return report_failures(outcomes);
}

ExitCode report_lines(const Outcomes& known_outcomes) {
  const Outcomes outcomes = add_missing_partitions(known_outcomes);
  if (const std::optional<std::string> output = find_common_output(outcomes)) {
    fmt::print("{}", *output);
    return report_failures(outcomes);
  }
  for (const PartitionOutcome& outcome : outcomes) {
    std::istringstream lines(outcome.output);
    for (std::string line; std::getline(lines, line);) {
      fmt::print("{}", label_line(outcome.partition, line));
    }
  }
  return report_failures(outcomes);
}

ExitCode stream_partitions(const std::vector<std::uint32_t>& partitions, bool restarts_processes,
                           PartitionRunOptions options) {
  std::set<std::uint32_t> ready_partitions;
  bool has_reader = true;
  const auto write_text = [&](const std::string& text) {
    if (restarts_processes) return write_service_output(text);
    has_reader = write_standard_output(text);
  };
  const auto print_line = [&](std::uint32_t partition, const std::string& line) {
    if (line != "ready") {
      write_text(label_line(partition, line));
    } else if (ready_partitions.insert(partition).second &&
               ready_partitions.size() == partitions.size()) {
      write_text("ready\n");
    }
    return has_reader;
  };
  options.on_line = print_line;
  options.restarts_processes = restarts_processes;
  const Outcomes outcomes = run_partitions(partitions, options);
  // A reader that has seen enough, such as `head`, is not an error.
  return has_reader ? report_failures(outcomes) : ExitCode::kSuccess;
}

}  // namespace slotlog::cli
