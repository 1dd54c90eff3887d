#pragma once

#include "admin/operator_client.h"

// All gateways of a cluster share one key. It authenticates their queries for users, and decrypts
// the logged password hashes.
namespace slotlog::gateway {

inline constexpr link::PeerIdentity kGatewayIdentity{link::Role::kGateway, 0};

// Returns the cluster's gateway key. A cluster of an earlier release first gets one, whose secret
// key is in the directory of `client`.
crypto::PublicKey provide_gateway_key(admin::OperatorClient& client);

// Tries the gateway key in the directory of `config`, and then its former keys. Throws InputError
// if none of them decrypts `sealed_hash`.
[[nodiscard]] std::string decrypt_password_hash(const config::ClusterConfig& config,
                                                const crypto::SealedPasswordHash& sealed_hash);

}  // namespace slotlog::gateway
