#include "gateway/statistics.h"

#include "base/metrics_text.h"

namespace slotlog::gateway {

FirmCounters& Statistics::get_firm_counters(std::optional<std::uint32_t> firm) {
  const std::lock_guard lock(mutex_);
  return counters_by_firm_[firm];
}

void Statistics::count_disconnection(Cause cause, bool is_logged_in) {
  ++(is_logged_in ? disconnection_counts_ : rejection_counts_)[protocol::get_value(cause)];
}

std::uint64_t Statistics::sum_counters(Counter FirmCounters::*counter) const {
  const std::lock_guard lock(mutex_);
  std::uint64_t sum = 0;
  for (const auto& [firm, counters] : counters_by_firm_) sum += counters.*counter;
  return sum;
}

std::string Statistics::format_metrics() const {
  MetricsText metrics;
  metrics.add_metric("gateway_connections", "Open connections, with those not logged in.",
                     connection_count.load());
  metrics.add_metric("gateway_connection_limit", "The value of --max-connections.",
                     connection_limit_);
  metrics.add_metric("gateway_cluster_reachable", "Whether two replicas answer queries for users.",
                     is_cluster_reachable ? 1 : 0);
  metrics.add_metric("gateway_output_stalled", "Whether fewer than two engines send output.",
                     stalled_stage_count > 0 ? 1 : 0);
  if (const std::time_t time = certificate_expiry_time; time != 0) {
    metrics.add_metric("gateway_certificate_expiry_seconds",
                       "The Unix time at which the first certificate of the TLS chain expires.",
                       time);
  }
  LatencyCounts latency;
  for (const LatencyHistogram& histogram : answer_latencies) histogram.add_counts(latency);
  metrics.add_histogram("gateway_answer_latency_seconds",
                        "From reading a sampled order to sending its first message.", latency);
  metrics.start_family("gateway_false_messages_total",
                       "Messages of an engine that differed from those of the other two.");
  for (std::size_t engine = 0; engine < false_message_counts.size(); ++engine) {
    metrics.add_sample(fmt::format(R"(engine="{}")", engine), false_message_counts[engine].load());
  }

  const auto add_causes = [&](const char* name, const char* help, const CauseCounters& counts) {
    metrics.start_family(name, help);
    for (std::size_t cause = 0; cause < counts.size(); ++cause) {
      metrics.add_sample(fmt::format(R"(cause="{}")", kCauseNames[cause]), counts[cause].load());
    }
  };
  add_causes("gateway_rejections_total", "Connections that ended before Login Accepted.",
             rejection_counts_);
  add_causes("gateway_disconnections_total", "Connections that ended after it.",
             disconnection_counts_);

  const auto add_firms = [&](const char* name, const char* help, Counter FirmCounters::*counter) {
    metrics.start_family(name, help);
    const std::lock_guard lock(mutex_);
    for (const auto& [firm, counters] : counters_by_firm_) {
      metrics.add_sample(fmt::format(R"(firm="{}")", firm ? std::to_string(*firm) : "none"),
                         (counters.*counter).load());
    }
  };
  add_firms("gateway_users", "Users that are logged in.", &FirmCounters::user_count);
  add_firms("gateway_logins_total", "Accepted logins.", &FirmCounters::login_count);
  add_firms("gateway_orders_total", "Orders submitted to the log.", &FirmCounters::order_count);
  add_firms("gateway_messages_total", "Sequenced Data packets, with replayed ones.",
            &FirmCounters::message_count);
  return metrics.get_text();
}

}  // namespace slotlog::gateway
