#pragma once

#include <vector>

#include "protocol/batch_record.h"
#include "protocol/peer_messages.h"

// Access to the fields that several message types share.
namespace slotlog::adversary {

// The subject of a Vote, Prepared or Certify; otherwise null.
inline protocol::RankedPosition* find_subject(protocol::PeerMessage& message) {
  if (auto* vote = std::get_if<protocol::Vote>(&message)) return &vote->subject;
  if (auto* prepared = std::get_if<protocol::Prepared>(&message)) return &prepared->subject;
  if (auto* certify = std::get_if<protocol::Certify>(&message)) return &certify->subject;
  return nullptr;
}

// The state in a Ping or Pong; otherwise null.
inline protocol::Heartbeat* find_heartbeat(protocol::PeerMessage& message) {
  if (auto* ping = std::get_if<protocol::Ping>(&message)) return &ping->state;
  if (auto* pong = std::get_if<protocol::Pong>(&message)) return &pong->state;
  return nullptr;
}

// The position that the sender claims to have committed; otherwise null.
inline protocol::Position* find_committed(protocol::PeerMessage& message) {
  if (auto* committed = std::get_if<protocol::Committed>(&message)) return &committed->position;
  if (auto* state = std::get_if<protocol::ViewState>(&message)) return &state->committed;
  if (auto* heartbeat = find_heartbeat(message)) return &heartbeat->committed;
  return nullptr;
}

// Whether the message belongs on the link between two lanes.
inline bool is_lane_message(const protocol::PeerMessage& message) {
  using namespace protocol;
  return std::holds_alternative<Echo>(message) || std::holds_alternative<ProposeBlock>(message) ||
         std::holds_alternative<DirectFirmSet>(message) ||
         std::holds_alternative<LateOrders>(message) ||
         std::holds_alternative<LaneCredit>(message) ||
         std::holds_alternative<SignedOrders>(message) ||
         std::holds_alternative<CommandRequest>(message) ||
         std::holds_alternative<TickRequest>(message);
}

// The descriptor list of an Echo or a ProposeBlock; otherwise null.
inline ByteSpan* find_descriptors(protocol::PeerMessage& message) {
  if (auto* echo = std::get_if<protocol::Echo>(&message)) return &echo->descriptors;
  if (auto* block = std::get_if<protocol::ProposeBlock>(&message)) return &block->descriptors;
  return nullptr;
}

inline protocol::Position compute_proposed_position(const protocol::Propose& propose) {
  return protocol::compute_position(propose.parent, propose.timestamp_ns,
                                    crypto::cast_to_digests(propose.block_digests),
                                    propose.is_halted);
}

}  // namespace slotlog::adversary
