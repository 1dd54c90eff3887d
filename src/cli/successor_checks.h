#pragma once

#include "admin/successor_cluster.h"
#include "cli/option_parser.h"

namespace slotlog::cli {

// The refusals that `promote` and `init --from-cluster` share, and the options that override them.
class SuccessorChecks {
 public:
  void add_options(OptionParser& parser);

  // Throws InputError if the logs of `starts` name a partition that `starts` lacks.
  void check_partitions(std::span<const admin::SuccessorStart> starts) const;
  // Throws InputError if the predecessor of a log without a terminal halt is running.
  void check_predecessors(std::span<const admin::SuccessorPlan> plans,
                          std::span<const admin::SuccessorStart> starts) const;

 private:
  bool omits_partitions_ = false;
  bool ignores_running_site_ = false;
};

}  // namespace slotlog::cli
