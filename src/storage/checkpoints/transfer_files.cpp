#include "storage/checkpoints/transfer_files.h"

#include <fmt/format.h>

namespace slotlog::storage {

using protocol::CertifiedTable;

std::uint64_t TransferFiles::get_first_batch_number() const {
  return catalog_->get_first_segment().first_batch_number;
}

std::optional<protocol::CheckpointCertificate> TransferFiles::find_base_certificate() const {
  return tables_->find_base_certificate();
}

void TransferFiles::hold_batches(protocol::ReplicaId peer, std::uint64_t batch_number) {
  policy_->hold_batches(peer, batch_number, std::chrono::steady_clock::now());
}

// A replica with a full disk could not follow the new log either.
void TransferFiles::request_installation(CertifiedTable checkpoint) {
  if (has_installation_ || disk_->get_space().level == DiskLevel::kFull) return;
  options_->report_event(fmt::format("fetched a session table of {} bytes in {:.4f} s",
                                     checkpoint.table.size(),
                                     Seconds(checkpoint.download_duration).count()));
  installation_ = std::move(checkpoint);
  has_installation_ = true;
}

}  // namespace slotlog::storage
