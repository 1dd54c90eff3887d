#pragma once

#include "config/layout.h"

namespace slotlog::config {

// Where a replica answers `status` while it reads its files at a start. Its own socket appears only
// afterwards, which tells `up` that it has started. Both paths have the same length.
[[nodiscard]] inline std::filesystem::path get_start_socket_path(const ClusterConfig& config,
                                                                 const link::PeerIdentity& node) {
  return get_socket_path(config, node).replace_extension(".init");
}

}  // namespace slotlog::config
