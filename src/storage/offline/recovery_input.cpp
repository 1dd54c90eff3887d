#include "storage/offline/recovery_input.h"

#include "base/whole_file.h"

namespace slotlog::storage {
namespace {

constexpr std::string_view kFileName = "recovery-input";

}  // namespace

RecoveryInput make_recovery_input(const Owner& owner, const StoppedReplica& replica) {
  return {owner, replica.get_committed_tip(), replica.get_claimed_tip()};
}

void write_recovery_input(const std::filesystem::path& data_directory, const RecoveryInput& input) {
  replace_file_durably(data_directory / kFileName,
                       encode_envelope(EnvelopeType::kRecoveryInput, input));
}

std::optional<RecoveryInput> read_recovery_input(const std::filesystem::path& data_directory,
                                                 const Owner& owner) {
  const auto bytes = read_whole_file(data_directory / kFileName);
  const auto input =
      bytes ? decode_envelope<RecoveryInput>(EnvelopeType::kRecoveryInput, *bytes) : std::nullopt;
  return input && input->owner == owner ? input : std::nullopt;
}

}  // namespace slotlog::storage
