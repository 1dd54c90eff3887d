#include "admin/day_close.h"

#include <fmt/format.h>

#include <algorithm>

#include "admin/health.h"

namespace slotlog::admin {
namespace {

using Clock = std::chrono::steady_clock;

// How long a third replica or engine that answers may take after the other two have finished.
constexpr Duration kThirdNodeTimeout = std::chrono::seconds(5);

// The nodes of one role, by whether they have finished.
struct Tally {
  std::vector<std::uint64_t> finished_ids;
  std::vector<std::string> problems;
  bool has_working_node = false;
};

bool is_reachable(const Json& node) { return get_field(node, "reachable") == true; }

std::string format_retention_error(const Json& replica) {
  const Json error = get_field(replica, "retention_error");
  return error == "" ? "" : ": " + format_value(error);
}

// Both return why the node has not finished the close at `index`; empty if it has.
std::string find_replica_problem(const Json& replica, std::uint64_t index) {
  if (!is_reachable(replica)) return "is unreachable";
  if (!has_full_status(replica)) return "is catching up";
  if (get_number(replica, "certified_index") < index) return "has no certificate yet";
  if (get_number(replica, "sealed_index") < index) return "has not closed the segment";
  if (get_field(replica, "archived_index").is_null() ||
      get_number(replica, "archived_index") >= index) {
    return {};
  }
  return fmt::format("has archived through index {}{}", get_number(replica, "archived_index"),
                     format_retention_error(replica));
}

std::string find_engine_problem(const Json& engine, const Json& replica, std::uint64_t index) {
  if (get_number(engine, "snapshot_index") < index) {
    return fmt::format("has no accepted snapshot yet (state {})",
                       format_value(get_field(engine, "state")));
  }
  if (get_field(replica, "archived_snapshot_index").is_null() ||
      get_number(replica, "archived_snapshot_index") >= index) {
    return {};
  }
  return fmt::format("has its snapshot unarchived, and its output above index {}{}",
                     get_number(replica, "archived_output_index"), format_retention_error(replica));
}

// Of a replica that has finished the close. Empty if it has archived the whole day, or has no
// archive_command.
std::string find_archive_gap(const Json& replica, const ClosedDay& day) {
  const std::uint64_t first_index = get_number(replica, "archived_first_index");
  const std::uint64_t day_first_index =
      day.first_index ? get_value(*day.first_index) : get_number(replica, "closed_day_first_index");
  if (first_index > day_first_index) {
    return fmt::format("replica-{} can confirm its archive only from index {} on",
                       get_number(replica, "id"), first_index);
  }
  const std::uint64_t engine_first_index = get_number(replica, "archived_engine_first_index");
  if (engine_first_index <= day_first_index) return {};
  return fmt::format(
      "replica-{} can confirm its engine's output and snapshots in its archive only from index {} "
      "on",
      get_number(replica, "id"), engine_first_index);
}

Tally count_nodes(const Json& status, const std::string& role, std::uint64_t index) {
  Tally tally;
  for (const Json& node : status.at(role + "s")) {
    const Json& replica = status.at("replicas").at(get_number(node, "id"));
    const std::string problem = role == "engine" ? find_engine_problem(node, replica, index)
                                                 : find_replica_problem(replica, index);
    if (problem.empty()) {
      tally.finished_ids.push_back(get_number(node, "id"));
    } else {
      tally.problems.push_back(fmt::format("{}-{} {}", role, get_number(node, "id"), problem));
      tally.has_working_node |= is_reachable(node);
    }
  }
  return tally;
}

std::ptrdiff_t count_with_field(const Json& nodes, const char* key) {
  return std::count_if(nodes.begin(), nodes.end(),
                       [key](const Json& node) { return !get_field(node, key).is_null(); });
}

// Rises as two engines apply the log up to `index`, and two replicas archive it up to `log_index`.
std::uint64_t measure_progress(const Json& status, std::uint64_t index, std::uint64_t log_index) {
  return std::min(find_reached_index(status.at("replicas"), "archived_index").value_or(0),
                  log_index) +
         std::min(find_reached_index(status.at("replicas"), "archived_output_index").value_or(0),
                  index) +
         std::min(find_reached_index(status.at("engines"), "applied_index").value_or(0), index);
}

class CloseMonitor {
 public:
  CloseMonitor(OperatorClient& client, const ClosedDay& day)
      : client_(&client), day_(day), index_(get_value(day.last_index)) {}

