#include "bench/trace.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <limits>
#include <map>
#include <unordered_map>

#include "base/errors.h"
#include "base/table_reader.h"
#include "bench/latency_windows.h"
#include "slotlog/types.h"

namespace slotlog::bench {
namespace {

using Fields = std::vector<std::string>;
// By firm and partition.
using ArrivalsByFirm = std::map<std::pair<std::uint32_t, std::uint32_t>, std::vector<Arrival>>;

class TraceSource final : public ArrivalSource {
 public:
  explicit TraceSource(std::vector<Arrival> arrivals) : arrivals_(std::move(arrivals)) {}

  std::optional<Arrival> take_arrival() override {
    if (next_index_ == arrivals_.size()) return std::nullopt;
    return arrivals_[next_index_++];
  }

  [[nodiscard]] std::unique_ptr<ArrivalSource> clone_source() const override {
    return std::make_unique<TraceSource>(*this);
  }

 private:
  std::vector<Arrival> arrivals_;
  std::size_t next_index_ = 0;
};

std::uint64_t parse_field(std::string_view column, std::string_view text, std::uint64_t minimum,
                          std::uint64_t maximum) {
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  // A column of floating-point numbers is written with ".0". "1.000" may mean a thousand.
  const std::string_view rest(end, text.end());
  const bool is_integer = error == std::errc() && (rest.empty() || rest == ".0");
  if (!is_integer || value < minimum || value > maximum) {
    throw InputError(fmt::format("{} is \"{}\"; expected an integer from {} to {}", column, text,
                                 minimum, maximum));
  }
  return value;
}

// A number is normalized as in the other columns, so 7 and 7.0 are one key.
std::string_view parse_routing_key(std::string_view text) {
  if (text.empty()) throw InputError("symbol_id is empty; expected a routing key");
  const std::size_t digit_count = std::min(text.find_first_not_of("0123456789"), text.size());
  return text.substr(digit_count) == ".0" ? text.substr(0, digit_count) : text;
}

ArrivalsByFirm read_rows(TableReader& reader, Duration duration, const RoutingMap& routes) {
  Fields header;
  if (!reader.read_row(header)) throw InputError("the file has no header");
  const auto find_column = [&](std::string_view name) -> std::size_t {
    if (std::ranges::count(header, name) == 1)
      return std::ranges::find(header, name) - header.begin();
    throw InputError(fmt::format("the first line is {}; expected a header with one column {}",
                                 reader.quote_line(), name));
  };
  const std::size_t offset_column = find_column("offset_ns");
  const std::size_t firm_column = find_column("firm_id");
  const std::size_t size_column = find_column("payload_size");
  const bool needs_keys = routes != RoutingMap();
  if (needs_keys && std::ranges::count(header, "symbol_id") == 0) {
    throw InputError("the header has no column symbol_id, which selects each order's partition");
  }
  const std::size_t symbol_column = needs_keys ? find_column("symbol_id") : 0;
  ArrivalsByFirm arrivals;
  for (Fields row; reader.read_row(row);) {
    if (row.size() != header.size()) {
      throw InputError(fmt::format("there are {} fields, expected {}", row.size(), header.size()));
    }
    if (row[offset_column].empty() && row[firm_column].empty() && row[size_column].empty())
      continue;
    const Duration offset(
        parse_field("offset_ns", row[offset_column], 0, kMaxWorkloadDuration.count() - 1));
    const auto firm = static_cast<std::uint32_t>(
        parse_field("firm_id", row[firm_column], 0, std::numeric_limits<std::int32_t>::max()));
    const auto size =
        static_cast<std::uint32_t>(parse_field("payload_size", row[size_column], 1, kMaxOrderSize));
    const std::uint32_t partition =
        needs_keys ? routes.find_partition(parse_routing_key(row[symbol_column])) : 0;
    if (offset < duration) arrivals[{firm, partition}].push_back({offset, size});
  }
  return arrivals;
}

double compute_peak_rate(const ArrivalsByFirm& arrivals_by_firm) {
  std::unordered_map<std::int64_t, double> window_counts;
  double peak_count = 0;
  for (const auto& [firm, arrivals] : arrivals_by_firm) {
    for (const Arrival& arrival : arrivals) {
      peak_count = std::max(peak_count, ++window_counts[arrival.offset / kWindowDuration]);
    }
  }
  return peak_count / Seconds(kWindowDuration).count();
}

double compute_mean_size(const ArrivalsByFirm& arrivals_by_firm) {
  double byte_count = 0;
  double order_count = 0;
  for (const auto& [firm, arrivals] : arrivals_by_firm) {
    for (const Arrival& arrival : arrivals) byte_count += arrival.payload_size;
    order_count += static_cast<double>(arrivals.size());
  }
  return byte_count / order_count;
}

}  // namespace

Workload load_trace(const std::filesystem::path& path, Duration duration,
                    const RoutingMap& routes) {
  ArrivalsByFirm arrivals_by_firm;
  TableReader reader(path);
  try {
    arrivals_by_firm = read_rows(reader, duration, routes);
  } catch (const InputError& error) {
    throw InputError(fmt::format("trace {}: {}", reader.describe_position(), error.what()));
  }
  if (arrivals_by_firm.empty()) {
    throw InputError(fmt::format("trace {} has no orders to replay", path.string()));
  }

  Workload workload{.peak_rate = compute_peak_rate(arrivals_by_firm),
                    .mean_payload_size = compute_mean_size(arrivals_by_firm)};
  for (auto& [key, arrivals] : arrivals_by_firm) {
    const auto [firm, partition] = key;
    std::ranges::stable_sort(arrivals, {}, &Arrival::offset);
    workload.duration = std::max(workload.duration, arrivals.back().offset + Duration(1));
    const auto order_count = static_cast<double>(arrivals.size());
    workload.firms.push_back(
        {firm, order_count, std::make_unique<TraceSource>(std::move(arrivals)), partition});
  }
  return workload;
}

}  // namespace slotlog::bench
