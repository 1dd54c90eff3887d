#pragma once

#include "admin/operator_client.h"

namespace slotlog::gateway {

// Waits until every gateway that the replicas hear has applied the disconnection that `client` has
// logged last, if any. Throws std::runtime_error at the client's timeout.
void wait_for_disconnection(const admin::OperatorClient& client);

}  // namespace slotlog::gateway
