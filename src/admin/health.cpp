#include "admin/health.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "admin/firm_coverage.h"

namespace slotlog::admin {
namespace {

using Messages = std::vector<std::string>;

struct Node {
  std::string name;
  const Json* entry = nullptr;

  [[nodiscard]] Json get_field(const char* key) const { return admin::get_field(*entry, key); }
};

// The nodes that answered in full, among the elements of `status[role + "s"]`.
std::vector<Node> list_reachable(const Json& status, std::initializer_list<std::string> roles) {
  std::vector<Node> nodes;
  for (const std::string& role : roles) {
    for (const Json& entry : status.at(role + "s")) {
      if (!has_full_status(entry)) continue;
      nodes.push_back({fmt::format("{}-{}", role, get_number(entry, "id")), &entry});
    }
  }
  return nodes;
}

bool is_engine_backfilling(const Json& engine) {
  return get_field(engine, "state") == "lagging" && get_field(engine, "backfilling") == true;
}

void check_replicas(const Json& status, Messages& messages) {
  if (std::string problem = find_missing_member(status); !problem.empty()) {
    messages.push_back(std::move(problem));
  }
}

// A view change needs two memory nodes whose answers count for the two remaining replicas.
void check_memnodes(const Json& status, Messages& messages) {
  for (const Json& memnode : status.at("memnodes")) {
    const std::uint64_t id = get_number(memnode, "id");
    if (get_field(memnode, "ready") != true) {
      messages.push_back(fmt::format("memnode-{} is not ready", id));
      continue;
    }
    for (const Json& peer : get_field(memnode, "awaited_memnodes")) {
      messages.push_back(fmt::format("memnode-{} has not had its state confirmed by memnode-{}", id,
                                     format_value(peer)));
    }
    for (const Node& replica : list_reachable(status, {"replica"})) {
      const Json is_up = replica.get_field("memnodes_up");
      if (is_up.is_array() && id < is_up.size() && is_up[id] == true) continue;
      messages.push_back(fmt::format("{} has no current answer from memnode-{}", replica.name, id));
    }
  }
}

// A correct node's lists are shorter.
std::vector<Json> list_first_items(const Json& list) {
  constexpr std::size_t kMaxItemCount = 8;
  return {
      list.begin(),
      std::next(list.begin(), static_cast<std::ptrdiff_t>(std::min(list.size(), kMaxItemCount)))};
}

// A full view uses neither the links to the memory nodes nor those that fetch batches.
void check_links(const Json& status, Messages& messages) {
  for (const Node& replica : list_reachable(status, {"replica"})) {
    for (const Json& peer : list_first_items(replica.get_field("missing_links"))) {
      messages.push_back(fmt::format("{} has no link to {}", replica.name, format_value(peer)));
    }
  }
}

void check_settings(const Json& status, Messages& messages) {
  // By key and value, the nodes that have that value.
  std::map<std::string, std::map<std::string, Messages>> holders;
  for (const Node& node : list_reachable(status, {"replica", "memnode"})) {
    const Json settings = node.get_field("settings");
    for (const auto& [key, value] : settings.items()) {
      holders[format_value(key)][format_value(value)].push_back(node.name);
    }
  }
  for (const auto& [key, names_by_value] : holders) {
    if (names_by_value.size() < 2) continue;
    Messages parts;
    for (const auto& [value, names] : names_by_value) {
      parts.push_back(fmt::format("{} on {}", value, fmt::join(names, ", ")));
    }
    messages.push_back(
        fmt::format("{} must be equal on all nodes, but is {}", key, fmt::join(parts, " and ")));
  }
}

// Such a replica votes until its buffer is full.
void check_disks(const Json& status, Messages& messages) {
  for (const Node& replica : list_reachable(status, {"replica"})) {
    if (const Json error = replica.get_field("disk_error"); error.is_string() && error != "") {
      messages.push_back(
          fmt::format("{} cannot write its log: {}", replica.name, format_value(error)));
    } else if (replica.get_field("disk_stalled") == true) {
      messages.push_back(fmt::format("{} has stopped syncing its log", replica.name));
    }
  }
}

// A node that lacks old entries or output can replace a failed one, but not its files.
void check_history(const Json& status, Messages& messages) {
  for (const Node& replica : list_reachable(status, {"replica"})) {
    if (const std::uint64_t count = get_number(*replica.entry, "damaged_segment_count");
        count > 0) {
      messages.push_back(fmt::format("{} has {} segments that await repair", replica.name, count));
    }
    if (replica.get_field("backfilling") == true) {
      messages.push_back(fmt::format("{} is fetching the retained entries before index {}",
                                     replica.name, get_number(*replica.entry, "first_index")));
      if (const Json source = replica.get_field("backfill_source"); source.is_string()) {
        messages.back() += fmt::format(", which only {} offers", format_value(source));
      }
    }
  }
  for (const Json& engine : status.at("engines")) {
    if (!is_engine_backfilling(engine)) continue;
    const Json reason = get_field(engine, "reason");
    messages.push_back(fmt::format("engine-{}{}", get_number(engine, "id"),
                                   reason.is_null() || reason == "" ? " is fetching stored output"
                                                                    : ": " + format_value(reason)));
  }
}

void check_files(const Json& status, Messages& messages) {
  for (const Node& node : list_reachable(status, {"replica", "memnode"})) {
    if (node.get_field("files_stalled") == true) {
      messages.push_back(fmt::format("a volume with files of {} does not answer", node.name));
    }
    for (const Json& path : list_first_items(node.get_field("lost_paths"))) {
      messages.push_back(
          fmt::format("{} was removed or replaced while {} ran", format_value(path), node.name));
    }
  }
}

// A follower refuses the timestamps of a leader whose clock is far ahead of its own.
void check_clocks(const Json& status, Messages& messages) {
  for (const Node& replica : list_reachable(status, {"replica"})) {
    if (replica.get_field("clock_skewed") != true) continue;
    messages.push_back(
        fmt::format("{}: {}", replica.name, format_value(replica.get_field("clock_warning"))));
  }
}

// Output needs two engines that agree, and so does each snapshot.
void check_engines(const Json& status, Messages& messages) {
  if (status.at("engines").empty() && has_logged_engines(status.at("replicas"))) {
    messages.emplace_back("the log has engines, but no replica has one");
  }
  for (const Json& engine : status.at("engines")) {
    const std::uint64_t id = get_number(engine, "id");
    if (!is_engine_serving(engine)) {
      messages.push_back(fmt::format("the state of engine-{} is {}", id,
                                     format_value(get_field(engine, "state"))));
    } else if (get_number(engine, "peer_count") < 2) {
      messages.push_back(fmt::format("engine-{} does not hear from both other engines", id));
    }
  }
}

struct Condition {
  std::string_view name;
  // Appends a message for each violation. The nodes' fields may have any type.
  void (*check_status)(const Json& status, Messages& messages);
};

// docs/operations.md has a row for each.
constexpr auto kConditions = std::to_array<Condition>({
    {"replicas", check_replicas},
    {"memnodes", check_memnodes},
    {"links", check_links},
    {"settings", check_settings},
    {"disks", check_disks},
    {"history", check_history},
    {"files", check_files},
    {"clocks", check_clocks},
    {"firms", check_firm_coverage},
    {"engines", check_engines},
});

}  // namespace

bool is_engine_serving(const Json& engine) {
  return get_field(engine, "state") == "running" || is_engine_backfilling(engine);
}

bool has_logged_engines(const Json& replicas) {
  return std::count_if(replicas.begin(), replicas.end(), [](const Json& replica) {
           const Json versions = get_field(replica, "declared_rules_versions");
           return versions.is_array() &&
                  std::count_if(versions.begin(), versions.end(), std::not_fn(&Json::empty)) >= 2;
         }) >= 2;
}

std::vector<std::string> list_health_conditions() {
  std::vector<std::string> names;
  names.reserve(kConditions.size());
  for (const Condition& condition : kConditions) names.emplace_back(condition.name);
  return names;
}

Json list_health_problems(const Json& status) {
  Json problems = Json::array();
  for (const Condition& condition : kConditions) {
    Messages messages;
    condition.check_status(status, messages);
    for (const std::string& message : messages) {
      problems.push_back({{"condition", condition.name}, {"message", message}});
    }
  }
  return problems;
}

bool tolerates_fault(const Json& status) {
  return find_health_problem(status, std::array{std::string("history")}).empty();
}

// A replica outside the full view, or an engine that does not run, may lack any part of it.
bool has_three_copies(const Json& status) {
  const auto affects_copies = [](const Json& problem) {
    const Json& condition = problem.at("condition");
    return condition == "replicas" || condition == "disks" || condition == "history" ||
           condition == "engines";
  };
  const Json& problems = status.at("problems");
  return std::none_of(problems.begin(), problems.end(), affects_copies);
}

std::string find_health_problem(const Json& status,
                                std::span<const std::string> ignored_conditions) {
  Messages messages;
  for (const Json& problem : status.at("problems")) {
    const auto condition = problem.at("condition").get<std::string>();
    if (std::ranges::find(ignored_conditions, condition) != ignored_conditions.end()) continue;
    messages.push_back(fmt::format("[{}] {}", condition, problem.at("message").get<std::string>()));
  }
  return fmt::to_string(fmt::join(messages, "\n"));
}

}  // namespace slotlog::admin
