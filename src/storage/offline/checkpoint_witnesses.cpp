#include "storage/offline/checkpoint_witnesses.h"

#include <algorithm>

namespace slotlog::storage {

using namespace protocol;

void CheckpointWitnesses::add_journal(ReplicaId replica, const CheckpointJournal& journal) {
  const auto add_checkpoint = [&](const Checkpoint& checkpoint) {
    checkpoints_[replica].insert_or_assign(checkpoint.position.batch_number, checkpoint);
  };
  std::ranges::for_each(journal.checkpoints, add_checkpoint);
  std::ranges::for_each(journal.certificates, add_checkpoint, &CheckpointCertificate::checkpoint);
}

bool CheckpointWitnesses::is_proved(const CheckpointCertificate& certificate,
                                    const Authenticator& authenticator) const {
  const auto has_checkpoint = [&](const auto& checkpoints) {
    const auto item = checkpoints.find(certificate.checkpoint.position.batch_number);
    return item != checkpoints.end() && item->second == certificate.checkpoint;
  };
  return std::ranges::count_if(checkpoints_.values, has_checkpoint) >= 2 ||
         authenticator.verify_with_current_keys(certificate);
}

}  // namespace slotlog::storage
