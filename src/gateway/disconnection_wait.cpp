#include "gateway/disconnection_wait.h"

#include <fmt/format.h>

#include <map>
#include <thread>

namespace slotlog::gateway {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(50);

// Why a gateway may be below `index`; empty once two replicas lack the report of each gateway, or
// have one that is not. One replica could invent a gateway, or hide one.
std::string find_outdated_gateway(const admin::Json& replicas, std::uint64_t index,
                                  bool ignores_unreachable) {
  int answer_count = 0;
  std::map<std::string, int> outdated_counts;
  for (const admin::Json& replica : replicas) {
    if (!admin::has_full_status(replica)) continue;
    ++answer_count;
    const admin::Json reports = admin::get_field(replica, "gateways");
    if (!reports.is_object()) continue;
    for (const auto& [name, report] : reports.items()) {
      if (!report.is_object()) continue;
      const bool is_ignored =
          ignores_unreachable && admin::get_field(report, "state") == "unreachable";
      if (!is_ignored && admin::get_number(report, "disconnection_index") < index) {
        ++outdated_counts[name];
      }
    }
  }
  if (answer_count < 2) return "no two replicas report which gateways have confirmed it";
  for (const auto& [name, count] : outdated_counts) {
    if (answer_count - count >= 2) continue;
    return fmt::format(
        "the gateway {} has not confirmed it, so the user may still trade there. Give that gateway "
        "the current gateway key, or stop it and repeat the command with "
        "--ignore-unreachable-gateways",
        admin::format_value(name));
  }
  return {};
}

}  // namespace

void wait_for_disconnection(const admin::OperatorClient& client, bool ignores_unreachable) {
  if (!client.get_last_outcome()) return;
  const std::uint64_t index = get_value(client.get_last_outcome()->last_index);
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    const std::string problem =
        find_outdated_gateway(client.query_replicas(), index, ignores_unreachable);
    if (problem.empty()) return;
    if (client.has_timed_out()) throw std::runtime_error("the change is logged, but " + problem);
  }
}

}  // namespace slotlog::gateway
