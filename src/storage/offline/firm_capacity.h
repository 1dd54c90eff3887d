#pragma once

#include <algorithm>

#include "protocol/session_table.h"
#include "storage/format/options.h"

namespace slotlog::storage {

// Returns `function(replicas)`. The log may have more firms than cluster.toml, so it doubles their
// `firm_count` and repeats the call after a FirmCapacityError.
template <class Function>
auto call_with_firm_capacity(protocol::PerReplica<Options> replicas, const Function& function) {
  while (true) {
    try {
      return function(replicas);
    } catch (const protocol::FirmCapacityError&) {
      for (Options& options : replicas.values) {
        if (options.firm_count == protocol::kMaxFirmCount) throw;
        options.firm_count = std::min(2 * options.firm_count, protocol::kMaxFirmCount);
      }
    }
  }
}

}  // namespace slotlog::storage
