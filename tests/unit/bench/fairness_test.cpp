#include "bench/fairness.h"

#include <gtest/gtest.h>

#include "bench/workload.h"

namespace slotlog::bench {
namespace {

using namespace std::chrono_literals;

LatencyHistogram make_histogram(Duration latency) {
  LatencyHistogram histogram;
  histogram.record_latency(latency);
  return histogram;
}

TEST(FairnessTest, FirmsAreClassifiedByTheMaxMinShareOfTheCommittedRate) {
  const LatencyHistogram quiet = make_histogram(10us);
  const LatencyHistogram other = make_histogram(1s);
  const std::vector<FirmRates> firms{
      {1000, 150, &other}, {10, 10, &quiet}, {90, 90, &other}, {400, 50, &other}};
  const FairnessSummary summary = summarize_fairness(firms).value_or(FairnessSummary{});
  EXPECT_EQ(summary.committed_rate, 300);
  EXPECT_EQ(summary.fair_rate, 100);
  EXPECT_EQ(summary.quiet_firm_count, 1U);
  EXPECT_EQ(summary.quiet_latency.get_maximum(), 10us);
  EXPECT_EQ(summary.busy_rates, (std::vector<double>{50, 150}));
}

TEST(FairnessTest, RunWithoutABacklogHasNoSummary) {
  const LatencyHistogram latency = make_histogram(10us);
  const std::vector<FirmRates> firms{{1000, 990, &latency}, {10, 10, &latency}};
  EXPECT_FALSE(summarize_fairness(firms));
}

TEST(FairnessTest, LastFirmOffersTheRunawayRateAndSize) {
  const Workload workload = make_poisson_workload({.rate = 300,
                                                   .duration = 1s,
                                                   .firm_count = 2,
                                                   .payload_size = 64,
                                                   .runaway_rate = 5000,
                                                   .runaway_size = 4096});
  EXPECT_DOUBLE_EQ(workload.firms[0].expected_order_count, 200);
  EXPECT_DOUBLE_EQ(workload.firms[1].expected_order_count, 5100);
  EXPECT_EQ(workload.firms[0].source->take_arrival().value_or(Arrival{}).payload_size, 64U);
  EXPECT_EQ(workload.firms[1].source->take_arrival().value_or(Arrival{}).payload_size, 4096U);
}

}  // namespace
}  // namespace slotlog::bench
