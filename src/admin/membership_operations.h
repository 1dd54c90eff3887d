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

// Logs the change that `plan_change` makes for the current membership. It plans again if another
// change takes that number. If the plan has no change, it logs an entry without an effect, after
// which no request of an earlier run can commit. Returns the resulting configuration.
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

// The nodes whose address is on `host`, the memory nodes first.
[[nodiscard]] std::vector<link::PeerIdentity> list_host_nodes(const config::ClusterConfig& config,
                                                              const std::string& host);

struct HostReplacement {
  // Selects that replica and the memory node on its host, instead of the nodes of `lost_host`.
  std::optional<std::uint32_t> replica_id;
  std::string lost_host;
  // By default the addresses stay. The ports always do.
  std::optional<std::string> host;
  bool is_forced = false;

  // The name of its bundle and its marker files.
  [[nodiscard]] std::string format_name() const;
};

// Replaces the selected nodes, which may be none, and returns them. It also completes what an
// earlier run has begun for the same selection, and returns the nodes that it has moved.
std::vector<link::PeerIdentity> replace_host(OperatorClient& client,
                                             const HostReplacement& request);
// Removes the marker files of replace_host(), once its result is in a bundle.
void finish_host_replacement(const std::filesystem::path& directory,
                             const HostReplacement& request);

struct MarketSpareAddition {
  std::uint32_t id = 0;
  // Whether an earlier run has recorded the request.
  bool is_repeated = false;
};

// Chooses the spare's id for all partitions, and records it with `plan`, which has the port of
// partition 0. Throws InputError if an addition with another plan is unfinished.
[[nodiscard]] MarketSpareAddition begin_market_spare_addition(
    std::span<const config::ClusterConfig> market, const SparePlan& plan);
// Removes that record, once all partitions have the spare and its bundle, or none has the spare.
void finish_market_spare_addition(std::span<const config::ClusterConfig> market, std::uint32_t id);

struct SpareAddition {
  SparePlan plan;
  // By default the lowest unused one.
  std::optional<std::uint32_t> id;
  // As in NodeReplacement.
  bool colocates_memnodes = false;
};

// Logs a spare, generates DIR/keys/spare-N.key, and returns N. It changes nothing if that file and
// that spare exist as planned. Throws InputError if an interrupted run has logged another plan.
std::uint32_t add_spare(OperatorClient& client, const SpareAddition& addition);
void remove_spare(OperatorClient& client, std::uint32_t id);
void set_maintenance(OperatorClient& client, bool is_in_maintenance);

}  // namespace slotlog::admin
