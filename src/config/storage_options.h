#pragma once

#include "config/cluster_config.h"
#include "storage/format/options.h"

namespace slotlog::config {

[[nodiscard]] storage::Options make_storage_options(const ClusterConfig& config,
                                                    protocol::ReplicaId id);
// Those of all three replicas.
[[nodiscard]] protocol::PerReplica<storage::Options> make_storage_options(
    const ClusterConfig& config);

// Omits the generations whose recovery `config` does not record.
[[nodiscard]] storage::FirstVoidIndexes list_first_void_indexes(const ClusterConfig& config,
                                                                bool includes_disputed = true);

// Throws InputError unless the log at `path`, which `writer` wrote up to `tip`, can be a prefix of
// the log of `config`.
void check_archive(const ClusterConfig& config, const protocol::ClusterId& writer,
                   const protocol::LogTip& tip, const std::filesystem::path& path);

}  // namespace slotlog::config
