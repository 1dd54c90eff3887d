#pragma once

#include "admin/successor_cluster.h"

namespace slotlog::cli {

// Prints to stderr what each partition of the new market in `directory` has kept and lost.
void report_successors(const std::filesystem::path& directory,
                       std::span<const admin::SuccessorPlan> plans,
                       std::span<const admin::SuccessorStart> starts);

}  // namespace slotlog::cli
