#pragma once

#include "admin/operator_client.h"
#include "admin/successor_cluster.h"

namespace slotlog::cli {

// Logs a terminal halt in the running predecessor of each plan, unless it has one, and extends the
// plan's copy through that entry and the engines' snapshot of it. It first brings every copy up to
// date, with a new snapshot, so a copy or engines that cannot continue halt nothing.
// It then calls `check_copies`, unless every predecessor has its terminal halt.
// `options.timeout` limits each wait without progress. Requires that no standby runs on the copies.
void fence_and_copy(std::span<const admin::SuccessorPlan> plans,
                    const admin::OperatorOptions& options, std::uint32_t subscriber_id,
                    const std::function<void()>& check_copies);

}  // namespace slotlog::cli
