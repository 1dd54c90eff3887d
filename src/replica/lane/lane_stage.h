#pragma once

#include "replica/ingress/ingress.h"
#include "replica/lane/lane_router.h"
#include "replica/runtime/peer_reader.h"
#include "replica/runtime/stage_thread.h"

namespace slotlog::replica {

// Drives one consensus::Lane. It owns the links of that lane's firms, and one link to the same lane
// of each peer.
class LaneStage final : public Stage {
 public:
  using CreateLane = std::function<std::unique_ptr<consensus::Lane>(consensus::LaneEnvironment&)>;

  // The references must outlive this object.
  LaneStage(protocol::LaneId id, const CreateLane& create_lane, Channels& channels,
            SharedStatus& shared_status, const LinkHook& before_flush);

  std::size_t run_pass(MonotonicTime now) override;
  [[nodiscard]] MonotonicTime get_next_deadline() const override;
  [[nodiscard]] bool has_queued_input() const override { return channel_->inputs.has_message(); }
  [[nodiscard]] bool has_distant_peers() const override { return peer_links_.has_distant_peers(); }
  [[nodiscard]] bool has_clients() const override {
    return !connections_.get_connections().empty();
  }

 private:
  void prefetch_inputs() const;
  std::size_t read_peers();
  std::size_t read_core_inputs();
  std::size_t read_awaited_links();
  void announce_credit();
  std::size_t run_maintenance();
  void send_outputs();

  LaneChannel* channel_;
  std::array<protocol::ReplicaId, 2> peers_;
  SharedStatus* shared_status_;
  NodeLinks peer_links_;
  ConnectionTable connections_;
  FirmLimits limits_;
  CreditController credits_;
  LatencySampler* latency_sampler_ = &shared_status_->add_latency_sampler();
  LaneRouter router_;
  std::unique_ptr<consensus::Lane> lane_;
  Ingress ingress_;
  PeerReader reader_;

  ByteVector message_buffer_;
  MonotonicTime now_{};
  MonotonicTime maintenance_time_{};
};

}  // namespace slotlog::replica
