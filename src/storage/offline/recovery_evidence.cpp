#include "storage/offline/recovery_evidence.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/whole_file.h"
#include "protocol/view.h"
#include "storage/checkpoints/checkpoint_files.h"
#include "storage/offline/checkpoint_witnesses.h"

namespace slotlog::storage {

using namespace protocol;

void RecoveryEvidence::add_replica(const Options& options, const StoppedReplica& replica) {
  data_directories_.push_back(options.data_directory);
  add_position(replica.get_view_record().certificate);
}

void RecoveryEvidence::add_position(const PositionCertificate& certificate) {
  if (!is_valid(certificate)) return;
  positions_.push_back(certificate.subject);
  if (authenticator_ == nullptr || authenticator_->verify_with_current_keys(certificate)) {
    proved_positions_.push_back(certificate.subject);
  }
}

void RecoveryEvidence::add_checkpoints(const PerReplica<Options>& replicas) {
  CheckpointWitnesses witnesses;
  std::vector<CheckpointCertificate> certificates;
  for (const ReplicaId id : kReplicaIds) {
    const CheckpointJournal journal = load_checkpoint_journal(replicas[id]);
    witnesses.add_journal(id, journal);
    std::ranges::copy(journal.certificates, std::back_inserter(certificates));
  }
  for (const CheckpointCertificate& certificate : certificates) {
    const std::uint64_t batch_number = certificate.checkpoint.position.batch_number;
    if (!checkpoints_.contains(batch_number) && is_valid(certificate) &&
        (authenticator_ == nullptr || witnesses.is_proved(certificate, *authenticator_))) {
      checkpoints_.emplace(batch_number, certificate.checkpoint);
    }
  }
}

void RecoveryEvidence::add_registers(const PerReplica<Register>& registers) {
  for (const ReplicaId id : kReplicaIds) {
    register_epochs_[id] = std::max(register_epochs_[id], registers[id].epoch);
    add_position(registers[id].certificate);
  }
}

// A replica stores an epoch before it raises its register, and a position before it signs it.
std::string RecoveryEvidence::find_staleness(ReplicaId id, const StoppedReplica& replica) const {
  if (replica.get_epoch() < register_epochs_[id]) {
    return fmt::format("it is an old copy, of epoch {}, and a memory node has epoch {}",
                       get_value(replica.get_epoch()), get_value(register_epochs_[id]));
  }
  for (const RankedPosition& subject : positions_) {
    if (is_member(subject.view, id) &&
        get_rank(subject) > get_rank(replica.get_view_record().highest_signed)) {
      return fmt::format("it is an old copy, from before it signed batch {} in view {}",
                         subject.position.batch_number, get_value(subject.view));
    }
  }
  return {};
}

bool RecoveryEvidence::has_sealed_claim(const StoppedReplica& replica) const {
  const View view = replica.get_binding_claim().view;
  const SealCertificate& seal = replica.get_view_record().seal;
  return (seal.view >= view && (authenticator_ == nullptr || authenticator_->verify_seal(seal))) ||
         std::ranges::any_of(positions_,
                             [&](const RankedPosition& subject) { return subject.view >= view; });
}

std::optional<std::filesystem::path> RecoveryEvidence::find_table(const Checkpoint& checkpoint,
                                                                  const Options& options) const {
  for (const std::filesystem::path& directory : data_directories_) {
    std::filesystem::path path = get_table_path(directory, checkpoint.position.batch_number);
    const auto bytes = read_checksummed_file(path);
    const auto table = bytes ? get_encoded_table(*bytes, options) : std::nullopt;
    if (table && crypto::compute_digest({*table}) == checkpoint.table_digest) return path;
  }
  return std::nullopt;
}

void RecoveryEvidence::copy_certified_checkpoints(const Options& target, const LogTip& start,
                                                  const LogTip& tip) const {
  const std::vector<Checkpoint> stored_checkpoints = load_checkpoint_journal(target).checkpoints;
  std::uint64_t last_stored_number = 0;
  for (const Checkpoint& checkpoint : stored_checkpoints) {
    last_stored_number = std::max(last_stored_number, checkpoint.position.batch_number);
  }
  std::vector<JournalEntry> entries;
  std::vector<std::filesystem::path> table_paths;
  for (const auto& [batch_number, checkpoint] : checkpoints_) {
    if (batch_number < start.position.batch_number || batch_number > tip.position.batch_number)
      continue;
    if (batch_number > last_stored_number)
      entries.push_back({target.owner.cluster, false, {checkpoint}});
    if (auto path = find_table(checkpoint, target)) table_paths.push_back(std::move(*path));
  }
  std::optional<std::uint64_t> journal_size;
  if (!entries.empty()) append_to_checkpoint_journal(target.data_directory, entries, journal_size);
  for (const std::filesystem::path& path : table_paths) {
    const std::filesystem::path copy_path =
        get_checkpoint_directory(target.data_directory) / path.filename();
    if (path != copy_path) copy_file_durably(path, copy_path);
  }
}

}  // namespace slotlog::storage
