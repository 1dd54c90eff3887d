#include "cli/spare_options.h"

#include <fmt/format.h>

#include "base/errors.h"

namespace slotlog::cli {

void SpareOptions::add_options(OptionParser& parser) {
  parser
      .add_option("--spares", count_,
                  "Hosts that take the seats of lost nodes. With --hosts, name them instead")
      .set_range(0, protocol::kMaxSpareCount);
  parser
      .add_option("--spare-hosts", hosts_,
                  "Spares for the replicas, and with --colocate-memnodes for the memory nodes too")
      .split_at_commas()
      .set_value_name("G,H");
  parser
      .add_option("--spare-memnode-hosts", memnode_hosts_,
                  "Trusted spares for the memory nodes only")
      .split_at_commas()
      .set_value_name("I,J");
}

std::vector<admin::SparePlan> SpareOptions::plan_spares(const admin::ClusterPlan& plan) const {
  const std::size_t named_count = hosts_.size() + memnode_hosts_.size();
  if (plan.replica_hosts.empty()) {
    if (named_count > 0)
      throw InputError("--spare-hosts and --spare-memnode-hosts require --hosts");
    return std::vector(count_.value_or(0), admin::SparePlan{.runs_memnode = true});
  }
  if (count_.value_or(named_count) != named_count) {
    throw InputError(
        fmt::format("--spares is {}, but --spare-hosts and --spare-memnode-hosts name {} hosts",
                    count_.value_or(0), named_count));
  }
  std::vector<admin::SparePlan> spares;
  spares.reserve(named_count);
  for (const std::string& host : hosts_) {
    spares.push_back({.host = host, .runs_memnode = plan.colocates_memnodes});
  }
  for (const std::string& host : memnode_hosts_) {
    spares.push_back({.host = host, .runs_replica = false, .runs_memnode = true});
  }
  return spares;
}

std::string SpareOptions::describe_options() const {
  std::string text;
  if (count_) text += fmt::format(" --spares {}", *count_);
  if (!hosts_.empty()) text += fmt::format(" --spare-hosts {}", fmt::join(hosts_, ","));
  if (!memnode_hosts_.empty()) {
    text += fmt::format(" --spare-memnode-hosts {}", fmt::join(memnode_hosts_, ","));
  }
  return text;
}

}  // namespace slotlog::cli
