#pragma once

#include <variant>

#include "protocol/memnode_messages.h"

namespace slotlog::memnode {

// The process that raised a register's epoch.
struct RegisterOwner {
  crypto::PublicKey key{};
  // On a memory node's wall clock, never before the true start. 0 if it is unknown.
  std::int64_t start_time_ns = 0;

  bool operator==(const RegisterOwner&) const = default;
};

// Everything that a memory node keeps across restarts. The default value is genesis.
struct NodeState {
  // How often each node has rejoined after it lost its state, as far as this node knows.
  protocol::PerMemnode<protocol::Epoch> node_epochs;
  protocol::PerReplica<protocol::Register> registers;
  protocol::RankedPosition matched;
  protocol::PerReplica<protocol::Claim> claims;
  protocol::PerReplica<RegisterOwner> owners;
  // The node has promised to refuse the keys that this many changes of the membership retire.
  std::uint64_t change_count = 0;

  bool operator==(const NodeState&) const = default;
};

// From a blank node. The receiver raises the sender's node epoch to `epoch` and then answers, so
// epoch 0 only reads.
struct JoinRequest {
  protocol::RequestId id;
  protocol::Epoch epoch{};
};

struct JoinAnswer {
  protocol::RequestId id;
  NodeState state;
  // The replica keys that verify the certificates of `state`. The server sets and checks them.
  protocol::PerReplica<crypto::PublicKey> keys;
};

// Messages between memory nodes. The link identifies the sender.
using NodeMessage = std::variant<JoinRequest, JoinAnswer>;

}  // namespace slotlog::memnode
