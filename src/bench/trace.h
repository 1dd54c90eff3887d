#pragma once

#include <filesystem>

#include "bench/workload.h"

namespace slotlog::bench {

// Reads a CSV file with the columns offset_ns, firm_id and payload_size. Rows need not be sorted.
// Unless `routes` has only partition 0, it needs the column symbol_id, the routing key.
// Rows at or after `duration` are left out. Throws InputError naming the line and the value.
[[nodiscard]] Workload load_trace(const std::filesystem::path& path,
                                  Duration duration = kMaxWorkloadDuration,
                                  const RoutingMap& routes = RoutingMap());

}  // namespace slotlog::bench
