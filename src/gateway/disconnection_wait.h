#pragma once

#include "admin/operator_client.h"

namespace slotlog::gateway {

// Waits until every gateway has applied the disconnection that `client` has logged last, if any. A
// silent one may still have users, so it counts unless `ignores_unreachable`. Throws
// std::runtime_error at the client's timeout.
void wait_for_disconnection(const admin::OperatorClient& client, bool ignores_unreachable);

}  // namespace slotlog::gateway
