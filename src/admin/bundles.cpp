#include "admin/bundles.h"

#include "base/file_owner.h"
#include "base/whole_file.h"
#include "config/layout.h"

namespace slotlog::admin {
namespace {

namespace fs = std::filesystem;

void copy_into_bundle(const config::ClusterConfig& config, const fs::path& source,
                      const fs::path& bundle) {
  const fs::path target = bundle / source.lexically_relative(config.directory);
  fs::path directory = config.directory;
  for (const fs::path& name : target.parent_path().lexically_relative(config.directory)) {
    create_directory_with_inherited_owner(directory /= name);
  }
  copy_missing_files(source, target);
}

}  // namespace

fs::path write_bundles(const config::ClusterConfig& config,
                       const std::set<std::uint32_t>& gateway_firms) {
  fs::path bundles_directory = config.directory / "bundles";
  for (const link::PeerIdentity& identity : config::list_identities(config)) {
    const bool is_node = config::is_node(identity.role);
    const bool has_host = is_node || identity.role == link::Role::kEngine;
    const fs::path bundle =
        bundles_directory / (has_host ? "host-" + config.get_address(identity).value().host
                                      : link::format_identity(identity));
    copy_into_bundle(config, config::get_config_path(config.directory), bundle);
    // The successor of a cluster may have only the public keys of its clients.
    const fs::path key_path = config::get_key_path(config.directory, identity);
    if (fs::exists(key_path)) copy_into_bundle(config, key_path, bundle);
    if (!has_host) continue;
    const fs::path directory = is_node ? config::get_data_directory(config, identity)
                                       : config::get_engine_directory(
                                             config, static_cast<protocol::ReplicaId>(identity.id));
    // Only the successor of a cluster has an engine's files.
    if (!is_node && !fs::exists(directory)) continue;
    for (const auto& entry : fs::directory_iterator(directory)) {
      if (entry.path().filename() != "lost+found") copy_into_bundle(config, entry.path(), bundle);
    }
  }
  for (const std::uint32_t firm : gateway_firms) {
    const fs::path bundle = bundles_directory / link::format_identity({link::Role::kGateway, 0});
    copy_into_bundle(config, config::get_key_path(config.directory, {link::Role::kFirm, firm}),
                     bundle);
  }
  for (std::uint32_t id = 0; id < config.spares.size(); ++id) {
    write_bundle(config, config::format_spare_name(id),
                 {config::get_spare_key_path(config.directory, id)});
  }
  return bundles_directory;
}

fs::path write_bundle(const config::ClusterConfig& config, const std::string& name,
                      const std::vector<fs::path>& key_paths) {
  fs::path bundle = config.directory / "bundles" / name;
  fs::remove_all(bundle);
  copy_into_bundle(config, config::get_config_path(config.directory), bundle);
  for (const fs::path& path : key_paths) copy_into_bundle(config, path, bundle);
  return bundle;
}

}  // namespace slotlog::admin
