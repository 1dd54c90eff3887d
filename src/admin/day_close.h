#pragma once

#include "admin/trading_day.h"

namespace slotlog::admin {

// Waits until `day` is certified, archived if the replicas have an archive_command,
// and in a snapshot if the cluster has engines. That needs two replicas and two engines. The
// timeout restarts whenever they make progress. Returns the output of `slotlog close-day`.
Json wait_for_day_close(OperatorClient& client, const ClosedDay& day);

}  // namespace slotlog::admin
