#pragma once

#include <atomic>
#include <future>
#include <memory>

#include "bench/echo_engines.h"
#include "bench/generator.h"

namespace slotlog::bench {

// Reads the answers to a run's orders through OutputReaders, on threads of its own. A firm's nth
// answer belongs to its nth arrival, which it takes from a copy of the workload. So the generators
// pass it nothing per order.
class AnswerMeter {
 public:
  // Returns once every firm's stream is open. `workload` must be at its start, and the cluster must
  // have no output yet. `engines` must outlive the meter. Throws std::runtime_error after
  // `options.timeout` without progress.
  AnswerMeter(const GeneratorOptions& options, const Workload& workload, EchoEngines& engines);
  ~AnswerMeter();

  // Precedes the first order.
  void set_start_time(MonotonicTime time) { start_time_.store(time); }
  // Follows the generators' results. Waits for the remaining answers, stops the engines, verifies
  // the answers, and replaces the commit latencies in `report` by theirs.
  void add_results(Report& report, std::span<const SessionHistory> histories);

 private:
  class Reader;

  GeneratorOptions options_;
  EchoEngines* engines_;
  std::atomic<MonotonicTime> start_time_{};
  std::atomic<bool> is_stopping_ = false;
  std::optional<WindowTable> windows_;
  std::vector<std::unique_ptr<Reader>> readers_;
  // Last, because its destructor joins the threads.
  std::vector<std::future<void>> threads_;
};

}  // namespace slotlog::bench
