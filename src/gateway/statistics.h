#pragma once

#include <ctime>
#include <map>
#include <mutex>
#include <vector>

#include "base/latency_histogram.h"
#include "base/units.h"
#include "gateway/disconnection.h"
#include "gateway/options.h"
#include "protocol/ids.h"

namespace slotlog::gateway {

using Counter = std::atomic<std::uint64_t>;

struct FirmCounters {
  // Written only by the firm's order stage, and only by its output stage.
  alignas(kCacheLineSize) Counter order_count = 0;
  alignas(kCacheLineSize) Counter message_count = 0;
  alignas(kCacheLineSize) Counter login_count = 0;
  // Those that are logged in.
  Counter user_count = 0;
};

// What the gateway's threads count for an operator. Thread-safe.
class Statistics {
 public:
  explicit Statistics(const GatewayOptions& options)
      : answer_latencies(options.worker_count), connection_limit_(options.max_connection_count) {}

  // Without `firm`, those of the users of public streams. They are valid as long as this object.
  [[nodiscard]] FirmCounters& get_firm_counters(std::optional<std::uint32_t> firm);
  void count_disconnection(Cause cause, bool is_logged_in);

  [[nodiscard]] std::uint64_t sum_counters(Counter FirmCounters::*counter) const;
  [[nodiscard]] std::string format_metrics() const;

  // The connections whose socket the drainer does not have yet.
  Counter connection_count = 0;
  std::atomic<bool> is_cluster_reachable = false;
  // The output stages that get no output from two engines.
  std::atomic<int> stalled_stage_count = 0;
  // 0 without TLS.
  std::atomic<std::time_t> certificate_expiry_time = 0;
  std::array<Counter, protocol::kReplicaCount> false_message_counts{};
  // One per worker.
  std::vector<LatencyHistogram> answer_latencies;

 private:
  using CauseCounters = std::array<Counter, kCauseNames.size()>;

  std::uint32_t connection_limit_;
  CauseCounters rejection_counts_{};
  CauseCounters disconnection_counts_{};
  mutable std::mutex mutex_;
  std::map<std::optional<std::uint32_t>, FirmCounters> counters_by_firm_;
};

}  // namespace slotlog::gateway
