#pragma once

#include <map>
#include <string_view>

#include "link/identity.h"

namespace slotlog::replica {

// Named counts, such as {"torn": 3, "stale": 0}, for each source with a non-zero one.
using SourceCounts = std::map<link::PeerIdentity, std::map<std::string_view, std::uint64_t>>;

}  // namespace slotlog::replica
