#include "storage/offline/checkpoint_verification.h"

#include <fmt/format.h>

#include <algorithm>

#include "storage/offline/tip_reader.h"

namespace slotlog::storage {
namespace {

using namespace protocol;

bool is_after_log(const Position& position, const ReplicaVerification& report) {
  return position.batch_number > report.tip.position.batch_number;
}

}  // namespace

CheckpointVerifier::CheckpointVerifier(const Authenticator& authenticator,
                                       const PerReplica<CheckpointFiles>& files)
    : authenticator_(&authenticator) {
  for (const ReplicaId id : kReplicaIds) witnesses_.add_journal(id, files[id].journal);
}

void CheckpointVerifier::add_certificates(const Options& options, const CheckpointFiles& files,
                                          ReplicaVerification& report) {
  bool is_reported = !files.journal.damaged_offsets.empty();
  for (const CheckpointCertificate& certificate : files.journal.certificates) {
    const std::uint64_t batch_number = certificate.checkpoint.position.batch_number;
    if (authenticator_->verify_certificate(certificate)) {
      Checkpoints& checkpoints = witnesses_.is_proved(certificate, *authenticator_)
                                     ? certified_
                                     : unproved_[options.owner.replica];
      const auto [begin, end] = checkpoints.equal_range(batch_number);
      const Checkpoints::value_type item{batch_number, certificate.checkpoint};
      if (std::find(begin, end, item) == end) checkpoints.insert(item);
    } else if (!std::exchange(is_reported, true)) {
      report.damage.push_back(
          {get_checkpoint_journal_path(options.data_directory), 0,
           fmt::format("the checkpoint of batch {} is not signed by two replica keys of "
                       "cluster.toml",
                       batch_number)});
    }
  }
}

void CheckpointVerifier::check_replica(const Options& options, const CheckpointFiles& files,
                                       ReplicaVerification& report) const {
  const Checkpoints& unproved = unproved_[options.owner.replica];
  report.signed_index = check_chain(certified_, options, files, report);
  if (report.damage.empty()) check_chain(unproved, options, files, report);
  check_tables(certified_, options, files, report);
  check_tables(unproved, options, files, report);
}

// A position names its whole prefix, so a certificate proves every entry up to its batch.
LogIndex CheckpointVerifier::check_chain(const Checkpoints& checkpoints, const Options& options,
                                         const CheckpointFiles& files,
                                         ReplicaVerification& report) {
  const std::filesystem::path directory = get_segment_directory(options.data_directory);
  TipReader reader(options);
  LogIndex signed_index{};
  for (const auto& [batch_number, checkpoint] : checkpoints) {
    if (is_after_log(checkpoint.position, report)) {
      // A replica that is behind, or that is installing the checkpoint, has not reached it.
      const auto& reached = files.journal.checkpoints;
      if (!report.damage.empty() || std::ranges::find(reached, checkpoint) == reached.end())
        continue;
      report.damage.push_back(
          {directory, 0,
           fmt::format("the log ends at batch {}, before its signed checkpoint of batch {}",
                       report.tip.position.batch_number, batch_number)});
      break;
    }
    const std::optional<LogTip> tip = reader.read_tip(batch_number);
    if (!tip) continue;
    if (tip->position != checkpoint.position) {
      report.damage.push_back(
          {directory, 0,
           fmt::format("the chain contradicts the signed checkpoint of batch {}", batch_number)});
      break;
    }
    if (report.damage.empty()) signed_index = get_last_index(*tip);
  }
  return signed_index;
}

void CheckpointVerifier::check_tables(const Checkpoints& checkpoints, const Options& options,
                                      const CheckpointFiles& files, ReplicaVerification& report) {
  // Damage in the chain would make its tables look wrong too.
  if (!report.damage.empty()) return;
  TipReader reader(options);
  for (const CheckpointFiles::Table& table : files.tables) {
    const std::uint64_t batch_number = table.tip.position.batch_number;
    const auto certified = checkpoints.find(batch_number);
    if (is_after_log(table.tip.position, report) ||
        reader.read_tip(batch_number).value_or(table.tip) != table.tip) {
      report.damage.push_back(
          {table.path, 0, fmt::format("the chain lacks the table's batch {}", batch_number)});
    } else if (certified != checkpoints.end() && certified->second.table_digest != table.digest) {
      report.damage.push_back(
          {table.path, 0,
           fmt::format("the table contradicts the signed checkpoint of batch {}", batch_number)});
    }
  }
}

}  // namespace slotlog::storage
