#pragma once

#include "admin/key_change.h"
#include "admin/market_client.h"

// The commands that give a firm, a subscriber or an operator a key. Each generates one unless
// `public_key` is given, updates the cluster directory, and returns the command's index in the
// first log that has it.
namespace slotlog::admin {

struct Addition {
  std::uint32_t id = 0;
  protocol::LogIndex index{};
  // Holds the directory's lock. The next addition repeats this one until finish_addition().
  std::unique_ptr<const KeyChange> change;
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

// The replicas refuse a retired key for nodes and engines. If `change` has one, this throws
// InputError, or generates another if the key is that of an interrupted run.
void avoid_retired_key(OperatorClient& client, KeyChange& change);

}  // namespace slotlog::admin
