#pragma once

#include "replica/runtime/channels.h"
#include "replica/runtime/stage_thread.h"
#include "replica/services/subscriber_stream.h"
#include "storage/replica_storage.h"

namespace slotlog::replica {

// Sends the committed log to subscribers. It does not share a thread with the log service, whose
// disk reads for a peer would delay the engine.
class DeliveryStage final : public Stage {
 public:
  // The references must outlive this object.
  DeliveryStage(const storage::ReplicaStorage& storage, Channels& channels,
                const SharedStatus& status, ExtractSigner& extract_signer, EngineMonitor& engine)
      : storage_(&storage),
        channels_(&channels),
        status_(&status),
        extract_signer_(&extract_signer),
        engine_(&engine) {}

  std::size_t run_pass(MonotonicTime now) override;
  [[nodiscard]] MonotonicTime get_next_deadline() const override { return next_deadline_; }
  // Call it after the last pass, and before the storage changes.
  void stop_reads() { history_thread_.stop_thread(); }

 private:
  std::size_t update_subscribers();

  const storage::ReplicaStorage* storage_;
  Channels* channels_;
  const SharedStatus* status_;
  ExtractSigner* extract_signer_;
  EngineMonitor* engine_;
  HistoryThread history_thread_;
  std::vector<SubscriberStream> subscribers_;
  ring::ReadBuffer read_buffer_{protocol::kMaxPeerMessageSize};
  MonotonicTime next_deadline_{};
  protocol::LogIndex noted_index_{};
};

}  // namespace slotlog::replica
