#pragma once

#include <optional>
#include <span>

#include "bench/latency_histogram.h"

namespace slotlog::bench {

// One firm's orders per second within the run's scheduled duration.
struct FirmRates {
  double offered_rate = 0;
  double committed_rate = 0;
  const LatencyHistogram* latency = nullptr;
};

// How the firms shared an overloaded cluster. Rates are orders per second.
struct FairnessSummary {
  double committed_rate = 0;
  // The rate at which a max-min fair division of `committed_rate` would limit each firm.
  double fair_rate = 0;
  // The firms that offered at most half of `fair_rate`.
  std::size_t quiet_firm_count = 0;
  LatencyHistogram quiet_latency;
  // The committed rate of each firm that offered at least 1.25 times `fair_rate`, ascending.
  std::vector<double> busy_rates;
};

// Returns nothing unless a firm is busy.
[[nodiscard]] std::optional<FairnessSummary> summarize_fairness(std::span<const FirmRates> firms);

}  // namespace slotlog::bench
