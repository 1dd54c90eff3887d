#pragma once

#include "admin/cluster_status.h"

// The document that `slotlog status --json` prints for a market of several partitions.
namespace slotlog::admin {

// `partitions` has the document of each, in order. A partition takes part in a comparison only with
// a value that two of its replicas report.
[[nodiscard]] Json make_market_status(Json partitions);

// One row per partition, and the market's problems.
[[nodiscard]] std::string format_market_table(const Json& status);

}  // namespace slotlog::admin
