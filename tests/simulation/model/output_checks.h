#pragma once

#include "consensus/state/status.h"
#include "simulation/model/checker.h"
#include "simulation/model/simulated_store.h"

// The rules for what a correct replica may send. They find a defect before it forks the log, which
// takes a much rarer schedule. Each function throws Violation.
namespace slotlog::simulation {

struct Sender {
  protocol::ReplicaId id;
  const SimulatedStore& store;
  Checker& checker;
  std::function<consensus::Status()> get_status;
};

void check_peer_output(const Sender& sender, ByteSpan message);
void check_memnode_output(const Sender& sender, ByteSpan message);
void check_client_output(const Sender& sender, const protocol::Acknowledgment& acknowledgment);
void check_client_output(const Sender& sender,
                         const protocol::PreparedAcknowledgment& acknowledgment);

}  // namespace slotlog::simulation
