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

// The default key of a public stream: subscriber-0, unless the directory of `config` lacks that key
// file and has a reader's. It is then the reader with the lowest id.
[[nodiscard]] link::PeerIdentity select_public_stream_key(const config::ClusterConfig& config);

}  // namespace slotlog::client
