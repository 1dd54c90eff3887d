#include "admin/market_status.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "admin/operator_client.h"
#include "admin/status_table.h"

namespace slotlog::admin {
namespace {

struct Topic {
  const char* name;
  // In the status of a replica.
  const char* key;
  const char* remedy;
};

constexpr std::array kTopics{
    Topic{"day", "day", "close-day"},
    Topic{"trading", "trading", "halt or resume"},
    Topic{"rules_version", "rules_version", "set-rules"},
    Topic{"firms", "firms_digest", "the command for the firm that differs in `slotlog firms`"},
    Topic{"keys", "keys_digest", "add-firm, add-subscriber, add-reader, rotate-key or revoke-firm"},
    Topic{"gateway_users", "gateway_users_digest", "gateway-user or import-gateway-users"},
    Topic{"routing", "routing_digest", "the change of the routing table"},
    Topic{"maintenance", nullptr, "begin-maintenance or end-maintenance"}};

// Each is true for the market if it is for every partition.
constexpr std::array kConjunctionKeys{"available", "healthy", "tolerates_fault",
                                      "has_three_copies"};

// Null unless two replicas report the same value.
Json find_agreed_value(const Json& partition, const char* key) {
  std::vector<Json> values;
  for (const Json& replica : partition.at("replicas")) {
    Json value = get_field(replica, key);
    if (!value.is_null() && std::find(values.begin(), values.end(), value) != values.end()) {
      return value;
    }
    values.push_back(std::move(value));
  }
  return {};
}

Json group_partitions(const Json& partitions, const Topic& topic) {
  Json groups = Json::array();
  for (const Json& partition : partitions) {
    const Json value = topic.key != nullptr ? find_agreed_value(partition, topic.key)
                                            : get_field(partition, topic.name);
    if (value.is_null()) continue;
    const auto has_value = [&](const Json& group) { return group.at("value") == value; };
    auto group = std::find_if(groups.begin(), groups.end(), has_value);
    if (group == groups.end()) group = groups.insert(group, Json{{"value", value}});
    (*group)["partitions"].push_back(partition.at("partition"));
  }
  return groups;
}

std::string describe_disagreement(const Topic& topic, const Json& groups) {
  const bool is_digest = topic.key != nullptr && std::string_view(topic.key).ends_with("_digest");
  std::vector<std::string> parts;
  for (const Json& group : groups) {
    parts.push_back(fmt::format(
        "{}{}", fmt::join(group.at("partitions").get<std::vector<std::uint32_t>>(), ", "),
        is_digest ? "" : " (" + format_value(group.at("value")) + ")"));
  }
  return fmt::format("partitions disagree on {}: {}. Repeat {}", topic.name,
                     fmt::join(parts, " against "), topic.remedy);
}

std::vector<std::string> make_partition_row(const Json& partition) {
  const auto count_reachable = [&](const char* role) {
    const Json& nodes = partition.at(role);
    const auto count = std::count_if(nodes.begin(), nodes.end(), [](const Json& node) {
      return get_field(node, "reachable") == true;
    });
    return nodes.empty() ? "-" : fmt::format("{}/{}", count, nodes.size());
  };
  const std::optional<std::uint64_t> index = find_committed_index(partition);
  return {format_value(partition.at("partition")),
          partition.contains("missing")       ? "missing"
          : partition.at("available") != true ? "unavailable"
          : partition.at("healthy") == true   ? "healthy"
                                              : "degraded",
          format_value(find_agreed_value(partition, "day")),
          format_value(find_agreed_value(partition, "trading")),
          format_value(find_agreed_value(partition, "leader")),
          index ? std::to_string(*index) : "-",
          count_reachable("replicas"),
          count_reachable("memnodes"),
          count_reachable("engines"),
          count_reachable("spares")};
}

Json make_missing_partition(std::size_t number) {
  Json partition{{"missing", true}};
  for (const char* key : kConjunctionKeys) partition[key] = false;
  for (const char* key : {"replicas", "memnodes", "engines", "spares"})
    partition[key] = Json::array();
  partition["problems"].push_back(
      {{"condition", "directory"}, {"message", describe_missing_partition(number)}});
  return partition;
}

}  // namespace

std::uint32_t count_logged_partitions(const Json& partition) {
  return static_cast<std::uint32_t>(std::min<std::uint64_t>(
      find_reached_index(partition.at("replicas"), "partition_count").value_or(0),
      config::kMaxPartitionCount));
}

Json make_market_status(Json partitions) {
  std::uint32_t count = 0;
  for (const Json& partition : partitions)
    count = std::max(count, count_logged_partitions(partition));
  while (partitions.size() < count) partitions.push_back(make_missing_partition(partitions.size()));
  Json status;
  for (const char* key : kConjunctionKeys) {
    status[key] = std::all_of(partitions.begin(), partitions.end(),
                              [&](const Json& partition) { return partition.at(key) == true; });
  }
  Json problems = Json::array();
  for (std::size_t number = 0; number < partitions.size(); ++number) {
    partitions[number]["partition"] = number;
    for (const Json& problem : partitions[number].at("problems")) {
      problems.emplace_back(problem)["partition"] = number;
    }
  }
  Json disagreements = Json::array();
  for (const Topic& topic : kTopics) {
    const Json groups = group_partitions(partitions, topic);
    if (groups.size() < 2) continue;
    problems.push_back(
        {{"condition", "agreement"}, {"message", describe_disagreement(topic, groups)}});
    disagreements.push_back({{"topic", topic.name}, {"groups", groups}});
  }
  if (!disagreements.empty()) status["healthy"] = false;
  status["problems"] = std::move(problems);
  status["disagreements"] = std::move(disagreements);
  status["partitions"] = std::move(partitions);
  return status;
}

std::string format_market_table(const Json& status) {
  std::vector<std::vector<std::string>> rows{{"PARTITION", "STATE", "DAY", "TRADING", "LEADER",
                                              "COMMITTED", "REPLICAS", "MEMNODES", "ENGINES",
                                              "SPARES"}};
  std::vector<std::string> unavailable;
  for (const Json& partition : status.at("partitions")) {
    rows.push_back(make_partition_row(partition));
    if (partition.at("available") != true) unavailable.push_back(rows.back().front());
  }
  std::string text = fmt::format(
      "{}\n\n{}",
      unavailable.empty()
          ? "The market is available."
          : fmt::format("The market is unavailable in partition {}.", fmt::join(unavailable, ", ")),
      format_rows(rows));
  if (!status.at("problems").empty()) text += "\nNot healthy:\n";
  for (const Json& problem : status.at("problems")) {
    if (problem.contains("partition")) text += "partition " + problem["partition"].dump() + ": ";
    text += problem.at("message").get<std::string>() + "\n";
  }
  return text;
}

}  // namespace slotlog::admin
