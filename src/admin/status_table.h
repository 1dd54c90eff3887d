#pragma once

#include <string>

#include "admin/cluster_status.h"

namespace slotlog::admin {

// Renders the result of query_cluster_status for a terminal, one row per node.
[[nodiscard]] std::string format_status_table(const Json& status);

// Aligns the columns. The first row must be the longest.
[[nodiscard]] std::string format_rows(const std::vector<std::vector<std::string>>& rows);

}  // namespace slotlog::admin
