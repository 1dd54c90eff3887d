#pragma once

#include <span>
#include <string>
#include <vector>

#include "admin/cluster_status.h"

// A cluster is healthy if any one node may fail without a refusal. health.cpp lists the conditions.
namespace slotlog::admin {

// Whether this element of a status's "engines" delivers new output. One that is fetching stored
// output does, although its state is "lagging".
[[nodiscard]] bool is_engine_serving(const Json& engine);

[[nodiscard]] std::vector<std::string> list_health_conditions();

// One {"condition", "message"} for each violation. `status` has the nodes' whole answers. A message
// is printable ASCII.
[[nodiscard]] Json list_health_problems(const Json& status);

// The messages of a complete status, other than those of `ignored_conditions`; empty if it has
// none.
[[nodiscard]] std::string find_health_problem(const Json& status,
                                              std::span<const std::string> ignored_conditions = {});

// Both read the "problems" of `status`. Whether any one node may stop without a refusal, and
// whether each host has the retained log and output.
[[nodiscard]] bool tolerates_fault(const Json& status);
[[nodiscard]] bool has_three_copies(const Json& status);

// Whether two of `replicas` report that two engines have logged a build.
[[nodiscard]] bool has_logged_engines(const Json& replicas);

}  // namespace slotlog::admin
