#pragma once

#include <vector>

#include "base/file_io.h"
#include "config/cluster_config.h"
#include "memnode/state_record.h"
#include "protocol/registry.h"
#include "storage/format/options.h"

// What recovery in one directory and its exchange between hosts both do to stopped nodes.
namespace slotlog::admin {

// Throws if a memory node of this directory is running.
[[nodiscard]] std::vector<File> lock_memnodes(const config::ClusterConfig& config);
// The state of the stopped node in the generation of `config`. Nothing if it has none.
[[nodiscard]] std::optional<memnode::StateRecord> read_memnode_record(
    const config::ClusterConfig& config, protocol::MemnodeId id);
// Gives the stopped node empty registers in the generation of `config`.
void reset_memnode(const config::ClusterConfig& config, protocol::MemnodeId id);
// Whether the replica has a retain-from-index file.
[[nodiscard]] bool has_engine(const config::ClusterConfig& config, protocol::ReplicaId id);
// Stops the replica's trimming until its engine has a snapshot. An existing limit is kept.
void retain_log_for_engine(const config::ClusterConfig& config, protocol::ReplicaId id);
// Lowers retain-from-index to 1 if it names a snapshot that the generation of `config` made void.
void reset_void_retention_limit(const config::ClusterConfig& config, protocol::ReplicaId id);
// At the end of the log of `replica`, which is stopped, in the directory and generation of
// `log_config`.
[[nodiscard]] protocol::Registry read_logged_registry(const config::ClusterConfig& log_config,
                                                      protocol::ReplicaId replica);
// Gives `config` each client's key that `registry` has.
void apply_logged_public_keys(const protocol::Registry& registry, config::ClusterConfig& config);
// Throws InputError if this host's replicas are copies whose archive_command writes to the archives
// of the originals, in which the recovery would mark valid entries as void.
void refuse_copy_with_shared_archive(const config::ClusterConfig& config);
// Makes this host's recovered replicas the writers of their archives. A failure is only logged.
void accept_relocated_replicas(const config::ClusterConfig& config);
// Tells the archive of each stopped replica of this host which entries the generation of `config`
// has made void. A failure is only logged, because the replica repeats this at its start.
void list_recovery_in_archives(const config::ClusterConfig& config);
// Options whose events go to the log.
[[nodiscard]] protocol::PerReplica<storage::Options> make_reporting_storage_options(
    const config::ClusterConfig& config);

}  // namespace slotlog::admin
