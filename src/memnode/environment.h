#pragma once

#include "base/bytes.h"
#include "base/time.h"
#include "memnode/node_state.h"

namespace slotlog::memnode {

// Receives a memory node's outputs. Any message may be lost. Spans are valid only during the call.
class Environment {
 public:
  virtual ~Environment() = default;

  // Atomic under `kill -9`. The next start finds `state` if this call returned.
  virtual void save_state(const NodeState& state) = 0;
  // `message` is an encoded MemnodeResponse.
  virtual void send_to_replica(protocol::ReplicaId replica, ByteSpan message) = 0;
  // `message` is an encoded NodeMessage.
  virtual void send_to_node(protocol::MemnodeId node, ByteSpan message) = 0;
  // Only decides which of two overlapping starts is fenced; no safety rule depends on it.
  [[nodiscard]] virtual WallTime get_wall_time() const = 0;
};

}  // namespace slotlog::memnode
