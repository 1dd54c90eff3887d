#pragma once

#include "admin/successor_cluster.h"

namespace slotlog::admin {

// A partition whose copy ends before a close still owns the keys that moved at that close. This
// logs a halt and the missed moves in each such partition of the new market in `directory`, so that
// check_moves_before_resume() requires the close first. It sets `has_missed_moves` in `starts`, and
// throws InputError if it needs an operator's key and `directory` has none.
void halt_late_partitions(const std::filesystem::path& directory,
                          std::span<const SuccessorPlan> plans, std::span<SuccessorStart> starts);

}  // namespace slotlog::admin
