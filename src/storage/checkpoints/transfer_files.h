#pragma once

#include <atomic>

#include "protocol/transfer_store.h"
#include "storage/checkpoints/table_index.h"
#include "storage/maintenance/retention_policy.h"
#include "storage/segments/disk_monitor.h"

namespace slotlog::storage {

// The TransferStore of a running replica. It belongs to the thread that polls retention.
class TransferFiles final : public protocol::TransferStore {
 public:
  // The references must outlive this object.
  TransferFiles(const Options& options, const SegmentCatalog& catalog, const TableIndex& tables,
                const DiskMonitor& disk, RetentionPolicy& policy)
      : options_(&options), catalog_(&catalog), tables_(&tables), disk_(&disk), policy_(&policy) {}

  [[nodiscard]] std::uint64_t get_first_batch_number() const override;
  [[nodiscard]] std::optional<protocol::CheckpointCertificate> find_base_certificate()
      const override;
  [[nodiscard]] std::optional<protocol::CheckpointCertificate> find_newest_certificate()
      const override {
    return tables_->find_newest_certificate();
  }
  void hold_batches(protocol::ReplicaId peer, std::uint64_t batch_number) override;
  void request_installation(protocol::CertifiedTable checkpoint) override;

  // The first requested checkpoint; null if there is none. Any thread.
  [[nodiscard]] const protocol::CertifiedTable* find_installation() const {
    return has_installation_ ? &installation_ : nullptr;
  }

 private:
  const Options* options_;
  const SegmentCatalog* catalog_;
  const TableIndex* tables_;
  const DiskMonitor* disk_;
  RetentionPolicy* policy_;
  protocol::CertifiedTable installation_;
  std::atomic<bool> has_installation_ = false;
};

}  // namespace slotlog::storage
