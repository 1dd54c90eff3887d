#pragma once

#include "base/file_io.h"
#include "config/node_keyring.h"
#include "storage/offline/log_recovery.h"

namespace slotlog::admin {

// Operator recovery of a stopped cluster whose data directories are all under its directory.
class ClusterRecovery {
 public:
  // Locks all six nodes and changes nothing. Throws if one is running.
  ClusterRecovery(config::ClusterConfig config, std::optional<protocol::ReplicaId> source,
                  bool truncates_at_damage = false, bool is_log_verified = false);

  // What is kept and what may be lost, as lines of text.
  [[nodiscard]] std::string format_report() const;
  // Why recovery cannot proceed; empty if it can.
  [[nodiscard]] std::string find_problem() const;

  // Converts the replicas, saves the report, resets the memory nodes and, last, raises the
  // generation in cluster.toml. No node starts in between, and the command can be repeated.
  // A partition of a market starts halted, unless the caller has compared it with all others.
  void start_next_generation(bool is_routing_compared);
  // The same for a cluster that keeps its nodes. cluster.toml also gets the keys of the kept log,
  // and the archives of this host's replicas learn which entries are void.
  // With `queries_partitions`, it compares a market's partition with the others, if those run.
  void recover_nodes(bool queries_partitions);
  // After either.
  [[nodiscard]] bool starts_halted() const { return config_.halted_generation != 0; }

 private:
  [[nodiscard]] bool is_market_partition() const;
  // All steps before cluster.toml is saved.
  void convert_nodes(bool is_routing_compared);

  config::ClusterConfig config_;
  bool is_source_chosen_;
  std::vector<File> memnode_locks_;
  config::NodeKeyring keyring_;
  protocol::Authenticator authenticator_;
  storage::RecoveryOptions options_;
  storage::LogRecovery logs_;
  // The first kept index at which another entry may have been acknowledged.
  std::optional<std::uint64_t> disputed_index_;
};

}  // namespace slotlog::admin
