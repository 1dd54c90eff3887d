#include "gateway/disconnection_wait.h"

#include <fmt/format.h>

#include <map>
#include <thread>

namespace slotlog::gateway {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(50);

// A gateway that two replicas know to be below `index`. One replica could invent it.
std::optional<std::string> find_outdated_gateway(const admin::Json& replicas, std::uint64_t index,
                                                 bool ignores_unreachable) {
  std::map<std::string, int> report_counts;
  for (const admin::Json& replica : replicas) {
    const admin::Json reports = admin::get_field(replica, "gateways");
    if (!reports.is_object()) continue;
    for (const auto& [name, report] : reports.items()) {
      if (!report.is_object()) continue;
      const bool is_ignored =
          ignores_unreachable && admin::get_field(report, "state") == "unreachable";
      if (!is_ignored && admin::get_number(report, "disconnection_index") < index &&
          ++report_counts[name] == 2) {
        return admin::format_value(name);
      }
    }
  }
  return std::nullopt;
}

}  // namespace

void wait_for_disconnection(const admin::OperatorClient& client, bool ignores_unreachable) {
  if (!client.get_last_outcome()) return;
  const std::uint64_t index = get_value(client.get_last_outcome()->last_index);
  while (const auto name =
             find_outdated_gateway(client.query_replicas(), index, ignores_unreachable)) {
    if (client.has_timed_out()) {
      throw std::runtime_error(
          fmt::format("the change is logged, but the gateway {} has not confirmed it, so the user "
                      "may still trade there. "
                      "Give that gateway the current gateway key, or stop it and repeat the "
                      "command with --ignore-unreachable-gateways",
                      *name));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace slotlog::gateway
