#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "bench/commit_gap.h"
#include "bench/latency_windows.h"
#include "bench/report.h"

namespace slotlog::bench {
namespace {

using namespace std::chrono_literals;

TEST(DeferredRecorderTest, RecordsEachLatencyOnceInItsOwnHistogram) {
  std::array<LatencyHistogram, 2> histograms;
  DeferredRecorder recorder;
  for (int number = 0; number < 21; ++number) {
    recorder.record_latency(histograms[number % 2], Duration(number));
  }
  recorder.flush_latencies();
  EXPECT_EQ(histograms[0].get_count(), 11U);
  EXPECT_EQ(histograms[0].get_maximum(), Duration(20));
  EXPECT_EQ(histograms[1].get_count(), 10U);
  EXPECT_EQ(histograms[1].get_maximum(), Duration(19));
}

TEST(LatencyHistogram, QuantilesAreWithinOnePercentAtEveryScale) {
  for (Duration unit = 1ns; unit < 10s; unit *= 7) {
    LatencyHistogram even;
    LatencyHistogram odd;
    for (int rank = 1; rank <= 1000; ++rank) (rank % 2 ? odd : even).record_latency(rank * unit);
    even.add_histogram(odd);
    for (const int rank : {1, 500, 990, 999}) {
      const auto expected = static_cast<double>(rank * unit.count());
      EXPECT_NEAR(static_cast<double>(even.compute_quantile(rank / 1000.0).count()), expected,
                  0.008 * expected);
    }
    EXPECT_EQ(even.get_maximum(), 1000 * unit);
  }
  EXPECT_EQ(LatencyHistogram().compute_quantile(0.5), 0ns);
}

TEST(WindowTable, MergesThreadsByScheduledTime) {
  WindowTable table(3, 2);
  WindowRecorder first(table);
  WindowRecorder second(table);
  first.record_latency(25ms, 60ns);
  first.record_latency(9ms, 10ns);
  first.flush_windows_before(40ms);
  second.record_latency(0ms, 30ns);
  second.flush_windows_before(15ms);

  const auto windows = table.take_summaries();
  ASSERT_EQ(windows.size(), 3);
  EXPECT_EQ(windows[0].committed_count, 2);
  EXPECT_EQ(windows[0].p99, 30ns);
  EXPECT_EQ(windows[1].committed_count, 0);
  EXPECT_EQ(windows[2].p50, 60ns);
}

TEST(CommitGapTracker, ExcludesIdleTimeAndCommitsOfOtherThreads) {
  CommitGapTracker tracker(2);
  tracker.record_wait(0, 1000ms, 1002ms);
  EXPECT_EQ(tracker.get_max_gap(), 2ms);
  tracker.record_commit(1, 1003ms);
  tracker.record_wait(0, 1000ms, 1010ms);
  EXPECT_EQ(tracker.get_max_gap(), 7ms);
}

TEST(CommitTimeline, MergesThreadsAndIgnoresLaterCommits) {
  CommitTimeline first(60us);
  CommitTimeline second(60us);
  first.record_commit(21us, 9us);
  second.record_commit(39us, 5us);
  second.record_commit(60us, 1us);
  Report report{.elapsed = 1s};
  report.timeline.add_timeline(first);
  report.timeline.add_timeline(second);
  const auto json = nlohmann::json::parse(format_json(report))["timeline"];
  EXPECT_EQ(json["committed"], nlohmann::json({0, 2, 0}));
  EXPECT_EQ(json["max_latency_us"], nlohmann::json({0, 9, 0}));
}

TEST(Report, FailsUnlessEveryOrderCommittedAndWasVerified) {
  Report report{.counts = {.committed = 10}, .elapsed = 2s, .replicas = {{}, {}, {}}};
  EXPECT_FALSE(report.is_success());
  report.replicas[0].verdict = Verdict::kVerified;
  EXPECT_TRUE(report.is_success());
  for (const Verdict verdict : {Verdict::kIncomplete, Verdict::kMismatch}) {
    report.replicas[1].verdict = verdict;
    EXPECT_FALSE(report.is_success());
  }
  report.replicas[1].verdict = Verdict::kVerified;
  report.counts.unknown = 1;
  EXPECT_FALSE(report.is_success());

  const auto json = nlohmann::json::parse(format_json(report));
  EXPECT_EQ(json["submitted"], 11);
  EXPECT_EQ(json["throughput"], 5.0);
  EXPECT_EQ(json["verified"], true);
}

}  // namespace
}  // namespace slotlog::bench
