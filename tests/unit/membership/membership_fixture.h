#pragma once

#include <gtest/gtest.h>

#include "admin/cluster_creation.h"
#include "config/config_file.h"
#include "config/key_file.h"
#include "config/membership.h"

namespace slotlog::membership {

// A cluster directory with two spares, whose changes the test signs.
class MembershipFixture : public testing::Test {
 protected:
  [[nodiscard]] crypto::SecretKey load_replica_key(std::uint32_t id) const {
    return config::load_secret_key(config_, {link::Role::kReplica, id});
  }
  [[nodiscard]] protocol::CertifiedChange sign_change(const protocol::MembershipChange& change,
                                                      std::uint8_t first = 0,
                                                      std::uint8_t second = 2) const {
    const ByteVector statement = make_change_statement(config_.get_cluster_id(), change);
    return {change,
            {protocol::ReplicaId{first}, protocol::ReplicaId{second}},
            {first_keys_.at(first).sign_message(statement),
             first_keys_.at(second).sign_message(statement)}};
  }
  [[nodiscard]] protocol::MembershipChange make_promotion(const link::PeerIdentity& node,
                                                          std::size_t spare = 0) const {
    return config::make_replacement(config_, node,
                                    config_.spares.at(spare).get_node(node.role).value());
  }

  admin::TemporaryCluster cluster_{
      {.firm_count = 1, .spares = {{.runs_memnode = true}, {.runs_memnode = true}}}};
  config::ClusterConfig config_ = config::load_cluster_config(cluster_.get_config().directory);
  const std::array<crypto::SecretKey, 3> first_keys_{load_replica_key(0), load_replica_key(1),
                                                     load_replica_key(2)};
};

inline constexpr link::PeerIdentity kLostReplica{link::Role::kReplica, 1};
inline constexpr link::PeerIdentity kLostMemnode{link::Role::kMemnode, 1};

}  // namespace slotlog::membership
