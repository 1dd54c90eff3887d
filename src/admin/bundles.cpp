#include "admin/bundles.h"

#include "base/file_link.h"
#include "base/file_owner.h"
#include "base/whole_file.h"
#include "config/layout.h"
#include "config/market.h"

namespace slotlog::admin {
namespace {

namespace fs = std::filesystem;

// Below the limit of any common file system.
constexpr std::uintmax_t kMaxHardLinkCount = 1000;

fs::path get_bundles_directory(const config::ClusterConfig& config) {
  return config::get_market_directory(config) / "bundles";
}

// The path in `bundle` for a file of the market, after creating its directory.
fs::path prepare_target(const config::ClusterConfig& config, const fs::path& source,
                        const fs::path& bundle) {
  fs::path directory = config::get_market_directory(config);
  fs::path target = bundle / source.lexically_relative(directory);
  for (const fs::path& name : target.parent_path().lexically_relative(directory)) {
    create_directory_with_inherited_owner(directory /= name);
  }
  return target;
}

void copy_into_bundle(const config::ClusterConfig& config, const fs::path& source,
                      const fs::path& bundle) {
  copy_missing_files(source, prepare_target(config, source, bundle));
}

// The segments and output that `promote` has linked are linked again, instead of copied.
void link_shared_files(const config::ClusterConfig& config, const fs::path& directory,
                       const fs::path& bundle) {
  for (const fs::directory_entry& entry :
       fs::recursive_directory_iterator(directory, fs::directory_options::skip_permission_denied)) {
    if (!entry.is_regular_file() || entry.hard_link_count() == 1) continue;
    static_cast<void>(try_link_file(entry.path(), prepare_target(config, entry.path(), bundle)));
  }
}

// The file grows with the firms, so their bundles share it in the partitions above 0.
void copy_config(const config::ClusterConfig& config, const std::set<fs::path>& bundles) {
  const fs::path source = config::get_config_path(config.directory);
  fs::path shared_copy;
  for (const fs::path& bundle : bundles) {
    const fs::path target = prepare_target(config, source, bundle);
    if (fs::exists(target)) continue;
    const bool is_shared =
        config.settings.partition > 0 && bundle.filename().string().starts_with("firm-");
    if (is_shared && !shared_copy.empty() && fs::hard_link_count(shared_copy) < kMaxHardLinkCount) {
      fs::create_hard_link(shared_copy, target);
      continue;
    }
    copy_missing_files(source, target);
    if (is_shared) shared_copy = target;
  }
}

// Copies the keys and genesis records of one partition, and adds their bundles to `bundles`.
void copy_secrets(const config::ClusterConfig& config, std::set<fs::path>& bundles) {
  const auto add_bundle = [&](const std::string& name) -> const fs::path& {
    return *bundles.insert(get_bundles_directory(config) / name).first;
  };
  for (const link::PeerIdentity& identity : config::list_identities(config)) {
    const bool is_node = config::is_node(identity.role);
    const bool has_host = is_node || identity.role == link::Role::kEngine;
    const fs::path& bundle =
        add_bundle(has_host ? "host-" + config.get_address(identity).value().host
                            : link::format_identity(identity));
    if (!has_host && config.settings.partition > 0) continue;
    // The successor of a cluster may have only the public keys of its clients.
    const fs::path key_path = config::get_key_path(config, identity);
    if (fs::exists(key_path)) copy_into_bundle(config, key_path, bundle);
    if (!has_host) continue;
    const fs::path directory = is_node ? config::get_data_directory(config, identity)
                                       : config::get_engine_directory(
                                             config, static_cast<protocol::ReplicaId>(identity.id));
    // Only the successor of a cluster has an engine's files.
    if (!is_node && !fs::exists(directory)) continue;
    link_shared_files(config, directory, bundle);
    for (const auto& entry : fs::directory_iterator(directory)) {
      if (entry.path().filename() != "lost+found") copy_into_bundle(config, entry.path(), bundle);
    }
  }
  for (std::uint32_t id = 0; id < config.spares.size(); ++id) {
    if (config.spares[id] == config::Spare{}) continue;
    copy_into_bundle(config, config::get_spare_key_path(config.directory, id),
                     add_bundle(config::format_spare_name(id)));
  }
}

}  // namespace

fs::path write_bundles(std::span<const config::ClusterConfig> configs,
                       const std::set<std::uint32_t>& gateway_firms,
                       std::optional<std::uint32_t> new_partition) {
  fs::path bundles_directory = get_bundles_directory(configs.front());
  std::set<fs::path> bundles;
  for (const config::ClusterConfig& config : configs) {
    if (!new_partition || config.settings.partition == *new_partition)
      copy_secrets(config, bundles);
  }
  for (const std::uint32_t firm : gateway_firms) {
    copy_into_bundle(configs.front(),
                     config::get_key_path(configs.front(), {link::Role::kFirm, firm}),
                     bundles_directory / link::format_identity({link::Role::kGateway, 0}));
  }
  for (const config::ClusterConfig& config : configs) copy_config(config, bundles);
  return bundles_directory;
}

fs::path write_bundle(const config::ClusterConfig& config, const std::string& name,
                      const std::vector<fs::path>& key_paths) {
  fs::path bundle = get_bundles_directory(config) / name;
  const fs::path market_directory = config::get_market_directory(config);
  // The partitions of a market write their parts of a bundle concurrently.
  create_directories_durably(get_bundles_directory(config));
  const File lock = File::lock_directory(get_bundles_directory(config));
  const std::vector<fs::path> directories = config::list_partition_directories(market_directory);
  const fs::path own_part = config::get_partition_directory(bundle, config.settings.partition);
  // The nodes of an earlier run's keys may be running from the bundle.
  const auto is_in_bundle = [&](const fs::path& path) {
    return read_whole_file(bundle / path.lexically_relative(market_directory)) ==
           read_whole_file(path);
  };
  if (fs::exists(own_part) && !std::ranges::all_of(key_paths, is_in_bundle)) {
    for (const fs::path& path : std::vector<fs::path>(fs::directory_iterator(own_part), {})) {
      if (!path.filename().string().starts_with("partition-")) fs::remove_all(path);
    }
  }
  for (const fs::path& directory : directories) {
    const fs::path source = config::get_config_path(directory);
    fs::remove(prepare_target(config, source, bundle));
    copy_into_bundle(config, source, bundle);
  }
  for (const fs::path& path : key_paths) copy_into_bundle(config, path, bundle);
  return bundle;
}

}  // namespace slotlog::admin
