#pragma once

#include "admin/cluster_creation.h"
#include "cli/option_parser.h"

namespace slotlog::cli {

// The options of `init` that describe spares.
class SpareOptions {
 public:
  void add_options(OptionParser& parser);
  // `plan` has the nodes' hosts. Throws InputError.
  [[nodiscard]] std::vector<admin::SparePlan> plan_spares(const admin::ClusterPlan& plan) const;
  // Those that were given, each after a space.
  [[nodiscard]] std::string describe_options() const;

 private:
  std::optional<std::uint32_t> count_;
  std::vector<std::string> hosts_;
  std::vector<std::string> memnode_hosts_;
};

}  // namespace slotlog::cli
