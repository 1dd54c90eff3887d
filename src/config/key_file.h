#pragma once

#include <filesystem>

#include "config/cluster_config.h"
#include "crypto/signature.h"
#include "protocol/authenticator.h"

namespace slotlog::config {

// Creates `path` with mode 0600. Throws std::system_error if it exists. Does not sync.
void write_key_file(const std::filesystem::path& path, const crypto::SecretKey& key);

// Throws InputError for a missing or malformed file.
[[nodiscard]] crypto::SecretKey read_key_file(const std::filesystem::path& path);
// Nothing for a malformed file. Throws InputError if it cannot be opened.
[[nodiscard]] std::optional<crypto::SecretKey> try_read_key_file(const std::filesystem::path& path);

// The key of a spare's replica, which its engine shares, or of its memory node.
[[nodiscard]] crypto::SecretKey derive_node_key(const crypto::SecretKey& spare_key,
                                                link::Role role);

// The error of a node whose key a change of the membership has retired.
[[nodiscard]] std::string describe_retirement(const link::PeerIdentity& node);

// Reads the key of `identity` from the cluster directory. Throws InputError for an unknown identity
// or a key that differs from the one in cluster.toml.
[[nodiscard]] crypto::SecretKey load_secret_key(const ClusterConfig& config,
                                                const link::PeerIdentity& identity);

// `own_key` with the public keys of the replicas and the firms.
[[nodiscard]] protocol::Ed25519Keyring make_keyring(const ClusterConfig& config,
                                                    const crypto::SecretKey& own_key);

}  // namespace slotlog::config
