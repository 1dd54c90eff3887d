#pragma once

#include <deque>
#include <optional>

#include "bench/arrival_queue.h"
#include "bench/latency_histogram.h"
#include "link/os/epoll.h"
#include "soupbintcp_client.h"

namespace slotlog::bench {

// One thread's firms on one gateway, behind which echo_engine answers. An order's latency runs from
// its scheduled time to its answer. A missing, repeated or reordered answer throws.
class GatewayLoad {
 public:
  GatewayLoad(std::filesystem::path cluster_directory, std::uint16_t port,
              std::vector<std::uint32_t> firm_ids);

  void log_in_firms();
  // Takes this thread's firms' arrivals from `workload`, and returns after the last answer.
  void run_load(Workload& workload, MonotonicTime start_time);
  // Of the latest run.
  [[nodiscard]] const LatencyHistogram& get_latency() const { return latency_; }

 private:
  struct Firm {
    Firm(const std::filesystem::path& cluster_directory, std::uint32_t id, std::uint16_t port)
        : client(cluster_directory, id, port) {}

    SoupBinTcpClient client;
    ArrivalSource* source = nullptr;
    std::optional<Arrival> next_arrival;
    std::uint64_t sent_count = 0;
    std::uint64_t answered_count = 0;
  };

  void queue_next_arrival(std::size_t index);
  void queue_due_orders();
  void exchange_packets();
  void record_answer(Firm& firm, ByteSpan answer);

  std::filesystem::path cluster_directory_;
  std::uint16_t port_;
  std::vector<std::uint32_t> firm_ids_;
  std::deque<Firm> firms_;
  link::Epoll epoll_;
  ArrivalQueue arrivals_;
  // The firms with output. Those under back pressure are out of `arrivals_`.
  std::vector<std::size_t> sending_indexes_;
  std::uint64_t outstanding_count_ = 0;
  MonotonicTime start_time_;
  MonotonicTime input_time_;
  LatencyHistogram latency_;
};

}  // namespace slotlog::bench
