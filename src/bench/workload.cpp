#include "bench/workload.h"

#include <algorithm>
#include <boost/random/exponential_distribution.hpp>
#include <boost/random/seed_seq.hpp>
#include <boost/random/taus88.hpp>
#include <boost/random/uniform_int_distribution.hpp>
#include <cmath>
#include <iterator>
#include <map>

#include "protocol/ids.h"

namespace slotlog::bench {
namespace {

using Nanoseconds = std::chrono::duration<double, std::nano>;

constexpr std::uint32_t kStandardMeanSize = 117;

class PoissonSource final : public ArrivalSource {
 public:
  PoissonSource(const PoissonOptions& options, std::uint32_t firm, std::uint32_t partition,
                double order_count, std::optional<std::uint32_t> size)
      : end_(options.duration), mean_interval_(end_ / order_count), size_(size) {
    boost::random::seed_seq seeds{static_cast<std::uint32_t>(options.seed),
                                  static_cast<std::uint32_t>(options.seed >> 32),
                                  partition * protocol::kMaxFirmCount + firm};
    random_.seed(seeds);
  }

  std::optional<Arrival> take_arrival() override {
    offset_ += mean_interval_ * boost::random::exponential_distribution<>()(random_);
    if (offset_ >= end_) return std::nullopt;
    return Arrival{std::chrono::duration_cast<Duration>(offset_),
                   size_ ? *size_ : draw_standard_size()};
  }

  [[nodiscard]] std::unique_ptr<ArrivalSource> clone_source() const override {
    return std::make_unique<PoissonSource>(*this);
  }

 private:
  std::uint32_t draw_standard_size() {
    const std::uint32_t per_mille = draw_uniform(0, 999);
    if (per_mille < 950) return draw_uniform(64, 128);
    return per_mille < 995 ? draw_uniform(129, 512) : draw_uniform(513, 4096);
  }

  std::uint32_t draw_uniform(std::uint32_t minimum, std::uint32_t maximum) {
    return boost::random::uniform_int_distribution<std::uint32_t>(minimum, maximum)(random_);
  }

  // 12 bytes of state, so that a thread's hundreds of sources stay in its cache.
  boost::random::taus88 random_;
  Nanoseconds offset_{};
  Nanoseconds end_;
  Nanoseconds mean_interval_;
  std::optional<std::uint32_t> size_;
};

// Omits the partitions that get no key. A Poisson process whose arrivals draw their keys equals one
// independent Poisson process per partition, so no order needs a key of its own.
std::map<std::uint32_t, double> compute_partition_shares(const PoissonOptions& options,
                                                         const RoutingMap& routes) {
  std::map<std::uint32_t, double> shares;
  double total_weight = 0;
  for (std::uint32_t symbol = 0; symbol < options.symbol_count; ++symbol) {
    const double weight = std::pow(symbol + 1, -options.symbol_exponent);
    shares[routes.find_partition(std::to_string(symbol))] += weight;
    total_weight += weight;
  }
  for (auto& [partition, share] : shares) share /= total_weight;
  return shares;
}

// Firms that stay on one thread.
struct FirmGroup {
  std::vector<FirmLoad> firms;
  double order_count = 0;

