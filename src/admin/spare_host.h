#pragma once

#include <map>

#include "admin/child_process.h"
#include "base/file_io.h"
#include "membership/agent.h"

namespace slotlog::admin {

// A spare's process. The nodes promote only a spare whose agent they hear. It runs each node that
// the membership gives it as a child process, and restarts one that exits.
class SpareHost {
 public:
  // Throws InputError if the directory lacks the spare's key, or another copy is running.
  SpareHost(const config::ClusterConfig& config, std::uint32_t id);

  // Returns after a shutdown request (base/shutdown_signal.h), with whether all nodes stopped
  // cleanly. Throws InputError once the cluster no longer has this spare.
  bool run_until_stopped();

 private:
  struct Child {
    std::optional<ChildProcess> process;
    MonotonicTime start_time = MonotonicTime::min();
  };

  // In the order in which they start. An engine precedes its replica, which then keeps the entries
  // that the engine needs.
  [[nodiscard]] std::vector<link::PeerIdentity> list_seats(
      const config::ClusterConfig& config) const;
  void supervise_child(const config::ClusterConfig& config, const link::PeerIdentity& node);
  bool stop_children(const std::vector<link::PeerIdentity>& kept_nodes);

  std::uint32_t id_;
  std::filesystem::path program_ = get_own_program();
  crypto::SecretKey key_;
  File lock_;
  membership::Agent agent_;
  std::map<link::PeerIdentity, Child> children_;
};

}  // namespace slotlog::admin
