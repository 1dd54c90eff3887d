#pragma once

#include "admin/operator_client.h"
#include "admin/spare_plan.h"
#include "config/membership.h"

// An operator's changes of the nodes and spares. Each returns once two replicas have signed its
// change, which the running nodes and clients then follow by themselves.
namespace slotlog::admin {

// The cluster directory's configuration with every change that the log has, once that is signed
// and no replacement is unfinished.
config::ClusterConfig wait_for_membership(OperatorClient& client);

// Logs the change that `plan_change` makes for the current membership, unless it makes none. It
// plans again if another change takes that number. Returns the resulting configuration.
using ChangePlan =
    std::function<std::optional<protocol::MembershipChange>(const config::ClusterConfig&)>;
config::ClusterConfig commit_change(OperatorClient& client, const ChangePlan& plan_change);

struct NodeReplacement {
  // A replica or memory node.
  link::PeerIdentity node;
  // By default the address stays, and a key is generated.
  std::optional<link::NetworkEndpoint> address;
  std::optional<crypto::PublicKey> public_key;
  // Whether `address` may be the cluster's first host with both a replica and a memory node.
  bool colocates_memnodes = false;
  // Whether the present holder may be running.
  bool is_forced = false;
};

// Gives the seat to a new key and address, and writes both to the cluster directory. A replica's
// old key stays valid for what it has signed so far.
void replace_node(OperatorClient& client, const NodeReplacement& replacement);

// Replaces `replica`, its engine and the memory node on its host, and returns those nodes. They
// move to `host`, if it is given, and keep their ports.
std::vector<link::PeerIdentity> replace_host(OperatorClient& client, protocol::ReplicaId replica,
                                             const std::optional<std::string>& host,
                                             bool is_forced);

// Logs a spare with the lowest unused id, which it returns, and generates DIR/keys/spare-N.key.
std::uint32_t add_spare(OperatorClient& client, const SparePlan& plan);
void remove_spare(OperatorClient& client, std::uint32_t id);
void set_maintenance(OperatorClient& client, bool is_in_maintenance);

}  // namespace slotlog::admin
