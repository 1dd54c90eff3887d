#pragma once

#include <string>

#include "config/cluster_config.h"
#include "protocol/output_id.h"
#include "slotlog/output_reader.h"

namespace slotlog::client {

// What a stream reads, and with which key.
struct OutputSource {
  protocol::OutputId output_id = 0;
  protocol::KeyOwner reader;
  // For example "firm 3" or "stream itch".
  std::string description;
  // Empty unless it is a public stream.
  std::string stream_name;
};

// Throws InputError for an invalid name or number, and for a key that may not read that output.
[[nodiscard]] OutputSource select_output_source(const OutputStreamOptions& options);

// The default key of a public stream: that of the lowest reader whose current key the directory of
// `config` has. Without one it is subscriber-0, which also reads every firm's orders.
[[nodiscard]] link::PeerIdentity select_public_stream_key(const config::ClusterConfig& config);

}  // namespace slotlog::client
