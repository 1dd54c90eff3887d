#pragma once

#include "storage/offline/stopped_replica.h"

namespace slotlog::storage {

// The state of one replica on which a recovery based its report. Recovery stores it in that
// replica's manifest, so that an import can tell whether the replica has run since it was copied.
struct RecoveryInput {
  Owner owner;
  protocol::LogTip committed;
  protocol::LogTip claimed;

  bool operator==(const RecoveryInput&) const = default;
};

RecoveryInput make_recovery_input(const Owner& owner, const StoppedReplica& replica);
// Atomic and durable.
void write_recovery_input(const std::filesystem::path& data_directory, const RecoveryInput& input);
// Nothing if there is none, or it is not of `owner`.
std::optional<RecoveryInput> read_recovery_input(const std::filesystem::path& data_directory,
                                                 const Owner& owner);

}  // namespace slotlog::storage
