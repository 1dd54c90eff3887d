#include "config/config_file.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <system_error>

#include "base/errors.h"
#include "base/whole_file.h"
#include "config/layout.h"
#include "config/membership.h"
#include "config/membership_store.h"
#include "config/path_error.h"

namespace slotlog::config {
namespace {

Duration convert_time(const timespec& time) {
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

std::optional<FileVersion> read_file_version(const std::filesystem::path& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0) return std::nullopt;
  return FileVersion{std::chrono::file_clock::from_sys(WallTime(convert_time(status.st_mtim))),
                     status.st_ino, convert_time(status.st_ctim), status.st_size};
}

// Throws InputError for the file's contents, and std::system_error for a failure to read them.
ClusterConfig read_config_file(const std::filesystem::path& path) {
  const auto version = read_file_version(path);
  const std::optional<ByteVector> bytes = read_whole_file(path);
  if (!bytes) throw InputError("no such file; `slotlog init` creates a cluster directory");
  ClusterConfig config =
      parse_cluster_config({reinterpret_cast<const char*>(bytes->data()), bytes->size()});
  config.directory = std::filesystem::canonical(path.parent_path() / ".");
  config.file_version = version;
  apply_stored_changes(config, config.directory);
  return config;
}

}  // namespace

ClusterConfig load_cluster_config(const std::filesystem::path& directory) {
  const std::filesystem::path path = get_config_path(directory);
  try {
    return read_config_file(path);
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", path.string(), error.what()));
  } catch (const std::system_error& error) {
    if (!is_path_error(error.code().value())) throw;
    throw InputError(error.what());
  }
}

bool reload_identities(ClusterConfig& config, FileSummary& file_summary) {
  const std::filesystem::path path = get_config_path(config.directory);
  const auto version = read_file_version(path);
  if (!config.file_version) return false;
  // A file that cannot be used must not hide the changes in DIR/membership.
  const auto follow_stored_changes = [&] {
    const std::size_t previous_count = config.membership_changes.size();
    try {
      apply_stored_changes(config, config.directory);
    } catch (const std::system_error&) {
      // The next call reads the next change again.
    }
    if (config.membership_changes.size() == previous_count) return false;
    file_summary.replica_keys = config.get_public_keys(link::Role::kReplica);
    return true;
  };
  if (!version || version == config.file_version) return follow_stored_changes();
  try {
    ClusterConfig loaded = read_config_file(path);
    // An older file must not undo a change.
    while (loaded.get_cluster_id() == config.get_cluster_id() &&
           loaded.membership_changes.size() < config.membership_changes.size()) {
      apply_change(loaded, config.membership_changes[loaded.membership_changes.size()]);
    }
    if (loaded.cluster_id == config.cluster_id) {
      file_summary = {loaded.generation, loaded.get_public_keys(link::Role::kReplica)};
    }
    const bool has_former_key =
        std::ranges::any_of(config.former_replica_keys, [&](const FormerReplicaKey& former) {
          return loaded.find_public_key({link::Role::kReplica, get_value(former.replica)}) ==
                 former.key;
        });
    if (loaded.get_cluster_id() == config.get_cluster_id() && !has_former_key) {
      loaded.settings = config.settings;
      check_cluster_config(loaded);
      config = std::move(loaded);
      return true;
    }
  } catch (const std::system_error&) {
    return follow_stored_changes();  // Such as EMFILE. The next call reads the same version again.
  } catch (const InputError&) {
    // The file may be half copied. Its completion changes the version again.
  }
  config.file_version = version;
  return follow_stored_changes();
}

void save_cluster_config(const ClusterConfig& config) {
  const std::string text = format_cluster_config(config);
  // A symbolic link is kept, and its target replaced.
  replace_file_durably(std::filesystem::weakly_canonical(get_config_path(config.directory)),
                       std::as_bytes(std::span(text)));
}

void save_recovered_config(const ClusterConfig& config) {
  const std::string text = format_cluster_config(config);
  replace_file_durably(get_config_path(config.directory), std::as_bytes(std::span(text)));
}

}  // namespace slotlog::config
