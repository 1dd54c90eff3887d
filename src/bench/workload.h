#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/time.h"
#include "slotlog/routing_map.h"

namespace slotlog::bench {

inline constexpr Duration kMaxWorkloadDuration = std::chrono::hours(24);

struct Arrival {
  Duration offset{};  // The scheduled time, from the start of the run.
  std::uint32_t payload_size = 0;
};

// One firm's orders in scheduled order. A firm under back pressure stops reading its source, so a
// backlog takes no memory.
class ArrivalSource {
 public:
  virtual ~ArrivalSource() = default;
  // Returns nothing after the last order.
  virtual std::optional<Arrival> take_arrival() = 0;
  // A source of the same remaining arrivals.
  [[nodiscard]] virtual std::unique_ptr<ArrivalSource> clone_source() const = 0;
};

// One firm's orders for one partition.
struct FirmLoad {
  std::uint32_t firm = 0;
  double expected_order_count = 0;
  std::unique_ptr<ArrivalSource> source;
  std::uint32_t partition = 0;
};

struct Workload {
  std::vector<FirmLoad> firms;  // In ascending order of id, then of partition.
  Duration duration{};          // Above every arrival's offset.
  double peak_rate = 0;         // Orders per second.
  double mean_payload_size = 0;
};

// The defaults are the standard workload.
struct PoissonOptions {
  double rate = 1'500'000;
  Duration duration = std::chrono::seconds(10);
  std::uint32_t first_firm = 0;
  std::uint32_t firm_count = 600;
  std::optional<std::uint32_t> payload_size;  // By default, the standard mix of sizes.
  std::uint64_t seed = 1;
  // The last firm offers this many orders per second in addition, of `runaway_size` if that is set.
  double runaway_rate = 0;
  std::optional<std::uint32_t> runaway_size;
  // The routing keys are the decimal numbers below `symbol_count`, with Zipf shares. Key 0 is the
  // busiest.
  std::uint32_t symbol_count = 10'000;
  double symbol_exponent = 1;
  // Of the firms' Zipf shares.
  double firm_exponent = 1;
};

// Returns Poisson arrivals with Zipf shares. The first firm is the busiest.
[[nodiscard]] Workload make_poisson_workload(const PoissonOptions& options,
                                             const RoutingMap& routes = RoutingMap());

// Divides `firms` into at most `group_count` groups, none empty, of about equal order counts. A
// group has firms of one of `lane_count` lanes, or whole lanes if there are more lanes than groups.
// Each partition has lanes of its own.
[[nodiscard]] std::vector<std::vector<FirmLoad>> partition_firms(std::vector<FirmLoad> firms,
                                                                 std::size_t group_count,
                                                                 std::uint32_t lane_count = 1);

}  // namespace slotlog::bench
