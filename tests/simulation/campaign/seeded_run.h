#pragma once

#include <cstdint>
#include <string>

#include "base/time.h"

namespace slotlog::simulation {

// What a run exercised, which shows that a passing campaign was not vacuous.
struct RunStatistics {
  std::uint64_t event_count = 0;
  std::uint64_t fault_count = 0;
  std::uint64_t entry_count = 0;
  std::uint64_t view_count = 0;
  std::uint64_t retraction_count = 0;
  std::uint64_t installation_count = 0;
  Duration simulated_time{};

  bool operator==(const RunStatistics&) const = default;
  RunStatistics& operator+=(const RunStatistics& other);
};

struct RunResult {
  // Empty if the run passed.
  std::string violation;
  RunStatistics statistics;
};

// Injects faults under load, then stops them and checks that the cluster converges. The seed
// determines every event.
RunResult run_seed(std::uint64_t seed, bool is_traced);

}  // namespace slotlog::simulation
