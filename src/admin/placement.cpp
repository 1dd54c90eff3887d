#include "admin/placement.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "base/errors.h"
#include "config/cluster_config.h"

namespace slotlog::admin {

Placement::Placement(std::vector<std::string> hosts) : hosts_(std::move(hosts)) {
  for (const std::string& host : hosts_) {
    if (loads_.emplace(boost::to_lower_copy(host), Load{}).second) continue;
    throw InputError(fmt::format("host '{}' is listed twice", host));
  }
  if (hosts_.size() < config::kNodeCount) {
    throw InputError(fmt::format("expected at least {} hosts, got {}: '{}'", config::kNodeCount,
                                 hosts_.size(), fmt::join(hosts_, ",")));
  }
}

std::vector<std::string> Placement::choose_hosts() const {
  const auto get_load = [&](const std::string& host) {
    return loads_.at(boost::to_lower_copy(host));
  };
  const auto count_seats = [&](const std::string& host) {
    return std::pair(get_load(host).seat_count, std::ranges::find(hosts_, host) - hosts_.begin());
  };
  const auto count_leaders = [&](const std::string& host) { return get_load(host).leader_count; };
  std::vector<std::string> hosts = hosts_;
  std::ranges::sort(hosts, {}, count_seats);
  hosts.resize(config::kNodeCount);
  std::rotate(hosts.begin(), std::ranges::min_element(hosts, {}, count_leaders), hosts.end());
  return hosts;
}

void Placement::add_seats(const std::vector<std::string>& hosts) {
  for (const std::string& host : hosts) ++loads_[boost::to_lower_copy(host)].seat_count;
  ++loads_[boost::to_lower_copy(hosts.front())].leader_count;
}

}  // namespace slotlog::admin
