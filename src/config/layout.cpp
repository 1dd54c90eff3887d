#include "config/layout.h"

#include <fmt/format.h>

#include "base/hex.h"
#include "config/key_owner.h"
#include "crypto/digest.h"

namespace slotlog::config {
namespace {

// "spare-0" and `separator` if that spare holds the seat, so that its files are not the previous
// holder's.
std::string format_holder_prefix(const ClusterConfig& config, const link::PeerIdentity& node,
                                 char separator) {
  const std::optional<std::uint32_t> spare = config.find_spare(node);
  return spare ? format_spare_name(*spare) + separator : "";
}

std::string format_file_name(const ClusterConfig& config, const link::PeerIdentity& node) {
  return format_holder_prefix(config, node, '-') + link::format_identity(node);
}

std::filesystem::path get_runtime_path(const ClusterConfig& config, const link::PeerIdentity& node,
                                       const char* extension) {
  return config.directory / config.settings.socket_directory /
         (format_file_name(config, node) + extension);
}

}  // namespace

std::filesystem::path get_config_path(const std::filesystem::path& directory) {
  return directory / "cluster.toml";
}

std::filesystem::path get_key_path(const std::filesystem::path& directory,
                                   const link::PeerIdentity& identity) {
  return directory / "keys" / (link::format_identity(identity) + ".key");
}

std::filesystem::path get_key_path(const ClusterConfig& config,
                                   const link::PeerIdentity& identity) {
  return get_key_path(find_key_owner(identity) ? get_market_directory(config) : config.directory,
                      identity);
}

std::filesystem::path get_market_directory(const ClusterConfig& config) {
  return config.settings.partition == 0 ? config.directory : config.directory.parent_path();
}

std::string format_spare_name(std::uint32_t id) { return fmt::format("spare-{}", id); }

std::filesystem::path get_spare_key_path(const std::filesystem::path& directory, std::uint32_t id) {
  return directory / "keys" / (format_spare_name(id) + ".key");
}

std::filesystem::path get_secret_key_path(const ClusterConfig& config,
                                          const link::PeerIdentity& identity) {
  const link::PeerIdentity holder = config.get_key_holder(identity);
  const auto spare = is_node(holder.role) ? config.find_spare(holder) : std::nullopt;
  return spare ? get_spare_key_path(config.directory, *spare) : get_key_path(config, holder);
}

std::filesystem::path get_data_directory(const ClusterConfig& config,
                                         const link::PeerIdentity& node) {
  return config.directory /
         (format_holder_prefix(config, node, '/') + link::format_identity(node)) / "data";
}

std::filesystem::path get_live_state_path(const ClusterConfig& config,
                                          const link::PeerIdentity& node) {
  if (config.settings.durability == Durability::kDisk) {
    return get_data_directory(config, node) / "live-state";
  }
  // A copy of the cluster directory must not adopt the original's files.
  const crypto::Digest directory_digest =
      crypto::compute_digest({std::as_bytes(std::span(config.directory.native()))});
  return config.directory / config.settings.shared_memory_directory /
         fmt::format("slotlog-{}-{}-{}", encode_hex(config.cluster_id),
                     encode_hex(ByteSpan(directory_digest).first(4)),
                     format_file_name(config, node));
}

std::filesystem::path get_socket_path(const ClusterConfig& config, const link::PeerIdentity& node) {
  return get_runtime_path(config, node, ".sock");
}

std::filesystem::path get_lock_path(const ClusterConfig& config, const link::PeerIdentity& node) {
  return get_runtime_path(config, node, ".lock");
}

std::filesystem::path get_engine_directory(const ClusterConfig& config,
                                           protocol::ReplicaId replica) {
  return get_data_directory(config, {link::Role::kReplica, get_value(replica)})
      .replace_filename("engine");
}

std::filesystem::path get_retain_from_path(const ClusterConfig& config,
                                           protocol::ReplicaId replica) {
  return get_engine_directory(config, replica) / "retain-from-index";
}

std::filesystem::path get_engine_socket_path(const ClusterConfig& config,
                                             protocol::ReplicaId replica) {
  return get_socket_path(config, {link::Role::kEngine, get_value(replica)});
}

}  // namespace slotlog::config
