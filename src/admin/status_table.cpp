#include "admin/status_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "admin/health.h"

namespace slotlog::admin {
namespace {

using Row = std::vector<std::string>;

std::string format_name(std::string_view role, const Json& node) {
  return fmt::format("{}-{}", role, format_value(node["id"]));
}

Row make_replica_row(const Json& replica) {
  Row row{format_name("replica", replica)};
  if (replica["reachable"] != true) {
    return {row.front(), get_field(replica, "state") == "starting" ? "starting" : "unreachable"};
  }
  for (const char* key : {"state", "path", "view", "leader", "members", "first_index",
                          "committed_index", "durable_index", "view_change_count"}) {
    row.push_back(format_value(get_field(replica, key)));
  }
  return row;
}

Row make_memnode_row(const Json& memnode) {
  const char* state = get_field(memnode, "ready") == true ? "ready" : "not ready";
  return {format_name("memnode", memnode), memnode["reachable"] == true ? state : "unreachable"};
}

// The applied index and the accepted snapshot are an engine's committed and durable indexes.
Row make_engine_row(const Json& engine) {
  Row row{format_name("engine", engine), format_value(get_field(engine, "state"))};
  if (!engine.contains("applied_index")) return row;
  row.resize(7, "-");
  for (const char* key : {"applied_index", "snapshot_index"}) {
    row.push_back(format_value(get_field(engine, key)));
  }
  return row;
}

std::string format_gateways(const Json& gateways) {
  if (gateways.empty()) return {};
  std::vector<Row> rows{{"GATEWAY", "STATE", "USERS", "ORDERS", "MESSAGES"}};
  for (const Json& gateway : gateways) {
    Row& row = rows.emplace_back();
    for (const char* key : {"name", "state", "user_count", "order_count", "message_count"}) {
      row.push_back(format_value(get_field(gateway, key)));
    }
  }
  return "\n" + format_rows(rows);
}

// Empty unless two replicas report a halt.
std::string format_halt(const Json& replicas) {
  const auto has_value = [&](const char* key, const Json& value) {
    return std::count_if(replicas.begin(), replicas.end(), [&](const Json& replica) {
             return get_field(replica, key) == value;
           }) >= 2;
  };
  if (has_value("terminal_halt", true)) {
    return " The halt is terminal: `promote --planned` has ended this site's log.";
  }
  if (has_value("trading", "halted")) return " Trading is halted.";
  return has_value("trading", "halting") ? " A halt has begun, but orders can still commit." : "";
}

// What takes the space of a disk that is low on it.
std::string format_disk_use(const Json& replica, const Json& engine) {
  const Json level = get_field(replica, "disk_level");
  if (!has_full_status(replica) || (level != "low" && level != "full")) return {};
  std::string text = fmt::format("{}: its segments have {} bytes", format_name("replica", replica),
                                 get_number(replica, "segment_bytes"));
  if (!get_field(replica, "retention_limit_index").is_null()) {
    text += fmt::format(
        "; its engine has {} bytes of snapshots and {} of output, and keeps the log after index {} "
        "until two later snapshots (`slotlog snapshot`)",
        get_number(engine, "snapshot_bytes"), get_number(engine, "output_bytes"),
        get_number(replica, "retention_limit_index"));
  }
  return text + "\n";
}

// A node's reason for not serving, its storage problems, and each source from which it refused a
// record.
std::string format_notes(std::string_view role, const Json& node) {
  std::string text;
  for (const char* key : {"reason", "retention_error", "clock_warning"}) {
    const Json reason = get_field(node, key);
    if (reason.is_string() && reason != "") {
      text += fmt::format("{}: {}\n", format_name(role, node), format_value(reason));
    }
  }
  if (has_full_status(node) && get_field(node, "disk_level") == "low") {
    text +=
        fmt::format("{}: the disk is filling; it refuses orders after {} more bytes\n",
                    format_name(role, node), format_value(get_field(node, "disk_headroom_bytes")));
  }
  const Json refused_slots = get_field(node, "refused_slots");
  for (const auto& [source, counts] : refused_slots.items()) {
    std::vector<std::string> parts;
    for (const auto& [kind, count] : counts.items()) {
      if (count != 0) parts.push_back(format_value(count) + " " + format_value(kind));
    }
    if (parts.empty()) continue;
    text += fmt::format("{} refused from {}: {}\n", format_name(role, node), format_value(source),
                        fmt::join(parts, ", "));
  }
  return text;
}

}  // namespace

std::string format_rows(const std::vector<Row>& rows) {
  std::vector<std::size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const Row& row : rows) {
    for (std::size_t column = 0; column + 1 < row.size(); ++column) {
      text += fmt::format("{:{}}  ", row[column], widths[column]);
    }
    text += row.back() + "\n";
  }
  return text;
}

std::string format_status_table(const Json& status) {
  std::vector<Row> rows{{"NODE", "STATE", "PATH", "VIEW", "LEADER", "MEMBERS", "FIRST", "COMMITTED",
                         "DURABLE", "VIEW CHANGES"}};
  std::string notes;
  for (const Json& replica : status["replicas"]) {
    rows.push_back(make_replica_row(replica));
    const Json& engines = status["engines"];
    const std::uint64_t id = get_number(replica, "id");
    notes += format_notes("replica", replica) +
             format_disk_use(replica, id < engines.size() ? engines[id] : Json::object());
  }
  for (const Json& memnode : status["memnodes"]) {
    rows.push_back(make_memnode_row(memnode));
    notes += format_notes("memnode", memnode);
  }
  for (const Json& engine : status["engines"]) {
    rows.push_back(make_engine_row(engine));
    notes += format_notes("engine", engine);
  }
  for (const Json& spare : get_field(status, "spares")) {
    rows.push_back({format_name("spare", spare), spare["reachable"] != true ? "unreachable"
                                                 : spare["seats"].empty()   ? "free"
                                                                            : "in use"});
    for (const Json& seat : spare["seats"]) {
      notes += fmt::format("{}: runs {}\n", format_name("spare", spare), format_value(seat));
    }
  }
  if (get_field(status, "maintenance") == true) {
    notes += "No spare is promoted until `slotlog end-maintenance`.\n";
  }
  if (const std::string problems = find_health_problem(status); !problems.empty()) {
    notes += fmt::format("{}Not healthy:\n{}\n", notes.empty() ? "" : "\n", problems);
  }
  if (status["tolerates_fault"] == true && status["has_three_copies"] != true) {
    notes += "It tolerates a fault, but has fewer than three copies of its history.\n";
  }
  if (status.contains("advice")) notes += fmt::format("\n{}\n", format_value(status["advice"]));
  return fmt::format("The cluster is {}.{}\n\n{}{}{}",
                     status["available"] == true ? "available" : "unavailable",
                     format_halt(status["replicas"]),
                     format_rows(rows) + format_gateways(get_field(status, "gateways")),
                     notes.empty() ? "" : "\n", notes);
}

}  // namespace slotlog::admin
