#pragma once

#include "admin/cluster_status.h"

// The document that `slotlog status --json` prints for a market of several partitions.
namespace slotlog::admin {

// The lower bound of the market's partition count that two replicas report in a partition's
// document; 0 if they do not answer.
[[nodiscard]] std::uint32_t count_logged_partitions(const Json& partition);

// `partitions` has the document of each, in order. A partition takes part in a comparison only with
// a value that two of its replicas report. One that only the logs know is added as unavailable.
[[nodiscard]] Json make_market_status(Json partitions);

// One row per partition, and the market's problems.
[[nodiscard]] std::string format_market_table(const Json& status);

}  // namespace slotlog::admin
