#pragma once

#include <map>
#include <string>

#include "config/cluster_config.h"

namespace slotlog::config {

// By key of cluster.toml, the value without quotes.
using SettingTexts = std::map<std::string, std::string>;

// The settings that must be equal on all nodes. A new setting is one of them unless
// shared_settings.cpp lists it as local. They include the start of each replica's key, and of the
// generation.
[[nodiscard]] SettingTexts list_shared_settings(const ClusterConfig& config,
                                                std::span<const crypto::PublicKey> replica_keys);

}  // namespace slotlog::config
