#pragma once

#include "base/file_io.h"
#include "config/cluster_config.h"

namespace slotlog::admin {

// Gives one identity a new key in a cluster directory. A generated key waits in NAME.key.new until
// the cluster has accepted it, so an interrupted command can be run again and no key is lost.
class KeyChange {
 public:
  // Generates a key unless the owner has supplied `public_key`. `identity` exists, or is the next
  // of its role. A node's key is checked only with its complete change, by save_files(). Throws
  // InputError if the key is in use, another change is in progress, or the operator's key file that
  // the generated key will replace is unreadable.
  KeyChange(const std::filesystem::path& directory, const link::PeerIdentity& identity,
            const std::optional<crypto::PublicKey>& public_key);

  // The new configuration, which has the new key.
  [[nodiscard]] config::ClusterConfig& get_config() { return config_; }
  [[nodiscard]] const crypto::PublicKey& get_public_key() const {
    return config_.get_public_keys(identity_.role).at(identity_.id);
  }
  [[nodiscard]] const std::optional<crypto::SecretKey>& get_generated_key() const {
    return generated_key_;
  }

  // Deletes the generated key, and generates another.
  void regenerate_key();

  // Replaces cluster.toml, and the key file if the key was generated. Unless `is_complete`, a
  // partition of the market lacks the key, so the marker file of a rotation stays, and the next
  // such command repeats this one. That of an addition always stays, until finish_addition().
  void save_files(bool is_complete = true) const;
  // Call it once the new id has been reported. The process then ignores SIGINT, SIGTERM and SIGHUP.
  void finish_addition() const;
  // Creates the marker file of a rotation.
  void mark_incomplete_rotation() const;

 private:
  [[nodiscard]] std::filesystem::path get_pending_path() const;
  const crypto::SecretKey& prepare_pending_key();

  File directory_lock_;
  config::ClusterConfig config_;
  link::PeerIdentity identity_;
  bool is_addition_;
  // Whether save_files() keeps the replaced key file of an operator or the gateway as a former key.
  bool keeps_former_key_ = false;
  std::optional<crypto::SecretKey> generated_key_;
};

// Excludes other changes of the keys in a cluster directory. Throws InputError during one.
[[nodiscard]] File lock_key_directory(const std::filesystem::path& directory);

// Whether a command ended while it saved the files that add `identity`.
[[nodiscard]] bool is_addition_interrupted(const config::ClusterConfig& config,
                                           const link::PeerIdentity& identity);
// Whether a rotation has saved its files, but missed a partition.
[[nodiscard]] bool is_rotation_incomplete(const config::ClusterConfig& config,
                                          const link::PeerIdentity& identity);
// Makes that true, durably, for the key in `config`.
void mark_incomplete_rotation(const config::ClusterConfig& config,
                              const link::PeerIdentity& identity);
// The key of that rotation. A recovery or a failover may have reset the one in cluster.toml.
[[nodiscard]] crypto::PublicKey read_incomplete_rotation(const config::ClusterConfig& config,
                                                         const link::PeerIdentity& identity);
[[nodiscard]] bool has_pending_key(const config::ClusterConfig& config,
                                   const link::PeerIdentity& identity);
// The file, pending or not, that has the secret of the identity's key in `config`, if one does.
std::optional<std::filesystem::path> find_key_file(const config::ClusterConfig& config,
                                                   const link::PeerIdentity& identity);

// Makes the pending file the key file of `identity` if it has the key in `config`. `is_addition`
// marks the addition as interrupted, so that its repetition takes the same id.
void adopt_pending_key(const config::ClusterConfig& config, const link::PeerIdentity& identity,
                       bool is_addition);

// Deletes the pending file of `identity` unless it has the key in `config`.
void remove_unused_pending_key(const config::ClusterConfig& config,
                               const link::PeerIdentity& identity);

// Creates the key file `path` durably. Throws InputError if it exists.
crypto::SecretKey generate_key_file(const std::filesystem::path& path);

// A public key whose secret key nobody has.
[[nodiscard]] crypto::PublicKey generate_unusable_key();

// The latest secret keys that rotations of the operator `identity` have replaced. A recovery that
// makes those rotations void makes one of them valid again. For the gateway, all
// replaced keys, to which older password hashes are encrypted.
[[nodiscard]] std::vector<crypto::SecretKey> read_former_keys(const config::ClusterConfig& config,
                                                              const link::PeerIdentity& identity);

}  // namespace slotlog::admin
