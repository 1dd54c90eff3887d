#pragma once

#include "admin/operator_client.h"

namespace slotlog::admin {

// Logs AdminAction::kCorrectTime, and returns once two replicas have applied it. Its offset is the
// lead of log time over the replicas' system clocks, or 0 if `removes_offset`. Throws
// std::runtime_error, and logs nothing, unless two replicas' clocks agree with this host's.
protocol::TimeCorrection correct_time(OperatorClient& client, bool removes_offset);

}  // namespace slotlog::admin
