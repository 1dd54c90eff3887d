#include "admin/cluster_status.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "admin/health.h"

namespace slotlog::admin {
namespace {

// Refuses a document that would be slow or unsafe to handle. Copying and printing one are
// recursive, and Json searches all keys of an object for each new one.
class ShapeCheck final : public Json::json_sax_t {
 public:
  bool start_object(std::size_t /*size*/) override { return open_container(); }
  bool start_array(std::size_t /*size*/) override { return open_container(); }
  bool end_object() override { return close_container(); }
  bool end_array() override { return close_container(); }
  bool key(string_t& /*key*/) override { return ++key_counts_.back() <= kMaxKeyCount; }

  bool null() override { return true; }
  bool boolean(bool /*value*/) override { return true; }
  bool number_integer(number_integer_t /*value*/) override { return true; }
  bool number_unsigned(number_unsigned_t /*value*/) override { return true; }
  bool number_float(number_float_t /*value*/, const string_t& /*text*/) override { return true; }
  bool string(string_t& /*value*/) override { return true; }
  bool binary(binary_t& /*value*/) override { return true; }
  bool parse_error(std::size_t /*position*/, const std::string& /*token*/,
                   const Json::exception& /*error*/) override {
    return false;
  }

 private:
  static constexpr std::size_t kMaxDepth = 8;
  // A replica lists at most this many sources of refusals.
  static constexpr std::size_t kMaxKeyCount = 1024;

  bool open_container() {
    key_counts_.push_back(0);
    return key_counts_.size() <= kMaxDepth;
  }
  bool close_container() {
    key_counts_.pop_back();
    return true;
  }

