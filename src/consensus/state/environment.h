#pragma once

#include <string_view>

#include "consensus/state/signature_job.h"
#include "protocol/registry.h"

namespace slotlog::consensus {

// Receives the core's outputs. No call may block or re-enter the core, and spans are valid only
// during the call. Any output may be lost, except a lane's input or a signature job.
//
// The core writes what a message asserts to its Store before it sends the message. Where the store
// must reach a disk, the core's SyncGate holds the message until it has.
class Environment {
 public:
  virtual ~Environment() = default;

  // `message` is an encoded PeerMessage.
  virtual void send_to_replica(protocol::ReplicaId replica, ByteSpan message) = 0;
  // Whether earlier messages to `replica` still wait for room in the network.
  [[nodiscard]] virtual bool has_send_backlog(protocol::ReplicaId /*replica*/) const {
    return false;
  }
  // `message` is an encoded MemnodeRequest.
  virtual void send_to_memnode(protocol::MemnodeId node, ByteSpan message) = 0;

  // Marks the end of a group of messages that a receiver waits for. An environment that collects
  // outputs until the end of a pass should release them now.
  virtual void flush_messages() {}

  // `message` is an encoded LaneInput.
  virtual void send_to_lane(protocol::LaneId lane, ByteSpan message) = 0;
  // While true, a lane is far behind its inputs, and the core commits nothing that it fetched.
  [[nodiscard]] virtual bool has_lane_backlog() const { return false; }

  // Runs run_signature_job on another thread, then calls Core::handle_signature_job. At most one
  // job is outstanding per `job.thread_index`.
  virtual void request_signature_job(const SignatureJob& job) = 0;

  // Passes a well-formed PeerMessage to the thread that reads the committed log: FetchRequest and
  // PositionQuery for a LogService, CheckpointVote and CheckpointQuery for the checkpointer.
  virtual void forward_to_log_service(protocol::ReplicaId source, ByteSpan message) = 0;

  // The committed registry, at construction and after each change. On return, the Authenticator
  // verifies with its keys.
  virtual void publish_registry(const protocol::Registry& registry) = 0;
  // After an engine's record, which changes no other part of the registry.
  virtual void publish_engine_ledger(const protocol::EngineLedger& /*ledger*/) {}

  // A change of view or state, for the operator's log.
  virtual void report_event(std::string_view text) = 0;
};

}  // namespace slotlog::consensus
