#pragma once

#include "admin/operator_client.h"

namespace slotlog::admin {

// Logs in the new log of `target` what the partitions of a market share, as `source` has it: the
// firms, the rules version, the day and a halt. The keys are in the cluster.toml of `target`, and
// gateway::copy_users() copies the users.
void copy_market_state(OperatorClient& source, OperatorClient& target);

}  // namespace slotlog::admin
