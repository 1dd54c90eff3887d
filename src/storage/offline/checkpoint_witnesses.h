#pragma once

#include <map>

#include "protocol/authenticator.h"
#include "storage/checkpoints/checkpoint_files.h"

namespace slotlog::storage {

// A replaced replica's key may be stolen, and a liar adds the second signature. So a certificate of
// a former key counts only if two replicas have stored its checkpoint. One of them is correct.
class CheckpointWitnesses {
 public:
  void add_journal(protocol::ReplicaId replica, const CheckpointJournal& journal);

  // `certificate` has valid signatures.
  [[nodiscard]] bool is_proved(const protocol::CheckpointCertificate& certificate,
                               const protocol::Authenticator& authenticator) const;

 private:
  // By batch number.
  protocol::PerReplica<std::map<std::uint64_t, protocol::Checkpoint>> checkpoints_;
};

}  // namespace slotlog::storage
