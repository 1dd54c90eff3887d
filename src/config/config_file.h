#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "config/cluster_config.h"

namespace slotlog::config {

inline constexpr std::int64_t kConfigFormatVersion = 1;

// Reads and validates `directory`/cluster.toml, and applies the stored changes of the membership.
// Throws InputError naming the file, key and line.
[[nodiscard]] ClusterConfig load_cluster_config(const std::filesystem::path& directory);

// What a process would take from cluster.toml at its next start.
struct FileSummary {
  std::uint64_t generation = 0;
  std::vector<crypto::PublicKey> replica_keys;
};

// If cluster.toml has changed since `config` was loaded, or a later change of the membership is
// stored, takes the keys and addresses and returns true. It takes nothing from a file that is
// invalid, or is of another cluster or generation. `file_summary` is updated from each changed,
// valid file of the same cluster.
bool reload_identities(ClusterConfig& config, FileSummary& file_summary);

// Atomically and durably replaces cluster.toml in `config.directory`.
void save_cluster_config(const ClusterConfig& config);

// The text conversions behind the two functions above. Parsing leaves `directory` empty.
[[nodiscard]] ClusterConfig parse_cluster_config(std::string_view text);
[[nodiscard]] std::string format_cluster_config(const ClusterConfig& config);

// Accepts the values of the transport settings. Throws InputError.
[[nodiscard]] Transport parse_transport(std::string_view name);

// Applies "key=value", where the value is TOML except that a string needs no quotes. Throws
// InputError.
void apply_setting(Settings& settings, std::string_view assignment);

// Like save_cluster_config(), but replaces a symbolic link instead of its target, which the
// original of a copied directory may still use.
void save_recovered_config(const ClusterConfig& config);

}  // namespace slotlog::config
