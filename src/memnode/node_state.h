#pragma once

#include <variant>

#include "protocol/memnode_messages.h"

namespace slotlog::memnode {

// Everything that a memory node keeps across restarts. The default value is genesis.
struct NodeState {
  // How often each node has rejoined after it lost its state, as far as this node knows.
  protocol::PerMemnode<protocol::Epoch> node_epochs;
  protocol::PerReplica<protocol::Register> registers;
  protocol::RankedPosition matched;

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
};

// Set in the counter of a JoinRequest whose sender decodes a KeyedJoinAnswer. Release 0.3.0 does
// not, and always sends a JoinAnswer.
inline constexpr std::uint64_t kKeyedAnswerFlag = std::uint64_t{1} << 63;

// One message, so that no loss separates the answer from the keys that verify its certificates.
struct KeyedJoinAnswer {
  protocol::PerReplica<crypto::PublicKey> keys;
  JoinAnswer answer;
};

// Messages between memory nodes. The link identifies the sender.
using NodeMessage = std::variant<JoinRequest, JoinAnswer>;
// Those, and the one that the server converts.
using NodeLinkMessage = std::variant<JoinRequest, JoinAnswer, KeyedJoinAnswer>;

}  // namespace slotlog::memnode
