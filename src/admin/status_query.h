#pragma once

#include "admin/cluster_status.h"
#include "base/time.h"
#include "config/cluster_config.h"

namespace slotlog::admin {

// Asks every node at once, with the operator's key, and returns the document that
// `slotlog status --json` prints. A node that does not answer within `timeout` is unreachable. If
// `config` lacks a change of the membership, it fetches that and asks again. While the cluster may
// be changing its view, it also asks again: for `view_change_timeout`, and as long as it waits for
// any node.
[[nodiscard]] Json query_cluster_status(config::ClusterConfig config, Duration timeout,
                                        std::uint32_t operator_id = 0,
                                        Duration view_change_timeout = {});

// The nodes' whole answers, from which query_cluster_status() is made.
struct NodeStatuses {
  Json memnodes;
  Json replicas;
};

[[nodiscard]] NodeStatuses query_node_statuses(config::ClusterConfig config, Duration timeout,
                                               std::uint32_t operator_id);

}  // namespace slotlog::admin