  std::string find_problem(const Json& status) {
    // The archive also needs the entry that certifies the snapshot, which may be much later.
    if (!certificate_bound_ &&
        find_reached_index(status.at("engines"), "snapshot_index") >= index_) {
      certificate_bound_ = find_committed_index(status);
    }
    const std::uint64_t progress =
        measure_progress(status, index_, std::max(index_, certificate_bound_.value_or(0)));
    if (progress > progress_) {
      progress_ = progress;
      client_->restart_timeout();
    }
    // One replica's claim of an engine is overruled only by both of the others.
    const Json& replicas = status.at("replicas");
    const std::ptrdiff_t engine_count = count_with_field(status.at("engines"), "snapshot_index");
    has_engines_ |= engine_count >= 2;
    needs_engines_ =
        has_engines_ ||
        (engine_count == 1 && !std::all_of(replicas.begin(), replicas.end(), has_full_status));
    replicas_ = count_nodes(status, "replica", index_);
    engines_ = needs_engines_ ? count_nodes(status, "engine", index_) : Tally{};
    if (replicas_.finished_ids.size() >= 2 &&
        (!needs_engines_ || engines_.finished_ids.size() >= 2)) {
      end_time_ = std::min(end_time_, Clock::now() + kThirdNodeTimeout);
      const auto is_filling_archive_gap = [this](const Json& replica) {
        return get_field(replica, "backfilling") == true &&
               !find_archive_gap(replica, day_).empty();
      };
      const bool is_working = replicas_.has_working_node || engines_.has_working_node ||
                              std::any_of(replicas.begin(), replicas.end(), is_filling_archive_gap);
      if (!is_working || Clock::now() >= end_time_) return {};
      client_->restart_timeout();
    }
    return fmt::format(
        "the day ended at index {}, but {}; continue with `slotlog close-day --wait`", index_,
        fmt::join(list_problems(), ", and "));
  }

  [[nodiscard]] Json make_result(const Json& status) const {
    std::vector<std::uint64_t> replica_ids;
    std::vector<std::string> problems = list_problems();
    // They may have been retired, so the close does not wait for them.
    const bool lacks_engines = !needs_engines_ && has_logged_engines(status.at("replicas"));
    if (lacks_engines) problems.emplace_back("the log has engines, but no two replicas have one");
    std::size_t archive_count = 0;
    for (const std::uint64_t id : replicas_.finished_ids) {
      const Json& replica = status.at("replicas").at(id);
      if (std::string gap = find_archive_gap(replica, day_); !gap.empty()) {
        problems.push_back(std::move(gap));
        continue;
      }
      replica_ids.push_back(id);
      if (get_number(replica, "archived_index") >= index_ &&
          ((!needs_engines_ && !lacks_engines) ||
           get_number(replica, "archived_snapshot_index") >= index_)) {
        ++archive_count;
      }
    }
    return {{"day", day_.number},
            {"index", day_.close_index ? Json(index_) : Json()},
            {"archived", archive_count >= 2},
            {"replicas", replica_ids},
            {"engines", engines_.finished_ids},
            {"pending", problems}};
  }

 private:
  [[nodiscard]] std::vector<std::string> list_problems() const {
    std::vector<std::string> problems = replicas_.problems;
    problems.insert(problems.end(), engines_.problems.begin(), engines_.problems.end());
    return problems;
  }

  OperatorClient* client_;
  ClosedDay day_;
  std::uint64_t index_;
  // The committed index when two engines first reported the snapshot.
  std::optional<std::uint64_t> certificate_bound_;
  std::uint64_t progress_ = 0;
  bool has_engines_ = false;
  bool needs_engines_ = false;
  Tally replicas_;
  Tally engines_;
  MonotonicTime end_time_ = MonotonicTime::max();
};

}  // namespace

Json wait_for_day_close(OperatorClient& client, const ClosedDay& day) {
  CloseMonitor monitor(client, day);
  const Json status =
      client.wait_for_status(std::bind_front(&CloseMonitor::find_problem, &monitor));
  return monitor.make_result(status);
}

}  // namespace slotlog::admin
