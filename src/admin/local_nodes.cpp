#include "admin/local_nodes.h"

#include <fmt/format.h>

#include <algorithm>

#include "admin/local_address.h"
#include "base/errors.h"
#include "config/layout.h"
#include "config/membership.h"

namespace slotlog::admin {
namespace {

bool is_local_node(const config::ClusterConfig& config, const link::PeerIdentity& node) {
  const auto& address = config.get_address(node);
  return has_secret_key(config, node) && (!address || is_local_host(address->host));
}

}  // namespace

bool has_secret_key(const config::ClusterConfig& config, const link::PeerIdentity& identity) {
  return std::filesystem::exists(config::get_secret_key_path(config, identity));
}

std::vector<std::uint32_t> list_local_spares(const config::ClusterConfig& config) {
  std::vector<std::uint32_t> ids;
  for (std::uint32_t id = 0; id < config.spares.size(); ++id) {
    const config::Spare& spare = config.spares[id];
    const std::optional<config::SeatHolder>& node = spare.replica ? spare.replica : spare.memnode;
    if (node && std::filesystem::exists(config::get_spare_key_path(config.directory, id)) &&
        (!node->address || is_local_host(node->address->host))) {
      ids.push_back(id);
    }
  }
  return ids;
}

bool has_local_node(const config::ClusterConfig& config) {
  const auto is_local = [&](const link::PeerIdentity& node) { return is_local_node(config, node); };
  return std::ranges::any_of(config::list_nodes(), is_local);
}

bool has_local_process(const config::ClusterConfig& config) {
  return has_local_node(config) || !list_local_spares(config).empty();
}

std::vector<link::PeerIdentity> list_local_nodes(const config::ClusterConfig& config) {
  std::vector<link::PeerIdentity> nodes;
  std::ranges::copy_if(config::list_nodes(), std::back_inserter(nodes),
                       [&](const link::PeerIdentity& node) { return is_local_node(config, node); });
  if (nodes.empty() && list_local_spares(config).empty()) {
    throw InputError(fmt::format("no node has both a secret key in {} and an address of this host",
                                 config.directory.string()));
  }
  return nodes;
}

config::ClusterConfig promote_local_spares(config::ClusterConfig config) {
  for (const std::uint32_t id : list_local_spares(config)) {
    for (const link::PeerIdentity& node : config::list_nodes()) {
      const config::SeatHolder* holder =
          config::find_unused_node(config, config.spares[id], node.role);
      if (holder != nullptr && !is_local_node(config, node))
        config::set_holder(config, node, *holder);
    }
  }
  return config;
}

NodeCommand make_node_command(const config::ClusterConfig& config, const link::PeerIdentity& node,
                              const std::filesystem::path& program,
                              const std::string& engine_command) {
  const std::string id = std::to_string(node.id);
  if (node.role == link::Role::kEngine) {
    // slotlog-market@ sets the variable.
    const std::string script =
        fmt::format(R"(exec $SLOTLOG_ENGINE_LAUNCHER {} "$@")", engine_command);
    return {"/bin/sh", {"-c", script, "sh", config.directory, "--replica", id}};
  }
  NodeCommand command{
      program,
      {std::string(node.role == kSpareRole ? "spare" : link::get_role_name(node.role)),
       config.directory, "--id", id}};
  // The directory of partition 0 is also that of the market.
  if (node.role == kSpareRole)
    command.arguments.push_back(fmt::format("--partition={}", config.settings.partition));
  return command;
}

}  // namespace slotlog::admin
