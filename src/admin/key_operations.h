#pragma once

#include "admin/market_client.h"

// The commands that give a firm, a subscriber or an operator a key. Each generates one unless
// `public_key` is given, updates the cluster directory, and returns the command's index in the
// first log that has it.
namespace slotlog::admin {

struct Addition {
  std::uint32_t id = 0;
  protocol::LogIndex index{};
};

// Both use the next id of cluster.toml, unless they repeat an addition that was interrupted or that
// a recovery made void.
Addition add_firm(MarketClient& market, std::uint32_t rate_limit,
                  const std::optional<crypto::PublicKey>& public_key);
// `role` is that of a subscriber or a reader.
Addition add_read_only_key(MarketClient& market, protocol::KeyRole role,
                           const std::optional<crypto::PublicKey>& public_key);

// If the previous rotation missed a partition, it generates no key, and completes that rotation.
protocol::LogIndex rotate_key(MarketClient& market, const link::PeerIdentity& identity,
                              const std::optional<crypto::PublicKey>& public_key);

// Throws InputError if `public_key` is given, and the replicas refuse it for nodes and engines.
void check_key_not_retired(OperatorClient& client,
                           const std::optional<crypto::PublicKey>& public_key);

}  // namespace slotlog::admin
