#pragma once

#include "config/cluster_config.h"

namespace slotlog::admin {

// The ports of a replica, a memory node and an engine, for three hosts.
inline constexpr std::uint16_t kPortsPerGroup = 9;

struct SparePlan {
  // Empty unless the nodes have addresses.
  std::string host;
  // Of its replica. Its memory node has the third port after it.
  std::uint16_t port = 0;
  bool runs_replica = true;
  // The operator trusts the host not to lie.
  bool runs_memnode = false;

  bool operator==(const SparePlan&) const = default;
};

// The entry of cluster.toml for the spare whose secret key is `key`.
[[nodiscard]] config::Spare make_spare(const SparePlan& plan, const crypto::SecretKey& key);

// The inverse. The plan for an unused id has no role.
[[nodiscard]] SparePlan make_spare_plan(const config::Spare& spare);

// The default port of a spare's replica: the spares continue the nodes' ports in groups of three.
// Throws InputError if that is too high.
[[nodiscard]] std::uint16_t choose_spare_port(std::uint16_t base_port, std::uint32_t id);

}  // namespace slotlog::admin
