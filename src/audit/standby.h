#pragma once

#include <functional>

#include "base/file_io.h"
#include "base/time.h"
#include "config/cluster_config.h"

namespace slotlog::audit {

struct StandbyStatus {
  // The last entry that is verified and synced.
  std::uint64_t durable_index = 0;
  // As two replicas last reported it.
  std::uint64_t committed_index = 0;
  // Since the latest report of two connected replicas that the copy has reached. It therefore also
  // grows while the cluster is unreachable.
  Duration lag{};
  std::size_t connected_replica_count = 0;
  // The newest certified snapshot that the copy has with its output; 0 if there is none.
  std::uint64_t snapshot_index = 0;
  // Whether a new cluster and its engines can start from the copy.
  bool is_restorable = false;
  // Whether the copy's log names a build of the engines.
  bool has_engines = false;
};

struct StandbyOptions {
  std::filesystem::path output_directory;
  std::uint32_t subscriber_id = 0;
  // Called about ten times per second, and once at the end. It must not block.
  std::function<void(const StandbyStatus&)> report_status;
  // Unless empty, a true result ends the run like a shutdown request.
  std::function<bool()> should_stop;
  // See seed_copy().
  std::optional<protocol::ReplicaId> seed_replica;
  // The partitions that the whole standby copies. The copy is not restorable while its log names
  // more.
  std::uint32_t partition_count = config::kMaxPartitionCount;
};

// Whether `directory` has segments, and is neither an archive nor a node's directory.
[[nodiscard]] bool is_standby_copy(const std::filesystem::path& directory);
// Excludes a standby while the result exists. Throws if one is running on `directory`.
[[nodiscard]] File lock_copy(const std::filesystem::path& directory);

// Extends the copy until a shutdown is requested. Throws if it cannot be continued.
void run_standby(const config::ClusterConfig& config, const StandbyOptions& options);

}  // namespace slotlog::audit
