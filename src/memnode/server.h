#pragma once

#include <map>

#include "config/node_files.h"
#include "config/node_keyring.h"
#include "link/handshake/connector.h"
#include "link/handshake/listener.h"
#include "link/poller.h"
#include "link/polling_loop.h"
#include "membership/agent.h"
#include "memnode/memory_node.h"
#include "memnode/state_store.h"

namespace slotlog::memnode {

// A MemoryNode with its files and links, on one thread.
class Server final : private Environment {
 public:
  // Loads the state and listens. Throws if another copy of the node is running.
  Server(const config::ClusterConfig& config, protocol::MemnodeId id);

  // Serves until request_stop(), then writes the shutdown record. Throws InputError after that if
  // it has stopped because its key was retired.
  void run_until_stopped();
  // Any thread.
  void request_stop();

 private:
  using LinkPointer = std::unique_ptr<link::Link>;

  void follow_node_state();
  void restore_live_file();
  std::size_t run_pass(MonotonicTime now);
  void enforce_membership();
  void report_membership();
  [[nodiscard]] bool is_link_valid(const link::Link& link) const;
  std::size_t adopt_links();
  void adopt_link(LinkPointer link, LinkPointer& slot);
  std::size_t read_replica_link(protocol::ReplicaId replica, MonotonicTime now);
  std::size_t read_node_link(protocol::MemnodeId node, const LinkPointer& link);
  void check_replica_keys(protocol::MemnodeId node, const JoinAnswer& answer);
  std::size_t answer_operators();
  [[nodiscard]] std::string format_status() const;

  void save_state(const NodeState& state) override { store_.save_state(state); }
  void send_to_replica(protocol::ReplicaId replica, ByteSpan message) override;
  void send_to_node(protocol::MemnodeId node, ByteSpan message) override;
  [[nodiscard]] WallTime get_wall_time() const override { return WallTime::clock::now(); }

  protocol::MemnodeId id_;
  std::shared_ptr<config::LiveConfig> live_config_;
  link::Credentials credentials_;
  config::NodeKeyring keyring_;
  protocol::Authenticator authenticator_;
  StateStore store_;
  MemoryNode node_;
  ring::ReadBuffer read_buffer_{link::kMaxRecordBytes};
  protocol::PerReplica<ring::RefusalCounters> refusal_counters_;
  std::map<link::PeerIdentity, ring::RefusalCounters> operator_refusal_counters_;
  link::Poller poller_;
  link::PollingLoop polling_loop_;

  // A peer's newest link replaces its previous one.
  protocol::PerReplica<LinkPointer> replica_links_;
  // A node sends its requests on links that it dials, and gets the answers on the same.
  protocol::PerMemnode<LinkPointer> accepted_node_links_;
  protocol::PerMemnode<LinkPointer> dialed_node_links_;
  protocol::PerMemnode<std::optional<link::Connector>> connectors_;
  // Whether that node has a replica key that this node's cluster.toml lacks.
  protocol::PerMemnode<bool> has_unknown_key_;
  std::vector<LinkPointer> operator_links_;
  link::Listener listener_;
  config::NodeFiles files_;
  bool was_ready_ = false;
  bool is_dialing_ = false;
  MonotonicTime next_file_check_time_;
  // No link has a key that this membership has retired.
  std::shared_ptr<const config::ClusterConfig> enforced_config_ = live_config_->get_config();
  MonotonicTime next_report_time_;
  membership::Agent agent_{live_config_, credentials_.secret_key, [this] { request_stop(); }};
};

}  // namespace slotlog::memnode
