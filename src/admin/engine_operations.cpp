#include "admin/engine_operations.h"

#include <fmt/format.h>

#include <algorithm>

#include "admin/health.h"
#include "base/errors.h"
#include "base/hex.h"
#include "base/quorum_value.h"

namespace slotlog::admin {
namespace {

std::string describe_engines(const Json& engines) {
  std::vector<std::string> parts;
  for (const Json& engine : engines) {
    parts.push_back(fmt::format("engine-{} is {} at index {}", get_number(engine, "id"),
                                format_value(get_field(engine, "state")),
                                format_value(get_field(engine, "applied_index"))));
    if (const Json reason = get_field(engine, "reason"); reason.is_string() && reason != "") {
      parts.back() += fmt::format(" ({})", format_value(reason));
    }
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

// Per engine, its lowest and highest rules version, or an empty array if it has logged no build.
// Nothing unless two replicas report the same.
std::optional<Json> decide_declared_versions(const Json& status) {
  Answers<Json> answers;
  std::ranges::transform(status.at("replicas"), answers.begin(), [](const Json& replica) {
    const Json versions = get_field(replica, "declared_rules_versions");
    return versions.is_array() ? std::optional<Json>(std::in_place, versions) : std::nullopt;
  });
  return decide_equal_value(answers);
}

// Empty if the engines can change to `version`.
std::string find_rules_conflict(const OperatorClient& client, std::uint32_t version) {
  const Json status = client.wait_for_status([](const Json& polled) {
    return decide_declared_versions(polled) ? "" : "no two replicas report the same engine builds";
  });
  const Json ranges = decide_declared_versions(status).value();
  int supporter_count = 0;
  for (std::size_t engine = 0; engine < ranges.size(); ++engine) {
    const Json& range = ranges.at(engine);
    if (range.empty()) continue;
    if (version < range.at(0) || version > range.at(1)) {
      return fmt::format("engine-{} has declared the rules versions {} to {}", engine,
                         format_value(range.at(0)), format_value(range.at(1)));
    }
    ++supporter_count;
  }
  return supporter_count < 2 ? "fewer than two engines have declared their rules versions" : "";
}

// The latest acceptance that two replicas report, once it is at or after `min_index`. Its "index"
// is 0 if there is none.
Json wait_for_acceptance(const OperatorClient& client, std::uint64_t min_index) {
  std::optional<Json> acceptance;
  client.wait_for_status([&](const Json& status) {
    Answers<Json> answers;
    std::ranges::transform(
        status.at("replicas"), answers.begin(), [&](const Json& replica) -> std::optional<Json> {
          const std::uint64_t index = get_number(replica, "build_acceptance_index");
          if (!has_full_status(replica) || index < min_index) return std::nullopt;
          return Json{{"index", index},
                      {"first_void_index", get_number(replica, "first_void_output_index")},
                      {"output_generation", get_number(replica, "output_generation")},
                      {"build_hash", get_field(replica, "accepted_build_hash")}};
        });
    acceptance = decide_equal_value(answers);
    return acceptance ? "" : "no two replicas report the same latest `accept-build`";
  });
  return acceptance.value();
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
  const std::string conflict = is_forced ? "" : find_rules_conflict(client, version);
  if (!conflict.empty()) {
    throw InputError(fmt::format(
        "an engine without rules version {} would stop, and {}; upgrade it first, or pass --force",
        version, conflict));
  }
  const auto index = client.commit_command({.action = AdminAction::kSetRules, .subject = version});
  return {{"rules_version", version}, {"index", get_value(index)}};
}

Json accept_engine_build(OperatorClient& client, const crypto::Digest& build_hash,
                         const std::function<void(const Json&)>& record_acceptance) {
  // The run that logged it may have ended before it recorded it.
  Json acceptance = wait_for_acceptance(client, 0);
  if (acceptance.at("index") != 0) record_acceptance(acceptance);
  const Json engines = client.query_status().at("engines");
  if (std::count_if(engines.begin(), engines.end(), is_engine_serving) >= 2) {
    if (acceptance.at("build_hash") == encode_hex(build_hash)) return acceptance;
    throw InputError(
        "two engines are running, so no output needs to become void: run `slotlog snapshot`, from "
        "which any build can start");
  }
  const protocol::LogIndex index =
      client.commit_command({.action = AdminAction::kAcceptBuild, .key = build_hash});
  acceptance = wait_for_acceptance(client, get_value(index));
  record_acceptance(acceptance);
  return acceptance;
}

}  // namespace slotlog::admin
