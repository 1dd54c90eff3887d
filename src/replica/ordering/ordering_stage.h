#pragma once

#include "replica/ordering/output_router.h"
#include "replica/ordering/peer_link_monitor.h"
#include "replica/runtime/extensions.h"
#include "replica/runtime/peer_reader.h"
#include "replica/runtime/stage_thread.h"
#include "replica/status/shared_status.h"

namespace slotlog::replica {

// Drives the consensus core: each pass gives it the waiting inputs and releases its outputs.
class OrderingStage final : public Stage {
 public:
  struct Options {
    std::function<std::unique_ptr<consensus::Core>(consensus::Environment&)> create_core;
    LinkHook before_flush;
  };

  // The references must outlive this object.
  OrderingStage(Options options, Channels& channels, SharedStatus& shared_status);

  std::size_t run_pass(MonotonicTime now) override;
  [[nodiscard]] MonotonicTime get_next_deadline() const override;
  [[nodiscard]] bool has_queued_input() const override;
  [[nodiscard]] bool has_distant_peers() const override { return links_.has_distant_peers(); }

 private:
  void read_wall_clock();
  std::size_t read_peer(PeerChannel& channel);
  void handle_received(protocol::ReplicaId peer, ByteSpan message);
  void handle_received(protocol::ReplicaId peer, const DigestedResponse& digested);
  void handle_received(protocol::ReplicaId peer, NewLogLink notice);
  std::size_t read_memnode(protocol::MemnodeId node);
  void prefetch_inputs() const;
  std::size_t read_lane_reports();
  std::size_t read_worker_results();
  void publish_status();

  Channels* channels_;
  SharedStatus* shared_status_;
  NodeLinks links_;
  OutputRouter router_;
  std::unique_ptr<consensus::Core> core_;
  PeerReader reader_;
  PeerLinkMonitor link_monitor_{{channels_->peers[0].peer, channels_->peers[1].peer}};

  MonotonicTime now_{};
  MonotonicTime full_pass_time_{};
  // The wall clock showed `wall_time_` at `wall_clock_time_`.
  WallTime wall_time_{};
  MonotonicTime wall_clock_time_{};

  MonotonicTime publish_time_{};
  // The latest pass that had input, and the latest that had a lane's.
  MonotonicTime work_time_;
  MonotonicTime request_time_;
  protocol::LogIndex published_index_{};
  bool is_published_live_ = false;
};

}  // namespace slotlog::replica
