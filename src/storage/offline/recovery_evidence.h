#pragma once

#include <map>

#include "protocol/authenticator.h"
#include "storage/offline/stopped_replica.h"

namespace slotlog::storage {

// What operator recovery knows without trusting one replica: the certificates in all nodes' files,
// and the epochs in the memory nodes' registers.
class RecoveryEvidence {
 public:
  // `authenticator` must outlive this object. If it is null, no signature is checked.
  explicit RecoveryEvidence(const protocol::Authenticator* authenticator)
      : authenticator_(authenticator) {}

  void add_replica(const Options& options, const StoppedReplica& replica);
  void add_checkpoints(const protocol::PerReplica<Options>& replicas);
  void add_registers(const protocol::PerReplica<protocol::Register>& registers);

  // Why `replica`, whose files are undamaged, must be an old copy; empty if nothing shows that.
  [[nodiscard]] std::string find_staleness(protocol::ReplicaId id,
                                           const StoppedReplica& replica) const;
  // Whether `replica` can show that all members requested the view of its binding claim.
  [[nodiscard]] bool has_sealed_claim(const StoppedReplica& replica) const;

  // Only those that current keys signed, because a former key may be stolen.
  [[nodiscard]] const std::vector<protocol::RankedPosition>& get_certified_positions() const {
    return proved_positions_;
  }
  // By batch number.
  [[nodiscard]] const std::map<std::uint64_t, protocol::Checkpoint>& get_checkpoints() const {
    return checkpoints_;
  }

  // Durably gives `target`, of the next generation, the certified checkpoints from `start` to
  // `tip`, and the tables of any replica that match them.
  void copy_certified_checkpoints(const Options& target, const protocol::LogTip& start,
                                  const protocol::LogTip& tip) const;

 private:
  void add_position(const protocol::PositionCertificate& certificate);
  template <class Certificate>
  [[nodiscard]] bool is_valid(const Certificate& certificate) const {
    return authenticator_ == nullptr || authenticator_->verify_certificate(certificate);
  }
  [[nodiscard]] std::optional<std::filesystem::path> find_table(
      const protocol::Checkpoint& checkpoint, const Options& options) const;

  const protocol::Authenticator* authenticator_;
  protocol::PerReplica<protocol::Epoch> register_epochs_;
  std::vector<protocol::RankedPosition> positions_;
  std::vector<protocol::RankedPosition> proved_positions_;
  std::map<std::uint64_t, protocol::Checkpoint> checkpoints_;
  std::vector<std::filesystem::path> data_directories_;
};

}  // namespace slotlog::storage
