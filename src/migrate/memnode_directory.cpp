#include "config/layout.h"
#include "memnode/state_store.h"
#include "migrate/node_migration.h"
#include "migrate/owner_file.h"

namespace slotlog::migrate {

Conversion prepare_memnode_conversion(const config::ClusterConfig& config, protocol::MemnodeId id) {
  const link::PeerIdentity node{link::Role::kMemnode, get_value(id)};
  const std::filesystem::path directory = config::get_data_directory(config, node);
  const storage::DirectoryOwner owner =
      memnode::make_directory_owner({config.get_cluster_id(), id});
  const bool has_owner_file = check_owner_file(directory, owner);
  // Format 1 names the owner only in this record.
  memnode::read_shutdown_record(directory, {config.get_cluster_id(), id});
  if (!has_owner_file) return {};
  return [=] { convert_owner_file(directory, owner); };
}

}  // namespace slotlog::migrate
