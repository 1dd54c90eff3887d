#pragma once

#include <filesystem>
#include <queue>
#include <vector>

#include "bench/latency_histogram.h"
#include "bench/workload.h"
#include "order_flow.h"
#include "slotlog/client.h"
#include "slotlog/output_reader.h"

namespace slotlog::driver {

struct DriverOptions {
  std::filesystem::path cluster_directory;
  std::uint64_t seed = 1;
  std::vector<ouch::Stock> stocks;
  // The run fails if it makes no progress for this long.
  Duration timeout = std::chrono::seconds(30);
};

struct DriverResults {
  FlowCounts counts;
  std::uint64_t committed_count = 0;
  std::uint64_t output_count = 0;
  std::array<std::uint64_t, 3> false_message_counts{};
  // From an order's scheduled time to its commit, and to its Accepted message.
  bench::LatencyHistogram commit_latency;
  bench::LatencyHistogram accept_latency;
  // From an order's timestamp in the log to its Accepted message.
  bench::LatencyHistogram engine_lag;

  DriverResults& operator+=(const DriverResults& other);
};

// Sends some firms' orders at their scheduled times and reads their output. The methods throw
// std::runtime_error at the timeout, or if a session or a stream ends.
class DriverThread {
 public:
  // Returns once the sessions and the streams are open.
  DriverThread(DriverOptions options, std::vector<bench::FirmLoad> loads);

  // Sends every order, closes the sessions, and waits until all orders are settled.
  DriverResults run_load(MonotonicTime start_time);

 private:
  struct Firm {
    bench::FirmLoad load;
    OutputStreamHandle stream{};
    std::optional<OrderFlow> flow;
    Duration scheduled_offset{};
  };
  // When to submit, and the firm's position in `firms_`, which is also its SessionHandle.
  using Submission = std::pair<Duration, std::uint32_t>;

  void open_stream_at_end(Firm& firm);
  void schedule_order(std::uint32_t position);
  void submit_due_orders(Duration now);
  void poll_cluster(bool may_sleep);
  void handle_output(std::span<const OutputMessage> messages, Duration now);
  template <class Condition>
  void wait_until(const Condition& condition, std::string_view description);
  void check_progress(std::string_view description);

  DriverOptions options_;
  Client client_;
  OutputReader reader_;
  std::vector<Firm> firms_;
  // Indexed by firm id.
  std::vector<std::uint32_t> positions_;
  std::priority_queue<Submission, std::vector<Submission>, std::greater<>> submissions_;
  MonotonicTime start_time_{};
  MonotonicTime progress_time_ = MonotonicTime::clock::now();
  DriverResults results_;
};

}  // namespace slotlog::driver
