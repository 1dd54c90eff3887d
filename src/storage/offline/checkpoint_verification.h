#pragma once

#include <map>

#include "protocol/authenticator.h"
#include "storage/checkpoints/checkpoint_files.h"
#include "storage/offline/checkpoint_witnesses.h"
#include "storage/offline/verification.h"

namespace slotlog::storage {

// One replica's undamaged checkpoint files. A replica stores a checkpoint only after its batch, so
// segments that are listed later reach each one.
struct CheckpointFiles {
  struct Table {
    std::filesystem::path path;
    protocol::LogTip tip;
    crypto::Digest digest{};
  };

  CheckpointJournal journal;
  std::vector<Table> tables;
};

// Checks each replica's chain and tables against the certificates of all replicas.
class CheckpointVerifier {
 public:
  // `authenticator` must outlive this object.
  CheckpointVerifier(const protocol::Authenticator& authenticator,
                     const protocol::PerReplica<CheckpointFiles>& files);

  // Adds the certificates with valid signatures, and reports the first without them.
  void add_certificates(const Options& options, const CheckpointFiles& files,
                        ReplicaVerification& report);
  // Call it after all add_certificates(), with the result of the replica's segments in `report`.
  void check_replica(const Options& options, const CheckpointFiles& files,
                     ReplicaVerification& report) const;

 private:
  using Checkpoints = std::multimap<std::uint64_t, protocol::Checkpoint>;

  // Returns the last index that `checkpoints` cover.
  static protocol::LogIndex check_chain(const Checkpoints& checkpoints, const Options& options,
                                        const CheckpointFiles& files, ReplicaVerification& report);
  static void check_tables(const Checkpoints& checkpoints, const Options& options,
                           const CheckpointFiles& files, ReplicaVerification& report);

  const protocol::Authenticator* authenticator_;
  CheckpointWitnesses witnesses_;
  // By batch number. Two checkpoints of one batch differ only if two replicas lied.
  Checkpoints certified_;
  // These have valid signatures, but may be forged. They bind only the replica that stores them.
  protocol::PerReplica<Checkpoints> unproved_;
};

}  // namespace slotlog::storage
