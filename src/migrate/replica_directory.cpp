#include <charconv>

#include "base/errors.h"
#include "base/hex.h"
#include "base/whole_file.h"
#include "config/storage_options.h"
#include "migrate/node_migration.h"
#include "migrate/old_buffer.h"
#include "migrate/owner_file.h"
#include "storage/format/manifest.h"
#include "storage/format/state_files.h"
#include "storage/offline/generation.h"

namespace slotlog::migrate {
namespace {

namespace fs = std::filesystem;
using storage::ManifestSection;

// The contents of each file become its section unchanged.
constexpr std::array<std::pair<std::string_view, ManifestSection>, 4> kSectionFiles{
    {{"original-log", ManifestSection::kOriginalLog},
     {"archive-gaps", ManifestSection::kArchiveGaps},
     {"importing", ManifestSection::kIncompleteImport},
     {"recovery-input", ManifestSection::kRecoveryInput}}};
// Followed by `<generation>.<key>`.
constexpr std::string_view kFormerKeyPrefix = "former-key.";
// They recorded the segments' change times.
constexpr std::array<std::string_view, 2> kObsoletePrefixes{"segments-checked.", "segment-times"};

bool has_old_state(const fs::path& directory) {
  const auto bytes = read_checksummed_file(storage::get_disk_state_path(directory));
  return bytes && storage::get_envelope_body(storage::EnvelopeType::kDiskState, *bytes) &&
         storage::get_envelope_version(*bytes) < storage::kFormatVersion;
}

bool has_side_files(const fs::path& directory) {
  const auto has_prefix = [&](std::string_view prefix) {
    return !list_files_with_prefix(directory, prefix).empty();
  };
  return has_prefix(kFormerKeyPrefix) || std::ranges::any_of(kObsoletePrefixes, has_prefix) ||
         std::ranges::any_of(kSectionFiles,
                             [&](const auto& file) { return fs::exists(directory / file.first); });
}

// Earlier releases read `state` first. Without a valid one the replica starts as recovering, which
// also writes that file, and meanwhile they refuse no file that they would misread.
void raise_state_version(const fs::path& directory) {
  if (!has_old_state(directory)) return;
  storage::write_disk_state(directory, storage::read_disk_state(directory).value());
}

void convert_former_key(const fs::path& path) {
  const std::string name = path.filename().string().substr(kFormerKeyPrefix.size());
  storage::FormerKey former;
  const char* separator =
      std::from_chars(name.data(), name.data() + name.size(), former.generation).ptr;
  // Anything else is the temporary file of an interrupted write.
  if (*separator == '.' && decode_hex(separator + 1, former.key)) {
    storage::add_former_key(path.parent_path(), former);
  }
  remove_file_durably(path);
}

void convert_side_files(const fs::path& directory) {
  for (const auto& [name, section] : kSectionFiles) {
    const std::optional<ByteVector> contents = read_whole_file(directory / name);
    if (!contents) continue;
    storage::write_manifest_section(directory, section, *contents);
    remove_file_durably(directory / name);
  }
  std::ranges::for_each(list_files_with_prefix(directory, kFormerKeyPrefix), convert_former_key);
  for (const std::string_view prefix : kObsoletePrefixes) {
    std::ranges::for_each(list_files_with_prefix(directory, prefix), remove_file_durably);
  }
}

}  // namespace

Conversion prepare_replica_conversion(const config::ClusterConfig& config, protocol::ReplicaId id) {
  const storage::Options options = config::make_storage_options(config, id);
  const fs::path& directory = options.data_directory;
  const storage::DirectoryOwner owner = storage::make_directory_owner(options.owner);
  const bool has_owner_file = check_owner_file(directory, owner);
  const bool has_old_buffer = check_old_buffer(options);
  if (!has_owner_file && !has_old_buffer && !has_old_state(directory) &&
      !has_old_archive_record(directory) && !has_side_files(directory)) {
    return {};
  }
  // Throws for the files of another node or cluster.
  static_cast<void>(storage::is_current_generation(options));
  return [=] {
    raise_state_version(options.data_directory);
    convert_owner_file(options.data_directory, owner);
    convert_side_files(options.data_directory);
    convert_archive_record(options.data_directory);
    if (has_old_buffer) convert_old_buffer(options);
  };
}

}  // namespace slotlog::migrate
