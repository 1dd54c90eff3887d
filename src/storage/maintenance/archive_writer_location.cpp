#include "storage/maintenance/archive_writer_location.h"

#include <fmt/format.h>
#include <sys/utsname.h>

#include "storage/format/manifest.h"

namespace slotlog::storage {
namespace {

std::string get_current_location(const Options& options) {
  utsname system{};
  ::uname(&system);
  return fmt::format("{}:{}", system.nodename, canonical(options.data_directory).string());
}

// The section has archive_command, a null byte and the location.
std::string make_prefix(const Options& options) { return options.retention.archive_command + '\0'; }

// Nothing unless the record is of the archive_command in `options`.
std::optional<std::string> read_location(const Options& options) {
  const auto bytes =
      read_manifest_section(options.data_directory, ManifestSection::kArchiveWriterLocation);
  if (!bytes) return std::nullopt;
  const std::string_view text(reinterpret_cast<const char*>(bytes->data()), bytes->size());
  const std::string prefix = make_prefix(options);
  if (!text.starts_with(prefix)) return std::nullopt;
  return std::string(text.substr(prefix.size()));
}

}  // namespace

void record_archive_writer_location(const Options& options) {
  if (options.retention.archive_command.empty() || read_location(options)) return;
  const std::string text = make_prefix(options) + get_current_location(options);
  write_manifest_section(options.data_directory, ManifestSection::kArchiveWriterLocation,
                         std::as_bytes(std::span(text)));
}

void clear_archive_writer_location(const Options& options) {
  remove_manifest_section(options.data_directory, ManifestSection::kArchiveWriterLocation);
}

std::optional<std::string> find_other_archive_writer_location(const Options& options) {
  std::optional<std::string> location = read_location(options);
  return location && location != get_current_location(options) ? location : std::nullopt;
}

}  // namespace slotlog::storage
