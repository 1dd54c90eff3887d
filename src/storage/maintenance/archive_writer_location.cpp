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

// The section has archive_command and one or two locations, separated by null bytes.
std::string make_prefix(const Options& options) { return options.retention.archive_command + '\0'; }

// Empty unless the record is of the archive_command in `options`.
std::vector<std::string> read_locations(const Options& options) {
  const auto bytes =
      read_manifest_section(options.data_directory, ManifestSection::kArchiveWriterLocation);
  if (!bytes) return {};
  const std::string text(reinterpret_cast<const char*>(bytes->data()), bytes->size());
  const std::string prefix = make_prefix(options);
  if (!text.starts_with(prefix)) return {};
  const std::size_t separator = text.find('\0', prefix.size());
  if (separator == std::string::npos) return {text.substr(prefix.size())};
  return {text.substr(prefix.size(), separator - prefix.size()), text.substr(separator + 1)};
}

void write_locations(const Options& options, const std::string& locations) {
  const std::string text = make_prefix(options) + locations;
  write_manifest_section(options.data_directory, ManifestSection::kArchiveWriterLocation,
                         std::as_bytes(std::span(text)));
}

}  // namespace

void record_archive_writer_location(const Options& options) {
  if (options.retention.archive_command.empty()) return;
  const std::vector<std::string> locations = read_locations(options);
  const std::string current_location = get_current_location(options);
  if (locations.empty()) {
    write_locations(options, current_location);
  } else if (locations.size() == 1 && locations.front() != current_location) {
    // Every location differs from one of two, so a third is not needed.
    write_locations(options, locations.front() + '\0' + current_location);
  }
}

void reset_archive_writer_location(const Options& options) {
  write_locations(options, get_current_location(options));
}

std::optional<std::string> find_other_archive_writer_location(const Options& options) {
  for (const std::string& location : read_locations(options)) {
    if (location != get_current_location(options)) return location;
  }
  return std::nullopt;
}

}  // namespace slotlog::storage