  // Of the open containers.
  std::vector<std::size_t> key_counts_;
};

// Whether `replica` is a member of a view that can commit.
bool can_commit(const Json& replica, bool has_memnode_quorum) {
  const Json path = get_field(replica, "path");
  return get_field(replica, "state") == "member" &&
         (path == "fast" || (has_memnode_quorum && (path == "fast_pair" || path == "signed")));
}

bool is_available(const Json& memnodes, const Json& replicas) {
  const auto is_ready = [](const Json& memnode) { return get_field(memnode, "ready") == true; };
  const bool has_memnode_quorum = std::count_if(memnodes.begin(), memnodes.end(), is_ready) >= 2;
  std::vector<Json> live_views;
  for (const Json& replica : replicas) {
    if (!can_commit(replica, has_memnode_quorum)) continue;
    Json view = get_field(replica, "view");
    if (std::find(live_views.begin(), live_views.end(), view) != live_views.end()) return true;
    live_views.push_back(std::move(view));
  }
  return false;
}

// Why the cluster cannot continue without an operator; empty if it may.
std::string find_recovery_cause(const Json& memnodes, const Json& replicas,
                                std::optional<std::uint32_t> vacant_seat) {
  const auto is_blank = [](const Json& memnode) {
    return get_field(memnode, "reachable") == true && get_field(memnode, "ready") != true;
  };
  const auto is_recovering = [](const Json& replica) {
    return get_field(replica, "state") == "recovering";
  };
  if (std::count_if(replicas.begin(), replicas.end(), is_recovering) >= 2) {
    return "At least two replicas have lost state that they may have voted for";
  }
  if (std::count_if(memnodes.begin(), memnodes.end(), is_blank) >= 2) {
    return "At least two memory nodes have lost their state";
  }
  for (const Json& replica : replicas) {
    const std::uint64_t id = get_number(replica, "id");
    if (!vacant_seat || id == *vacant_seat || !is_recovering(replica)) continue;
    return fmt::format(
        "replica-{} has lost state that it may have voted for, and the replacement of replica-{} "
        "cannot finish without it",
        id, *vacant_seat);
  }
  const auto lacks_batches = [](const Json& replica) {
    return get_field(replica, "lacks_certified_batches") == true;
  };
  if (std::count_if(replicas.begin(), replicas.end(), lacks_batches) >= 2) {
    return "No replica serves the latest certified batches";
  }
  return {};
}

// Each replica reports on its own engine. Empty unless one has an engine.
Json take_engines(Json& replicas) {
  Json engines = Json::array();
  bool has_engine = false;
  for (Json& replica : replicas) {
    const Json report = get_field(replica, "engine");
    replica.erase("engine");
    has_engine |= report.is_object();
    const bool is_reported = report.is_object() && get_field(report, "state") != "unreachable" &&
                             get_field(report, "state") != "failed";
    Json& engine = engines.emplace_back(Json{{"id", engines.size()}, {"reachable", is_reported}});
    if (report.is_object()) {
      for (const auto& [key, value] : report.items()) engine.emplace(key, Json(value));
    }
    engine.emplace("state", has_full_status(replica) ? "absent" : "unknown");
  }
  return has_engine ? engines : Json::array();
}

// The gateways that two replicas hear or have heard, by name, each with its second newest report.
Json take_gateways(Json& replicas) {
  std::map<std::string, std::vector<Json>> reports_by_name;
  for (Json& replica : replicas) {
    const Json reports = get_field(replica, "gateways");
    replica.erase("gateways");
    if (!reports.is_object()) continue;
    for (const auto& [name, report] : reports.items()) {
      if (report.is_object()) reports_by_name[name].push_back(report);
    }
  }
  Json gateways = Json::array();
  for (auto& [name, reports] : reports_by_name) {
    if (reports.size() < 2) continue;
    std::ranges::sort(reports, {},
                      [](const Json& report) { return get_number(report, "report_age_ms"); });
    Json& gateway = gateways.emplace_back(Json{{"name", name}});
    for (const auto& [key, value] : reports[1].items()) gateway.emplace(key, Json(value));
  }
  return gateways;
}

}  // namespace

Json get_field(const Json& node, const char* key) { return node.value(key, Json()); }

std::uint64_t get_number(const Json& node, const char* key) {
  const Json value = get_field(node, key);
  return value.is_number_unsigned() ? value.get<std::uint64_t>() : 0;
}

std::string format_value(const Json& value) {
  if (value.is_null()) return "-";
  const std::string text =
      value.dump(-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace);
  return value.is_string() ? text.substr(1, text.size() - 2) : text;
}

bool has_full_status(const Json& node) {
  return get_field(node, "reachable") == true && get_field(node, "minimal") != true;
}

Json make_unreachable_status(std::uint32_t id, const std::string& reason) {
  return {{"id", id}, {"reachable", false}, {"reason", reason}};
}

Json parse_node_status(std::uint32_t id, std::string_view text) {
  // A parser's callback would take quadratic time for an array of objects.
  ShapeCheck check;
  const Json answer = Json::sax_parse(text, &check) ? Json::parse(text) : Json();
  if (!answer.is_object()) return make_unreachable_status(id, "the node's answer is malformed");
  // A starting replica serves nothing, and does not know yet whether it has its state.
  Json status{{"id", id}, {"reachable", get_field(answer, "state") != "starting"}};
  for (const auto& [key, value] : answer.items()) status.emplace(key, Json(value));
  return status;
}

Json make_cluster_status(Json memnodes, Json replicas, std::optional<std::uint32_t> vacant_seat) {
  Json status{{"available", is_available(memnodes, replicas)}};
  if (const std::string cause = find_recovery_cause(memnodes, replicas, vacant_seat);
      status["available"] != true && !cause.empty()) {
    status["advice"] = cause + ". If this persists, stop all six nodes and run `slotlog recover`.";
  }
  status["memnodes"] = std::move(memnodes);
  Json engines = take_engines(replicas);
  Json gateways = take_gateways(replicas);
  status["replicas"] = std::move(replicas);
  status["engines"] = std::move(engines);
  status["gateways"] = std::move(gateways);
  Json problems = list_health_problems(status);
  status["healthy"] = problems.empty();
  status["problems"] = std::move(problems);
  status["tolerates_fault"] = tolerates_fault(status);
  status["has_three_copies"] = has_three_copies(status);
  for (Json& replica : status["replicas"]) replica.erase("session_bitmaps");
  return status;
}

bool may_be_changing_view(const Json& status) {
  const auto is_intact = [](const Json& replica) {
    return get_field(replica, "reachable") == true && get_field(replica, "state") != "recovering";
  };
  const Json& replicas = status.at("replicas");
  return status.at("available") != true &&
         std::count_if(replicas.begin(), replicas.end(), is_intact) >= 2;
}

std::string find_missing_member(const Json& status) {
  const Json& replicas = status.at("replicas");
  for (const Json& replica : replicas) {
    if (get_field(replica, "path") != "fast" ||
        get_field(replica, "view") != get_field(replicas.front(), "view")) {
      return "the three replicas are not in one full view";
    }
  }
  return {};
}

std::optional<std::uint64_t> find_committed_index(const Json& status) {
  return find_reached_index(status.at("replicas"), "committed_index");
}

std::optional<std::uint64_t> find_reached_index(const Json& nodes, const char* key) {
  std::vector<std::uint64_t> indexes;
  for (const Json& node : nodes) {
    const Json index = get_field(node, key);
    if (index.is_number_unsigned()) indexes.push_back(index.get<std::uint64_t>());
  }
  std::ranges::sort(indexes, std::greater());
  return indexes.size() < 2 ? std::nullopt : std::optional(indexes[1]);
}

}  // namespace slotlog::admin
