#include "admin/time_correction.h"

#include <fmt/format.h>

#include <cmath>

#include "base/quorum_value.h"

namespace slotlog::admin {
namespace {

// Covers the age of a status, and the time that its query takes.
constexpr double kMaxClockDifferenceSeconds = 10;

Duration get_wall_time() { return WallTime::clock::now().time_since_epoch(); }

// The second highest of the replicas' values of `key`, so that one liar cannot raise it. Only
// replicas whose system clock agrees with this host's count.
std::optional<double> find_agreed_value(const Json& status, const char* key) {
  std::array<std::optional<double>, protocol::kReplicaCount> values;
  for (std::size_t index = 0; index < values.size(); ++index) {
    const Json& replica = status.at("replicas").at(index);
    const Json system_time = get_field(replica, "system_time_seconds");
    if (system_time.is_number() && get_field(replica, key).is_number() &&
        std::abs(system_time.get<double>() - Seconds(get_wall_time()).count()) <=
            kMaxClockDifferenceSeconds) {
      values.at(index) = replica.at(key).get<double>();
    }
  }
  return get_second_highest(values);
}

}  // namespace

protocol::TimeCorrection correct_time(OperatorClient& client, bool removes_offset) {
  const auto lead_seconds = find_agreed_value(client.query_status(), "log_time_offset_seconds");
  if (!lead_seconds) {
    throw std::runtime_error(fmt::format(
        "fewer than two replicas report a system clock within {} s of this host's; correct the "
        "clocks first, and check `slotlog status`",
        kMaxClockDifferenceSeconds));
  }
  const double offset_seconds =
      removes_offset ? 0 : std::clamp<double>(std::round(*lead_seconds), 0, UINT32_MAX);
  const AdminCommand command = protocol::make_correction_command(
      static_cast<std::uint32_t>(offset_seconds), get_wall_time().count());
  const protocol::LogIndex index = client.commit_command(command);
  client.wait_for_status([&](const Json& status) {
    const bool is_applied =
        find_agreed_value(status, "time_correction_index") >= static_cast<double>(get_value(index));
    return is_applied ? "" : "the command has committed, but two replicas have not reported it";
  });
  return protocol::decode_correction(command, index);
}

}  // namespace slotlog::admin
