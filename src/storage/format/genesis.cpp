#include "storage/format/genesis.h"

#include "storage/format/manifest.h"
#include "storage/format/state_files.h"

namespace slotlog::storage {

void write_genesis(const std::filesystem::path& data_directory, const Owner& owner) {
  write_shutdown_record(data_directory, {.owner = owner});
  write_manifest_section(data_directory, ManifestSection::kOriginalLog, {});
  write_disk_state(data_directory, {.owner = owner});
}

}  // namespace slotlog::storage
