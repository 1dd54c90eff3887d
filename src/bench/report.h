#pragma once

#include <map>
#include <optional>
#include <string>

#include "bench/commit_timeline.h"
#include "bench/fairness.h"
#include "bench/latency_histogram.h"
#include "bench/verification.h"

namespace slotlog::bench {

struct OrderCounts {
  std::uint64_t committed = 0;
  std::uint64_t refused = 0;  // Never sent.
  std::uint64_t unknown = 0;  // Sent and unresolved.

  [[nodiscard]] std::uint64_t get_submitted() const { return committed + refused + unknown; }
};

struct AnswerSummary {
  std::uint64_t answer_count = 0;
  // Empty if every committed order got its answer.
  std::string mismatch;
};

// The time from the orders' scheduled times until they reach a point on the way to their answers.
struct StageLatency {
  std::string name;
  LatencyHistogram latency;
};

struct GatewaySummary {
  // From the first connection to the last Login Accepted.
  Duration login_time{};
  // From an answer's arrival in its firm's socket until a generator thread has read it.
  LatencyHistogram read_lag;
};

struct PartitionReport {
  std::uint64_t submitted_count = 0;
  std::uint64_t committed_count = 0;
  LatencyHistogram latency;
};

struct Report {
  OrderCounts counts;
  // Set if the latencies, also those of `windows` and `firms`, run to the orders' answers.
  std::optional<AnswerSummary> answers;
  // Set if the orders passed a gateway.
  std::optional<GatewaySummary> gateway;
  // Set if firms had a backlog at the end of the workload's duration.
  std::optional<FairnessSummary> fairness;
  // Those between the submission and the answer, in order.
  std::vector<StageLatency> stages;
  // The workload's duration, or the time of the last commit or answer if that is later.
  Duration elapsed{};
  LatencyHistogram latency;
  // From an order's scheduled time to its submission, and the two parts of that time.
  LatencyHistogram submit_delay;
  LatencyHistogram back_pressure;
  LatencyHistogram generator_lag;
  Duration max_commit_gap{};
  WallTime start_time;
  std::vector<LatencySummary> windows;
  CommitTimeline timeline;
  std::map<std::uint32_t, LatencyHistogram> firms;
  // Three for each partition.
  std::vector<ReplicaVerdict> replicas;
  // Indexed by partition. The formatted report omits a single one.
  std::vector<PartitionReport> partitions;
  std::size_t thread_count = 0;

  // Adds the latencies of one firm in one partition to `latency`, `firms` and `partitions`.
  void add_latencies(std::uint32_t firm, std::uint32_t partition,
                     const LatencyHistogram& histogram);
  // Whether the log, and any answers, match the acknowledged orders.
  [[nodiscard]] bool is_verified() const;
  // Whether every order committed and was verified.
  [[nodiscard]] bool is_success() const;
};

[[nodiscard]] std::string format_json(const Report& report);
[[nodiscard]] std::string format_table(const Report& report);

}  // namespace slotlog::bench
