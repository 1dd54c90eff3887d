#include "admin/spare_plan.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "config/key_file.h"

namespace slotlog::admin {

using config::kNodeCount;
using link::Role;

config::Spare make_spare(const SparePlan& plan, const crypto::SecretKey& key) {
  const auto make_holder = [&](Role role, std::uint32_t port) {
    config::SeatHolder holder{config::derive_node_key(key, role).get_public_key()};
    if (!plan.host.empty()) holder.address = {plan.host, static_cast<std::uint16_t>(port)};
    return holder;
  };
  config::Spare spare{key.get_public_key()};
  if (plan.runs_replica) spare.replica = make_holder(Role::kReplica, plan.port);
  if (plan.runs_memnode) spare.memnode = make_holder(Role::kMemnode, plan.port + kNodeCount);
  return spare;
}

SparePlan make_spare_plan(const config::Spare& spare) {
  SparePlan plan{.runs_replica = spare.replica.has_value(),
                 .runs_memnode = spare.memnode.has_value()};
  const std::optional<config::SeatHolder>& holder = spare.replica ? spare.replica : spare.memnode;
  if (holder && holder->address) {
    plan.host = holder->address->host;
    plan.port =
        static_cast<std::uint16_t>(holder->address->port - (spare.replica ? 0 : kNodeCount));
  }
  return plan;
}

std::uint16_t choose_spare_port(std::uint16_t base_port, std::uint32_t id) {
  const std::uint32_t port = base_port + kPortsPerGroup * (id / kNodeCount + 1) + id % kNodeCount;
  if (port + 2 * kNodeCount > UINT16_MAX) {
    throw InputError(fmt::format("spare-{} would need the ports {} to {}, expected at most {}", id,
                                 port, port + 2 * kNodeCount, UINT16_MAX));
  }
  return static_cast<std::uint16_t>(port);
}

}  // namespace slotlog::admin
