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

// The nodes whose address is on `host`, the memory nodes first.
[[nodiscard]] std::vector<link::PeerIdentity> list_host_nodes(const config::ClusterConfig& config,
                                                              const std::string& host);
// The same as replace_host() for those nodes of `lost_host`, which may be none. The result also has
// those that an earlier run has moved to `host`, unless they run.
std::vector<link::PeerIdentity> replace_named_host(OperatorClient& client,
                                                   const std::string& lost_host,
                                                   const std::optional<std::string>& host,
                                                   bool is_forced);

// The id of a spare on `host` whose addition has missed a partition of `market`, or else the lowest
// that is unused in all.
[[nodiscard]] std::uint32_t choose_market_spare_id(std::span<const config::ClusterConfig> market,
                                                   const std::string& host);
// Logs a spare with `requested_id` or the lowest unused id, which it returns, and generates
// DIR/keys/spare-N.key. It does nothing if that file and that spare exist as planned.
std::uint32_t add_spare(OperatorClient& client, const SparePlan& plan,
                        std::optional<std::uint32_t> requested_id = {});
void remove_spare(OperatorClient& client, std::uint32_t id);
void set_maintenance(OperatorClient& client, bool is_in_maintenance);

}  // namespace slotlog::admin
