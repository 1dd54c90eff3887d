#include "cli/successor_checks.h"

#include <fmt/format.h>

#include <algorithm>

#include "admin/predecessor_checks.h"
#include "base/errors.h"

namespace slotlog::cli {

void SuccessorChecks::add_options(OptionParser& parser) {
  parser.add_flag("--ignore-running-site", ignores_running_site_,
                  "Continue a copy although the old replicas answer. Both sites can then commit");
  parser.add_flag("--omit-missing-partitions", omits_partitions_,
                  "Continue a copy without the partitions that it lacks, and lose their orders");
}

void SuccessorChecks::check_partitions(std::span<const admin::SuccessorStart> starts) const {
  const std::uint32_t logged_count =
      std::ranges::max(starts, {}, &admin::SuccessorStart::logged_partition_count)
          .logged_partition_count;
  if (omits_partitions_ || logged_count <= starts.size()) return;
  throw InputError(fmt::format(
      "the log names {0} partitions, but the directory has {1}. Add partition-{1} to the directory "
      "and to the copy, from the old site or an archive. --omit-missing-partitions loses all of "
      "its "
      "orders instead",
      logged_count, starts.size()));
}

void SuccessorChecks::check_predecessors(std::span<const admin::SuccessorPlan> plans,
                                         std::span<const admin::SuccessorStart> starts) const {
  if (ignores_running_site_ ||
      std::ranges::all_of(starts, &admin::SuccessorStart::has_terminal_halt)) {
    return;
  }
  const std::vector<bool> is_running = admin::find_running_predecessors(plans);
  for (std::size_t number = 0; number < plans.size(); ++number) {
    if (!is_running[number] || starts[number].has_terminal_halt) continue;
    throw InputError(fmt::format(
        "old replicas{} are running, so both sites could commit different orders. Use `slotlog "
        "promote --planned`, or stop them. --ignore-running-site accepts that risk",
        plans.size() > 1 ? fmt::format(" of partition {}", number) : ""));
  }
}

}  // namespace slotlog::cli
