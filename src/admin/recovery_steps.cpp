#include "admin/recovery_steps.h"

#include <spdlog/spdlog.h>

#include "base/node_file.h"
#include "base/whole_file.h"
#include "config/layout.h"
#include "config/storage_options.h"
#include "memnode/genesis.h"
#include "memnode/state_store.h"
#include "storage/maintenance/retention_limit.h"

namespace slotlog::admin {
namespace {

link::PeerIdentity get_identity(protocol::MemnodeId id) {
  return {link::Role::kMemnode, get_value(id)};
}

void retain_whole_log(const config::ClusterConfig& config, protocol::ReplicaId id) {
  constexpr std::string_view kFirstIndex = "1\n";
  create_directories_durably(config::get_engine_directory(config, id));
  replace_file_durably(config::get_retain_from_path(config, id),
                       std::as_bytes(std::span(kFirstIndex)));
}

}  // namespace

std::vector<File> lock_memnodes(const config::ClusterConfig& config) {
  std::vector<File> locks;
  for (const protocol::MemnodeId id : protocol::kMemnodeIds) {
    const std::filesystem::path path = config::get_lock_path(config, get_identity(id));
    create_directories_durably(path.parent_path());
    lock_node_file(locks.emplace_back(path, O_RDONLY | O_CREAT, 0644),
                   fmt::format("memory node {}", get_value(id)));
    // Refuses another node's volume. An interrupted recovery has left the next generation.
    memnode::read_shutdown_record(config::get_data_directory(config, get_identity(id)),
                                  {{config.cluster_id, config.generation + 1}, id});
  }
  return locks;
}

protocol::PerReplica<storage::Options> make_reporting_storage_options(
    const config::ClusterConfig& config) {
  auto replicas = config::make_storage_options(config);
  for (storage::Options& options : replicas.values) {
    options.report_event = [](std::string_view text) { spdlog::info("{}", text); };
  }
  return replicas;
}

std::optional<memnode::StateRecord> read_memnode_record(const config::ClusterConfig& config,
                                                        protocol::MemnodeId id) {
  memnode::StoreOptions options{{{config.cluster_id, config.generation + 1}, id},
                                config::get_data_directory(config, get_identity(id)),
                                config::get_live_state_path(config, get_identity(id))};
  // An interrupted recovery has left the next generation.
  const auto next_record = memnode::read_stored_record(options);
  if (next_record && next_record->state == memnode::NodeState{}) return std::nullopt;
  options.owner.cluster = config.get_cluster_id();
  return memnode::read_stored_record(options);
}

void reset_memnode(const config::ClusterConfig& config, protocol::MemnodeId id) {
  memnode::write_genesis_record(config::get_data_directory(config, get_identity(id)),
                                config.get_cluster_id(), id);
  remove_file_durably(config::get_live_state_path(config, get_identity(id)));
}

bool has_engine(const config::ClusterConfig& config, protocol::ReplicaId id) {
  return std::filesystem::exists(config::get_retain_from_path(config, id));
}

void retain_log_for_engine(const config::ClusterConfig& config, protocol::ReplicaId id) {
  if (!has_engine(config, id)) retain_whole_log(config, id);
}

void reset_void_retention_limit(const config::ClusterConfig& config, protocol::ReplicaId id) {
  const protocol::LogIndex limit =
      storage::read_retention_limit(config::get_retain_from_path(config, id));
  if (limit != storage::kNoRetentionLimit &&
      get_value(limit) + 1 >= config::find_first_reassigned_index(config, config.generation - 1)) {
    retain_whole_log(config, id);
  }
}

}  // namespace slotlog::admin
