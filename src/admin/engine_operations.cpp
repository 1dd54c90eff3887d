#include "admin/engine_operations.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"

namespace slotlog::admin {
namespace {

std::string describe_engines(const Json& engines) {
  std::vector<std::string> parts;
  for (const Json& engine : engines) {
    parts.push_back(fmt::format("engine-{} is {} at index {}", get_number(engine, "id"),
                                format_value(get_field(engine, "state")),
                                format_value(get_field(engine, "applied_index"))));
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

// Empty if the engines can change to `version`.
std::string find_rules_conflict(const Json& engines, std::uint32_t version) {
  int supporter_count = 0;
  for (const Json& engine : engines) {
    if (get_field(engine, "build_hash").is_null()) continue;
    const std::uint64_t lowest = get_number(engine, "lowest_rules_version");
    const std::uint64_t highest = get_number(engine, "highest_rules_version");
    if (version < lowest || version > highest) {
      return fmt::format("engine-{} has declared the rules versions {} to {}",
                         get_number(engine, "id"), lowest, highest);
    }
    ++supporter_count;
  }
  return supporter_count < 2 ? "fewer than two engines have declared their rules versions" : "";
}

}  // namespace

Json take_engine_snapshot(OperatorClient& client) {
  const Json replicas = client.query_replicas();
  if (std::count_if(replicas.begin(), replicas.end(), [](const Json& replica) {
        return has_full_status(replica) && !replica.contains("engine");
      }) >= 2) {
    throw InputError("a snapshot needs two engines, but two replicas have none");
  }
  const std::uint64_t index = get_value(client.commit_command({AdminAction::kTakeSnapshot}));
  std::uint64_t applied_index = 0;
  client.wait_for_status([&](const Json& status) -> std::string {
    const Json& engines = status.at("engines");
    if (find_reached_index(engines, "snapshot_index") >= index) return {};
    const std::uint64_t reached_index =
        std::min(find_reached_index(engines, "applied_index").value_or(0), index);
    if (reached_index > applied_index) client.restart_timeout();
    applied_index = std::max(applied_index, reached_index);
    return fmt::format("no two engines have certified a snapshot: {}", describe_engines(engines));
  });
  return {{"index", index}};
}

Json set_rules_version(OperatorClient& client, std::uint32_t version, bool is_forced) {
  const std::string conflict =
      is_forced ? "" : find_rules_conflict(client.query_status().at("engines"), version);
  if (!conflict.empty()) {
    throw InputError(fmt::format(
        "an engine without rules version {} would stop, and {}; upgrade it first, or pass --force",
        version, conflict));
  }
  const auto index = client.commit_command({.action = AdminAction::kSetRules, .subject = version});
  return {{"rules_version", version}, {"index", get_value(index)}};
}

Json accept_engine_build(OperatorClient& client, const crypto::Digest& build_hash) {
  const Json engines = client.query_status().at("engines");
  if (std::count_if(engines.begin(), engines.end(), [](const Json& engine) {
        return get_field(engine, "state") == "running";
      }) >= 2) {
    throw InputError(
        "two engines are running, so no output needs to become void: run `slotlog snapshot`, from "
        "which any build can start");
  }
  const std::uint64_t index =
      get_value(client.commit_command({.action = AdminAction::kAcceptBuild, .key = build_hash}));
  const auto find_void_index = [index](const Json& status) {
    Json replicas = Json::array();
    for (const Json& replica : status.at("replicas")) {
      if (get_number(replica, "build_acceptance_index") == index) replicas.push_back(replica);
    }
    return find_reached_index(replicas, "first_void_output_index");
  };
  const Json status = client.wait_for_status([&](const Json& polled) {
    return find_void_index(polled) ? "" : "no two replicas report the first void index";
  });
  return {{"index", index}, {"first_void_index", find_void_index(status).value_or(0)}};
}

}  // namespace slotlog::admin
