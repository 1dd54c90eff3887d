#include "memnode/registers.h"

#include <algorithm>

namespace slotlog::memnode {

using namespace protocol;

void clear_invalid_fields(Register& stored, const Authenticator& authenticator) {
  if (!authenticator.verify_seal(stored.seal)) stored.seal = {};
  if (!authenticator.verify_certificate(stored.certificate)) stored.certificate = {};
}

void merge_register(Register& stored, const Register& value) {
  stored.epoch = std::max(stored.epoch, value.epoch);
  if (value.seal.view > stored.seal.view) stored.seal = value.seal;
  if (get_rank(value.certificate.subject) > get_rank(stored.certificate.subject)) {
    stored.certificate = value.certificate;
  }
}

void merge_state(NodeState& stored, NodeState other, const Authenticator& authenticator) {
  for (const MemnodeId node : kMemnodeIds) {
    stored.node_epochs[node] = std::max(stored.node_epochs[node], other.node_epochs[node]);
  }
  for (const ReplicaId replica : kReplicaIds) {
    const auto get_owner_rank = [replica](const NodeState& state) {
      return std::pair(state.registers[replica].epoch, -state.owners[replica].start_time_ns);
    };
    if (get_owner_rank(other) > get_owner_rank(stored)) {
      stored.owners[replica] = other.owners[replica];
    }
    stored.claims[replica] = {
        std::max(stored.claims[replica].counter, other.claims[replica].counter)};
    clear_invalid_fields(other.registers[replica], authenticator);
    merge_register(stored.registers[replica], other.registers[replica]);
  }
  stored.change_count = std::max(stored.change_count, other.change_count);
  if (get_rank(other.matched) > get_rank(stored.matched)) stored.matched = other.matched;
}

}  // namespace slotlog::memnode
