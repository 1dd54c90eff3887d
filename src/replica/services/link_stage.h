#pragma once

#include <set>

#include "config/cluster_config.h"
#include "link/handshake/connector.h"
#include "link/handshake/listener.h"
#include "membership/agent.h"
#include "replica/runtime/channels.h"
#include "replica/runtime/stage_thread.h"

namespace slotlog::replica {

// Accepts and dials links, lends each to the one stage that serves its role, and destroys it
// afterwards. The role alone therefore decides which messages a link can carry.
//
// Two replicas have one link between their ordering stages, one between their log services, and one
// per lane. On the network they also have an exit link. The lower id dials them.
class LinkStage final : public Stage {
 public:
  // The references must outlive this object.
  LinkStage(const config::ClusterConfig& config, const link::Credentials& credentials,
            Channels& channels, LinkRegistry& registry, membership::Agent& agent);

  std::size_t run_pass(MonotonicTime now) override;
  [[nodiscard]] MonotonicTime get_next_deadline() const override { return next_cleanup_time_; }

  // The nodes to which a link that this replica dials is not open. Any thread.
  [[nodiscard]] std::set<link::PeerIdentity> list_missing_links() const;
  // Follows the last pass, and frees the endpoints. Returns false if it has been called before.
  bool close_listener();

 private:
  struct Dialer {
    link::PeerIdentity peer;
    link::Connector connector;
    // The last permanent failure that was logged.
    std::string logged_failure;
  };

  void lend_link(std::unique_ptr<link::Link> link);
  // Null for a link to a lane that this replica does not have.
  [[nodiscard]] LinkInbox* choose_inbox(const link::Link& link) const;
  static void log_permanent_failure(Dialer& dialer);

  link::PeerIdentity own_engine_;
  Channels* channels_;
  LinkRegistry* registry_;
  membership::Agent* agent_;
  // No lent link is void under this registry.
  RegistryPointer checked_registry_ = channels_->registry.get_registry();
  std::optional<link::Listener> listener_;
  std::vector<Dialer> dialers_;
  MonotonicTime next_cleanup_time_{};
};

}  // namespace slotlog::replica
