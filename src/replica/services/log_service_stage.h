#pragma once

#include "consensus/catch_up/log_service.h"
#include "fetch/server.h"
#include "replica/runtime/channels.h"
#include "replica/runtime/node_links.h"
#include "replica/runtime/stage_thread.h"
#include "replica/services/response_hasher.h"
#include "storage/replica_storage.h"

namespace slotlog::replica {

// Sends the committed log to peers that catch up, and receives it from them. It also answers their
// fetchers. It has its own link to each peer, so bulk data never delays a vote. It may block on the
// disk.
class LogServiceStage final : public Stage {
 public:
  // The references must outlive this object.
  LogServiceStage(const storage::ReplicaStorage& storage, Channels& channels);
  ~LogServiceStage() override { hashing_pool_.join(); }

  std::size_t run_pass(MonotonicTime now) override;
  [[nodiscard]] MonotonicTime get_next_deadline() const override { return next_deadline_; }

 private:
  std::size_t receive_from_peer(PeerChannel& channel, MonotonicTime now);
  std::size_t pass_hashed_responses(PeerChannel& channel, MonotonicTime now);
  std::size_t send_to_peer(PeerChannel& channel);
  // Returns false unless `message` is a request or response of src/fetch.
  bool route_object_message(PeerChannel& channel, ByteSpan message);
  void send_message(protocol::ReplicaId peer, ByteSpan message);

  Channels* channels_;
  boost::asio::thread_pool hashing_pool_;
  protocol::PerReplica<std::optional<ResponseHasher>> hashers_;
  NodeLinks links_;
  // Those of the last pass. Only compared, because they may have been destroyed.
  protocol::PerReplica<const link::Link*> previous_links_{};
  protocol::PerReplica<std::unique_ptr<storage::LogReader>> readers_;
  protocol::PerReplica<consensus::LogService> services_;
  protocol::PerReplica<std::unique_ptr<fetch::ObjectStore>> object_stores_;
  protocol::PerReplica<std::optional<fetch::Server>> object_servers_;
  ring::ReadBuffer read_buffer_{protocol::kMaxPeerMessageSize};
  MonotonicTime next_deadline_{};
};

}  // namespace slotlog::replica
