#pragma once

#include "consensus/state/environment.h"
#include "protocol/message_bundle.h"
#include "replica/runtime/channels.h"
#include "replica/runtime/lossless_sender.h"
#include "replica/runtime/node_links.h"

namespace slotlog::replica {

// Carries the core's outputs to links and to other stages, without blocking.
class OutputRouter final : public consensus::Environment {
 public:
  // The references must outlive this object.
  OutputRouter(Channels& channels, NodeLinks& links);

  void send_to_replica(protocol::ReplicaId replica, ByteSpan message) override;
  [[nodiscard]] bool has_send_backlog(protocol::ReplicaId replica) const override;
  void send_to_memnode(protocol::MemnodeId node, ByteSpan message) override;
  void flush_messages() override;
  void send_to_lane(protocol::LaneId lane, ByteSpan message) override;
  [[nodiscard]] bool has_lane_backlog() const override;
  void request_signature_job(const consensus::SignatureJob& job) override;
  void forward_to_log_service(protocol::ReplicaId source, ByteSpan message) override;
  void publish_registry(const protocol::Registry& registry) override;
  void publish_engine_ledger(const protocol::EngineLedger& ledger) override;
  void report_event(std::string_view text) override;

  // Flushes the links and wakes each stage that has new input.
  void finish_pass();

 private:
  void send_bundle(protocol::ReplicaId replica);

  Channels* channels_;
  NodeLinks* links_;
  std::vector<LosslessSender> lanes_;
  protocol::PerReplica<protocol::MessageBundle> bundles_;

  bool has_unflushed_records_ = false;
  // Most of them report a commit.
  bool has_lane_inputs_ = false;
  bool has_log_service_input_ = false;
};

}  // namespace slotlog::replica
