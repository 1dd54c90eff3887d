#include "bench/fairness.h"

#include <algorithm>
#include <cmath>

namespace slotlog::bench {
namespace {

constexpr double kMaxQuietFactor = 0.5;
constexpr double kMinBusyFactor = 1.25;

// Infinite if `total_rate` covers every offer.
double compute_fair_rate(std::span<const FirmRates> firms, double total_rate) {
  std::vector<double> offered_rates;
  for (const FirmRates& firm : firms) offered_rates.push_back(firm.offered_rate);
  std::ranges::sort(offered_rates);
  for (std::size_t count = offered_rates.size(); const double offered_rate : offered_rates) {
    const double equal_rate = total_rate / static_cast<double>(count--);
    if (offered_rate > equal_rate) return equal_rate;
    total_rate -= offered_rate;
  }
  return INFINITY;
}

}  // namespace

std::optional<FairnessSummary> summarize_fairness(std::span<const FirmRates> firms) {
  FairnessSummary summary;
  for (const FirmRates& firm : firms) summary.committed_rate += firm.committed_rate;
  summary.fair_rate = compute_fair_rate(firms, summary.committed_rate);
  for (const FirmRates& firm : firms) {
    if (firm.offered_rate <= kMaxQuietFactor * summary.fair_rate) {
      ++summary.quiet_firm_count;
      summary.quiet_latency.add_histogram(*firm.latency);
    } else if (firm.offered_rate >= kMinBusyFactor * summary.fair_rate) {
      summary.busy_rates.push_back(firm.committed_rate);
    }
  }
  if (summary.busy_rates.empty()) return std::nullopt;
  std::ranges::sort(summary.busy_rates);
  return summary;
}

}  // namespace slotlog::bench
