#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <future>

#include "admin/local_cluster.h"
#include "base/time.h"
#include "config/cluster_config.h"
#include "slotlog/engine.h"

namespace slotlog::bench {

// Three engines for each partition of a local market, each on a thread of this process. They answer
// each order with its payload, to its firm, and send nothing else. An engine that fails logs its
// error and requests the process's shutdown.
class EchoEngines {
 public:
  // `config` is that of partition 0, and `run_on_host` that of the nodes. An answer is cut to
  // `max_answer_size`.
  explicit EchoEngines(const config::ClusterConfig& config,
                       const admin::HostRunner& run_on_host = {},
                       std::size_t max_answer_size = kMaxOutputSize);
  ~EchoEngines() { stop_engines(); }

  // Returns early on a shutdown request. Throws std::runtime_error after `timeout`.
  void wait_until_running(Duration timeout) const;
  void stop_engines();

  // Whether the engines record when they apply the order at `index`.
  [[nodiscard]] static constexpr bool is_sampled(std::uint64_t index) {
    return index % kSampleInterval == 0;
  }
  // When the second engine applied a sampled order. Follows stop_engines().
  [[nodiscard]] std::optional<MonotonicTime> find_apply_time(std::uint64_t index,
                                                             std::uint32_t partition = 0) const;

 private:
  class Machine;
  // By index / kSampleInterval. MonotonicTime::max() for an entry that is not an order.
  using ApplyTimes = std::deque<MonotonicTime>;

  // A prime, so that the samples do not align with batches.
  static constexpr std::uint64_t kSampleInterval = 61;

  void run_engine(std::size_t partition, std::uint32_t replica, std::size_t max_answer_size);

  std::vector<config::ClusterConfig> configs_;
  std::atomic<bool> is_stopping_ = false;
  std::vector<std::array<ApplyTimes, protocol::kReplicaCount>> apply_times_;
  std::vector<std::future<void>> threads_;
};

}  // namespace slotlog::bench
