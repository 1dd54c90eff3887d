#include "bench/trace.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <limits>
#include <map>
#include <unordered_map>

#define CSV_IO_NO_THREAD
#pragma GCC diagnostic push
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wstringop-truncation"
#endif
#include <libfccp/csv.h>  // Uses <limits> without including it.
#pragma GCC diagnostic pop

#include "base/errors.h"
#include "bench/latency_windows.h"
#include "slotlog/types.h"

namespace slotlog::bench {
namespace {

using CsvReader = io::CSVReader<4, io::trim_chars<' ', '\t'>, io::double_quote_escape<',', '"'>,
                                io::throw_on_overflow, io::empty_line_comment>;
// By firm and partition.
using ArrivalsByFirm = std::map<std::pair<std::uint32_t, std::uint32_t>, std::vector<Arrival>>;

constexpr std::string_view kExpectedFormat =
    "Expected comma-separated UTF-8 lines that end in LF or CRLF, and the header "
    "offset_ns,firm_id,payload_size";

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

// The library's own integer parser reads an empty field as 0.
std::uint64_t parse_field(const CsvReader& reader, std::string_view column, std::string_view text,
                          std::uint64_t minimum, std::uint64_t maximum) {
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  // A column of floating-point numbers is written with ".0". "1.000" may mean a thousand.
  const std::string_view rest(end, text.end());
  const bool is_integer = error == std::errc() && (rest.empty() || rest == ".0");
  if (!is_integer || value < minimum || value > maximum) {
    throw InputError(fmt::format(
        "trace {}, line {}: {} is \"{}\"; expected an integer from {} to {}",
        reader.get_truncated_file_name(), reader.get_file_line(), column, text, minimum, maximum));
  }
  return value;
}

// Shows a wrong separator, line ending, encoding or title, which the missing column does not.
std::string quote_first_line(const std::filesystem::path& path) {
  constexpr std::size_t kMaxQuotedSize = 80;
  std::string line;
  if (std::filesystem::is_regular_file(path)) std::getline(std::ifstream(path), line);
  return fmt::format("{:?}", line.substr(0, kMaxQuotedSize));
}

// A number is normalized as in the other columns, so 7 and 7.0 are one key.
std::string_view parse_routing_key(const CsvReader& reader, std::string_view text) {
  if (text.empty()) {
    throw InputError(fmt::format("trace {}, line {}: symbol_id is empty; expected a routing key",
                                 reader.get_truncated_file_name(), reader.get_file_line()));
  }
  const std::size_t digit_count = std::min(text.find_first_not_of("0123456789"), text.size());
  return text.substr(digit_count) == ".0" ? text.substr(0, digit_count) : text;
}

ArrivalsByFirm read_rows(const std::filesystem::path& path, Duration duration,
                         const RoutingMap& routes) {
  CsvReader reader(path.string());
  reader.read_header(io::ignore_extra_column | io::ignore_missing_column, "offset_ns", "firm_id",
                     "payload_size", "symbol_id");
  for (const char* column : {"offset_ns", "firm_id", "payload_size"}) {
    if (reader.has_column(column)) continue;
    throw InputError(fmt::format(
        R"(trace: Missing column "{}" in header of file "{}". Its first line is {}. {})", column,
        path.string(), quote_first_line(path), kExpectedFormat));
  }
  const bool needs_keys = routes != RoutingMap();
  if (needs_keys && !reader.has_column("symbol_id")) {
    throw InputError(fmt::format(
        "trace {} has no column symbol_id, which selects each order's partition", path.string()));
  }
  ArrivalsByFirm arrivals;
  for (char *offset_text{}, *firm_text{}, *size_text{}, *symbol_text{};
       reader.read_row(offset_text, firm_text, size_text, symbol_text);) {
    if (*offset_text == '\0' && *firm_text == '\0' && *size_text == '\0') continue;
    const Duration offset(
        parse_field(reader, "offset_ns", offset_text, 0, kMaxWorkloadDuration.count() - 1));
    const auto firm = static_cast<std::uint32_t>(
        parse_field(reader, "firm_id", firm_text, 0, std::numeric_limits<std::int32_t>::max()));
    const auto size = static_cast<std::uint32_t>(
        parse_field(reader, "payload_size", size_text, 1, kMaxOrderSize));
    const std::uint32_t partition =
        needs_keys ? routes.find_partition(parse_routing_key(reader, symbol_text)) : 0;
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
  try {
    arrivals_by_firm = read_rows(path, duration, routes);
  } catch (const io::error::can_not_open_file& error) {
    throw InputError(fmt::format("trace: {}", error.what()));
  } catch (const io::error::base& error) {
    throw InputError(fmt::format("trace: {} {}", error.what(), kExpectedFormat));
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
