#pragma once

#include "replica/runtime/channels.h"
#include "replica/runtime/stage_thread.h"
#include "replica/services/subscriber_stream.h"
#include "storage/replica_storage.h"

namespace slotlog::replica {

// Sends the committed log to the links of one DeliveryChannel, and never blocks. The replica's own
// engine has an instance of its own, so that no subscriber delays it.
class DeliveryStage final : public Stage {
 public:
  // The references must outlive this object.
  DeliveryStage(const storage::ReplicaStorage& storage, DeliveryChannel& channel,
                Channels& channels, const SharedStatus& status, const protocol::ClusterId& cluster,
                const protocol::Keyring& keyring, EngineMonitor& engine)
      : storage_(&storage),
        channel_(&channel),
        channels_(&channels),
        status_(&status),
        extract_signer_(storage, cluster, keyring),
        engine_(&engine) {}

  std::size_t run_pass(MonotonicTime now) override;
  [[nodiscard]] MonotonicTime get_next_deadline() const override { return next_deadline_; }
  // Call it after the last pass, and before the storage changes.
  void stop_reads() {
    extract_signer_.stop_scan();
    history_thread_.stop_thread();
  }

 private:
  std::size_t update_subscribers();

  const storage::ReplicaStorage* storage_;
  DeliveryChannel* channel_;
  Channels* channels_;
  const SharedStatus* status_;
  ExtractSigner extract_signer_;
  EngineMonitor* engine_;
  HistoryThread history_thread_;
  std::vector<SubscriberStream> subscribers_;
  ring::ReadBuffer read_buffer_{protocol::kMaxPeerMessageSize};
  MonotonicTime next_deadline_{};
  protocol::LogIndex noted_index_{};
};

}  // namespace slotlog::replica
