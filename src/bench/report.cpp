#include "bench/report.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "bench/latency_windows.h"
#include "protocol/ids.h"

namespace slotlog::bench {
namespace {

using Json = nlohmann::ordered_json;
using protocol::kReplicaCount;

double to_microseconds(Duration duration) {
  return std::chrono::duration<double, std::micro>(duration).count();
}

double get_elapsed_seconds(const Report& report) { return Seconds(report.elapsed).count(); }

double compute_throughput(const Report& report) {
  return static_cast<double>(report.counts.committed) / get_elapsed_seconds(report);
}

std::string_view get_verdict_name(Verdict verdict) {
  switch (verdict) {
    case Verdict::kVerified:
      return "verified";
    case Verdict::kUnreachable:
      return "unreachable";
    case Verdict::kTrimmed:
      return "trimmed";
    case Verdict::kIncomplete:
      return "incomplete";
    case Verdict::kMismatch:
      break;
  }
  return "mismatch";
}

Json make_quantiles_json(const LatencyHistogram& histogram) {
  return {{"p50", to_microseconds(histogram.compute_quantile(0.5))},
          {"p99", to_microseconds(histogram.compute_quantile(0.99))},
          {"p999", to_microseconds(histogram.compute_quantile(0.999))},
          {"max", to_microseconds(histogram.get_maximum())}};
}

Json make_timeline_json(const CommitTimeline& timeline) {
  Json json = {{"interval_us", to_microseconds(CommitTimeline::kIntervalDuration)}};
  for (const CommitTimeline::Interval& interval : timeline.get_intervals()) {
    json["committed"].push_back(interval.committed_count);
    json["max_latency_us"].push_back(to_microseconds(interval.max_latency));
  }
  return json;
}

Json make_summary_json(const char* key, std::uint64_t value, const LatencySummary& summary) {
  return {{key, value},
          {"committed", summary.committed_count},
          {"p50_us", to_microseconds(summary.p50)},
          {"p99_us", to_microseconds(summary.p99)}};
}

Json make_fairness_json(const FairnessSummary& fairness) {
  const std::vector<double>& rates = fairness.busy_rates;
  return {{"committed_rate", fairness.committed_rate},
          {"fair_rate", fairness.fair_rate},
          {"quiet_firms", fairness.quiet_firm_count},
          {"quiet_latency_us", make_quantiles_json(fairness.quiet_latency)},
          {"busy_firms", rates.size()},
          {"busy_rate",
           {{"min", rates.front()}, {"median", rates[rates.size() / 2]}, {"max", rates.back()}}}};
}

std::span<const ReplicaVerdict> get_verdicts(const Report& report, std::size_t partition) {
  return std::span(report.replicas).subspan(partition * kReplicaCount, kReplicaCount);
}

Json make_partitions_json(const Report& report) {
  Json json;
  for (const PartitionReport& partition : report.partitions) {
    const std::size_t number = json.size();
    json.push_back({{"partition", number},
                    {"submitted", partition.submitted_count},
                    {"committed", partition.committed_count},
                    {"verified", is_verified(get_verdicts(report, number))},
                    {"latency_us", make_quantiles_json(partition.latency)}});
  }
  return json;
}

std::string format_rate(double rate) {
  return fmt::format("{}", fmt::group_digits(static_cast<std::uint64_t>(rate)));
}

std::string format_quantiles_row(std::string_view name, const LatencyHistogram& histogram) {
  std::string row = fmt::format("{:<18}", name);
  for (const double quantile : {0.5, 0.9, 0.99, 0.999}) {
    row += fmt::format(" {:>10.1f}", to_microseconds(histogram.compute_quantile(quantile)));
  }
  return row + fmt::format(" {:>10.1f}\n", to_microseconds(histogram.get_maximum()));
}

}  // namespace

void Report::add_latencies(std::uint32_t firm, std::uint32_t partition,
                           const LatencyHistogram& histogram) {
  if (partition >= partitions.size()) partitions.resize(partition + 1);
  latency.add_histogram(histogram);
  firms[firm].add_histogram(histogram);
  partitions[partition].latency.add_histogram(histogram);
}

bool Report::is_verified() const {
  for (std::size_t partition = 0; partition < replicas.size() / kReplicaCount; ++partition) {
    if (!bench::is_verified(get_verdicts(*this, partition))) return false;
  }
  return !replicas.empty() && (!answers || answers->mismatch.empty());
}

bool Report::is_success() const {
  return counts.committed == counts.get_submitted() && is_verified();
}

std::string format_json(const Report& report) {
  Json json = {{"submitted", report.counts.get_submitted()},
               {"committed", report.counts.committed},
               {"refused", report.counts.refused},
               {"unknown", report.counts.unknown},
               {"throughput", compute_throughput(report)},
               {"verified", report.is_verified()},
               {"latency_us", make_quantiles_json(report.latency)},
               {"max_commit_gap_us", to_microseconds(report.max_commit_gap)},
               {"submit_delay_us", make_quantiles_json(report.submit_delay)},
               {"back_pressure_us", make_quantiles_json(report.back_pressure)},
               {"generator_lag_us", make_quantiles_json(report.generator_lag)},
               {"start_unix_ns", Duration(report.start_time.time_since_epoch()).count()},
               {"elapsed_s", get_elapsed_seconds(report)},
               {"generator_threads", report.thread_count},
               {"replicas", Json::array()},
               {"windows", Json::array()},
               {"firms", Json::array()}};
  const bool is_market = report.partitions.size() > 1;
  for (std::size_t index = 0; const ReplicaVerdict& replica : report.replicas) {
    json["replicas"].push_back({{"id", index % kReplicaCount},
                                {"verdict", get_verdict_name(replica.verdict)},
                                {"reason", replica.reason}});
    if (is_market) json["replicas"].back()["partition"] = index / kReplicaCount;
    ++index;
  }
  if (is_market) json["partitions"] = make_partitions_json(report);
  constexpr std::uint64_t kWindowMilliseconds = kWindowDuration / std::chrono::milliseconds(1);
  for (std::size_t index = 0; const LatencySummary& window : report.windows) {
    json["windows"].push_back(make_summary_json("start_ms", index++ * kWindowMilliseconds, window));
  }
  for (const auto& [firm, latency] : report.firms) {
    json["firms"].push_back(make_summary_json("id", firm, summarize_histogram(latency)));
  }
  if (report.answers) {
    json["answered"] = report.answers->answer_count;
    json["answer_mismatch"] = report.answers->mismatch;
    for (const auto& [name, latency] : report.stages) {
      json["stages_us"][name] = make_quantiles_json(latency);
    }
    json["stages_us"]["answer"] = json["latency_us"];
  }
  if (report.fairness) json["fairness"] = make_fairness_json(*report.fairness);
  if (report.gateway) {
    json["read_lag_us"] = make_quantiles_json(report.gateway->read_lag);
    json["login_s"] = Seconds(report.gateway->login_time).count();
  }
  if (!report.timeline.get_intervals().empty()) {
    json["timeline"] = make_timeline_json(report.timeline);
  }
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

std::string format_table(const Report& report) {
  const OrderCounts& counts = report.counts;
  std::string table = fmt::format(
      "Orders        {} submitted: {} committed, {} refused, {} unknown\n"
      "Throughput    {} orders/s over {:.2f} s, from {} firms\n"
      "Commit gap    {:.1f} us at most\n\n"
      "{:<18} {:>10} {:>10} {:>10} {:>10} {:>10}\n",
      fmt::group_digits(counts.get_submitted()), fmt::group_digits(counts.committed),
      fmt::group_digits(counts.refused), fmt::group_digits(counts.unknown),
      format_rate(compute_throughput(report)), get_elapsed_seconds(report), report.firms.size(),
      to_microseconds(report.max_commit_gap), "Latency (us)", "p50", "p90", "p99", "p99.9", "max");
  table += format_quantiles_row(report.answers ? "  to answer" : "  to commit", report.latency);
  const bool is_market = report.partitions.size() > 1;
  for (std::size_t number = 0; is_market && number < report.partitions.size(); ++number) {
    table += format_quantiles_row(fmt::format("    partition {}", number),
                                  report.partitions[number].latency);
  }
  if (report.gateway) table += format_quantiles_row("    read lag", report.gateway->read_lag);
  for (auto stage = report.stages.rbegin(); stage != report.stages.rend(); ++stage) {
    table += format_quantiles_row("  to " + stage->name, stage->latency);
  }
  table += format_quantiles_row("  to submission", report.submit_delay);
  table += format_quantiles_row("    back pressure", report.back_pressure);
  table += format_quantiles_row("    generator lag", report.generator_lag);
  if (const auto& fairness = report.fairness) {
    table += format_quantiles_row("  of quiet firms", fairness->quiet_latency);
    table += fmt::format(
        "\nOverload      {} orders/s committed; a fair share is {}\n"
        "Shares        {} quiet firms; {} busy firms committed {} to {} orders/s each\n",
        format_rate(fairness->committed_rate), format_rate(fairness->fair_rate),
        fairness->quiet_firm_count, fairness->busy_rates.size(),
        format_rate(fairness->busy_rates.front()), format_rate(fairness->busy_rates.back()));
  }
  table += fmt::format("\nVerification  {}\n", report.is_verified() ? "passed" : "FAILED");
  for (std::size_t index = 0; const ReplicaVerdict& replica : report.replicas) {
    if (is_market) table += fmt::format("  partition {}", index / kReplicaCount);
    table += fmt::format("  replica-{}   {}{}{}\n", index++ % kReplicaCount,
                         get_verdict_name(replica.verdict), replica.reason.empty() ? "" : ": ",
                         replica.reason);
  }
  if (const auto& answers = report.answers) {
    table += fmt::format("  answers     {}\n",
                         answers->mismatch.empty() ? "verified" : "mismatch: " + answers->mismatch);
  }
  return table;
}

}  // namespace slotlog::bench
