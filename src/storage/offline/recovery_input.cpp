#include "storage/offline/recovery_input.h"

#include "storage/format/manifest.h"

namespace slotlog::storage {

RecoveryInput make_recovery_input(const Owner& owner, const StoppedReplica& replica) {
  return {owner, replica.get_committed_tip(), replica.get_claimed_tip()};
}

void write_recovery_input(const std::filesystem::path& data_directory, const RecoveryInput& input) {
  write_manifest_section(data_directory, ManifestSection::kRecoveryInput,
                         encode_envelope(EnvelopeType::kRecoveryInput, input));
}

std::optional<RecoveryInput> read_recovery_input(const std::filesystem::path& data_directory,
                                                 const Owner& owner) {
  const auto bytes = read_manifest_section(data_directory, ManifestSection::kRecoveryInput);
  const auto input =
      bytes ? decode_envelope<RecoveryInput>(EnvelopeType::kRecoveryInput, *bytes) : std::nullopt;
  return input && input->owner == owner ? input : std::nullopt;
}

}  // namespace slotlog::storage
