#include "config/config_file.h"

#include <fmt/format.h>

#include <system_error>

#include "base/errors.h"
#include "base/whole_file.h"
#include "config/layout.h"

namespace slotlog::config {

ClusterConfig load_cluster_config(const std::filesystem::path& directory) {
  const std::filesystem::path path = get_config_path(directory);
  try {
    const std::optional<ByteVector> bytes = read_whole_file(path);
    if (!bytes) throw InputError("no such file; `slotlog init` creates a cluster directory");
    ClusterConfig config =
        parse_cluster_config({reinterpret_cast<const char*>(bytes->data()), bytes->size()});
    config.directory = std::filesystem::canonical(path.parent_path() / ".");
    return config;
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", path.string(), error.what()));
  } catch (const std::system_error& error) {
    throw InputError(error.what());
  }
}

void save_cluster_config(const ClusterConfig& config) {
  const std::string text = format_cluster_config(config);
  replace_file_durably(get_config_path(config.directory), std::as_bytes(std::span(text)));
}

}  // namespace slotlog::config
