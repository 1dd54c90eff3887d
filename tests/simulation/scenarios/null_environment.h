#pragma once

#include "consensus/state/environment.h"
#include "simulation/model/simulated_store.h"

// For tests that run one replica, or a part of it, without a cluster.
namespace slotlog::simulation {

struct NullObserver : SimulatedStore::Observer {
  void prepare_write() override {}
  void observe_publication(const BatchPointer&) override {}
  void observe_commit(const BatchPointer&) override {}
};

struct NullEnvironment : consensus::Environment {
  void send_to_replica(protocol::ReplicaId, ByteSpan) override {}
  void send_to_memnode(protocol::MemnodeId, ByteSpan) override {}
  void send_to_lane(protocol::LaneId, ByteSpan) override {}
  void request_signature_job(const consensus::SignatureJob&) override {}
  void forward_to_log_service(protocol::ReplicaId, ByteSpan) override {}
  void publish_registry(const protocol::Registry&) override {}
  void report_event(std::string_view) override {}
};

}  // namespace slotlog::simulation
