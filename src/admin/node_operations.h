#pragma once

#include "admin/operator_client.h"

namespace slotlog::admin {

// Returns once any one node may fail without a refusal. See health.h.
void wait_until_healthy(const OperatorClient& client,
                        std::span<const std::string> ignored_conditions);

// Returns once `leader` leads a full view.
void hand_over_leadership(OperatorClient& client, protocol::ReplicaId leader);

}  // namespace slotlog::admin