  void add_group(FirmGroup other) {
    std::ranges::move(other.firms, std::back_inserter(firms));
    order_count += other.order_count;
  }
};

// Adds each part, from the largest, to the smallest of `group_count` groups so far.
std::vector<FirmGroup> balance_groups(std::vector<FirmGroup> parts, std::size_t group_count) {
  std::ranges::stable_sort(parts, std::greater(), &FirmGroup::order_count);
  std::vector<FirmGroup> groups(group_count);
  for (FirmGroup& part : parts) {
    std::ranges::min_element(groups, {}, &FirmGroup::order_count)->add_group(std::move(part));
  }
  return groups;
}

std::vector<FirmGroup> split_group(std::vector<FirmLoad> firms) {
  std::vector<FirmGroup> parts(firms.size());
  for (std::size_t index = 0; index < firms.size(); ++index) {
    parts[index].order_count = firms[index].expected_order_count;
    parts[index].firms.push_back(std::move(firms[index]));
  }
  return parts;
}

// Gives each lane one group, and each further group to the lane with the most orders per group.
std::vector<FirmGroup> split_lanes(std::vector<FirmGroup> lanes, std::size_t group_count) {
  std::vector<std::size_t> group_counts(lanes.size(), 1);
  const auto get_load = [&](const FirmGroup& lane) {
    const std::size_t count = group_counts[&lane - lanes.data()];
    return count < lane.firms.size() ? lane.order_count / static_cast<double>(count) : 0;
  };
  for (std::size_t count = lanes.size(); count < group_count; ++count) {
    ++group_counts[std::ranges::max_element(lanes, {}, get_load) - lanes.begin()];
  }
  std::vector<FirmGroup> groups;
  for (std::size_t index = 0; index < lanes.size(); ++index) {
    std::ranges::move(
        balance_groups(split_group(std::move(lanes[index].firms)), group_counts[index]),
        std::back_inserter(groups));
  }
  return groups;
}

}  // namespace

Workload make_poisson_workload(const PoissonOptions& options, const RoutingMap& routes) {
  const std::map<std::uint32_t, double> partition_shares =
      compute_partition_shares(options, routes);
  const auto get_divisor = [&](std::uint32_t rank) {
    return std::pow(rank, options.firm_exponent);
  };
  double harmonic_sum = 0;
  for (std::uint32_t rank = 1; rank <= options.firm_count; ++rank)
    harmonic_sum += 1.0 / get_divisor(rank);

  Workload workload{.duration = options.duration, .peak_rate = options.rate + options.runaway_rate};
  for (std::uint32_t rank = 1; rank <= options.firm_count; ++rank) {
    const std::uint32_t firm = options.first_firm + rank - 1;
    const bool is_runaway = rank == options.firm_count && options.runaway_rate > 0;
    const double rate =
        options.rate / harmonic_sum / get_divisor(rank) + (is_runaway ? options.runaway_rate : 0);
    const double order_count = rate * Seconds(options.duration).count();
    const auto size =
        is_runaway && options.runaway_size ? options.runaway_size : options.payload_size;
    workload.mean_payload_size += size.value_or(kStandardMeanSize) * rate / workload.peak_rate;
    for (const auto& [partition, share] : partition_shares) {
      const double count = order_count * share;
      workload.firms.push_back(
          {firm, count, std::make_unique<PoissonSource>(options, firm, partition, count, size),
           partition});
    }
  }
  return workload;
}

std::vector<std::vector<FirmLoad>> partition_firms(std::vector<FirmLoad> firms,
                                                   std::size_t group_count,
                                                   std::uint32_t lane_count) {
  std::vector<FirmGroup> lanes;
  for (FirmGroup& part : split_group(std::move(firms))) {
    const FirmLoad& load = part.firms.front();
    const std::size_t lane_index = std::size_t{load.partition} * lane_count +
                                   get_value(get_lane(protocol::FirmId{load.firm}, lane_count));
    if (lane_index >= lanes.size()) lanes.resize(lane_index + 1);
    lanes[lane_index].add_group(std::move(part));
  }
  std::erase_if(lanes, [](const FirmGroup& lane) { return lane.firms.empty(); });
  std::vector<FirmGroup> groups = lanes.size() > group_count
                                      ? balance_groups(std::move(lanes), group_count)
                                      : split_lanes(std::move(lanes), group_count);
  std::vector<std::vector<FirmLoad>> loads;
  for (FirmGroup& group : groups) {
    if (!group.firms.empty()) loads.push_back(std::move(group.firms));
  }
  return loads;
}

}  // namespace slotlog::bench
