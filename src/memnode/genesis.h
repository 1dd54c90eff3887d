#pragma once

#include <filesystem>

#include "protocol/ids.h"

namespace slotlog::memnode {

// Durably writes a shutdown record with empty registers into `data_directory`, which is created if
// it is missing. The node then ignores any state of another cluster generation. Only `slotlog init`
// and `slotlog recover` may call it, once per generation. Throws std::system_error.
void write_genesis_record(const std::filesystem::path& data_directory,
                          const protocol::ClusterId& cluster, protocol::MemnodeId id);

}  // namespace slotlog::memnode
