#pragma once

#include "admin/operator_client.h"

namespace slotlog::admin {

// Waits until the latest closed day is certified, archived if the replicas have an archive_command,
// and in a snapshot if the cluster has engines. That needs two replicas and two engines. The
// timeout restarts whenever they make progress. Returns the output of `slotlog close-day`.
Json wait_for_day_close(OperatorClient& client, const protocol::TradingDay& day);

}  // namespace slotlog::admin
