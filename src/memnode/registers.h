#pragma once

#include "memnode/node_state.h"
#include "protocol/authenticator.h"

// The rules that change a register.
namespace slotlog::memnode {

// Resets each certificate that fails verification to genesis. Verifies up to six signatures.
void clear_invalid_fields(protocol::Register& stored, const protocol::Authenticator& authenticator);

// Keeps the higher-ranked value of each field of `stored` and `value`.
void merge_register(protocol::Register& stored, const protocol::Register& value);

// Keeps the higher value of each part of `stored` and `other`. Invalid certificates of `other` are
// skipped: they could hide the valid ones that a liar's successor wrote to another node. No
// nonce is kept, because the merging node may have granted that counter to another process.
void merge_state(NodeState& stored, NodeState other, const protocol::Authenticator& authenticator);

}  // namespace slotlog::memnode
