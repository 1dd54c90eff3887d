#include "storage/maintenance/archive_writer_location.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/utsname.h>

#include <sstream>

#include "storage/format/manifest.h"

namespace slotlog::storage {
namespace {

// The section has archive_command and these fields, each followed by a null byte.
struct WriterRecord {
  std::string host;
  std::string path;
  // The data directory's inode number and creation time, which a rename or a new mount keeps.
  std::string directory_id;
  // Empty unless the directory has moved.
  std::string former_location;

  [[nodiscard]] std::string format_location() const { return host + ':' + path; }
  bool operator==(const WriterRecord&) const = default;
};

WriterRecord describe_current_writer(const Options& options) {
  utsname system{};
  ::uname(&system);
  const std::filesystem::path path = canonical(options.data_directory);
  struct statx status {};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) {
    throw std::system_error(errno, std::generic_category(), "statx " + path.string());
  }
  if ((status.stx_mask & STATX_BTIME) == 0) status.stx_btime = {};
  return {
      system.nodename,
      path,
      fmt::format("{}-{}.{}", status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec),
      {}};
}

// Nothing unless the record is of the archive_command in `options`.
std::optional<WriterRecord> read_record(const Options& options) {
  const auto bytes =
      read_manifest_section(options.data_directory, ManifestSection::kArchiveWriterLocation);
  if (!bytes) return std::nullopt;
  std::istringstream input(
      std::string(reinterpret_cast<const char*>(bytes->data()), bytes->size()));
  std::string command;
  WriterRecord record;
  for (std::string* field :
       {&command, &record.host, &record.path, &record.directory_id, &record.former_location}) {
    std::getline(input, *field, '\0');
  }
  if (!input || command != options.retention.archive_command) return std::nullopt;
  return record;
}

void write_record(const Options& options, const WriterRecord& record) {
  const std::string text =
      fmt::format("{1}{0}{2}{0}{3}{0}{4}{0}{5}{0}", '\0', options.retention.archive_command,
                  record.host, record.path, record.directory_id, record.former_location);
  write_manifest_section(options.data_directory, ManifestSection::kArchiveWriterLocation,
                         std::as_bytes(std::span(text)));
}

// A move to another file system gives the directory a new id. It leaves nothing at the old path, or
// a link to the new one.
bool has_moved(const WriterRecord& recorded, const WriterRecord& current) {
  if (recorded.directory_id == current.directory_id) return true;
  if (recorded.host != current.host) return false;
  std::error_code error;
  if (!exists(get_manifest_path(recorded.path), error)) return !error;
  return std::filesystem::equivalent(recorded.path, current.path, error);
}

}  // namespace

std::optional<std::string> record_archive_writer_location(const Options& options) {
  if (options.retention.archive_command.empty()) return std::nullopt;
  const std::optional<WriterRecord> recorded = read_record(options);
  WriterRecord current = describe_current_writer(options);
  if (recorded && recorded->format_location() == current.format_location()) {
    current.former_location = recorded->former_location;
  } else if (recorded) {
    if (!has_moved(*recorded, current)) return recorded->format_location();
    current.former_location = recorded->format_location();
  }
  if (recorded != current) write_record(options, current);
  return std::nullopt;
}

void reset_archive_writer_location(const Options& options) {
  write_record(options, describe_current_writer(options));
}

std::optional<std::string> find_other_archive_writer_location(const Options& options) {
  const std::optional<WriterRecord> recorded = read_record(options);
  if (!recorded) return std::nullopt;
  if (recorded->format_location() != describe_current_writer(options).format_location()) {
    return recorded->format_location();
  }
  if (recorded->former_location.empty()) return std::nullopt;
  return recorded->former_location;
}

}  // namespace slotlog::storage
