#pragma once

#include "admin/market_client.h"

namespace slotlog::admin {

// Returns once any one node may fail without a refusal. See health.h.
void wait_until_healthy(const OperatorClient& client,
                        std::span<const std::string> ignored_conditions);

// The condition of a market's status that names what its partitions disagree on.
inline constexpr const char* kAgreementCondition = "agreement";

// Returns once the partitions of the market in `options` disagree on nothing. Throws
// std::runtime_error if they still do at `deadline`.
void wait_for_agreement(const OperatorOptions& options, MonotonicTime deadline);

// Returns once `leader` leads a full view.
void hand_over_leadership(OperatorClient& client, protocol::ReplicaId leader);

}  // namespace slotlog::admin
