#include "bench/gateway_benchmark.h"

#include <spdlog/spdlog.h>

#include <fstream>
#include <list>

#include "admin/child_process.h"
#include "base/core_count.h"
#include "base/shutdown_signal.h"
#include "bench/echo_engines.h"
#include "bench/gateway_load.h"
#include "bench/gateway_users.h"
#include "gateway/queues.h"

namespace slotlog::bench {
namespace {

namespace fs = std::filesystem;
using Clock = MonotonicTime::clock;

constexpr Duration kPollInterval = std::chrono::milliseconds(10);
constexpr std::size_t kMaxWorkerCount = 64;
constexpr std::string_view kReadyPrefix = "ready ";

link::NetworkEndpoint wait_for_gateway(admin::ChildProcess& gateway, const fs::path& log_path) {
  for (;;) {
    const std::optional<admin::ExitStatus> exit = gateway.wait_for_exit(kPollInterval);
    std::ifstream log(log_path);
    std::string text;
    for (std::string line; std::getline(log, line) && !log.eof(); text += "\n" + line) {
      if (!line.starts_with(kReadyPrefix)) continue;
      return std::get<link::NetworkEndpoint>(
          link::parse_endpoint(line.substr(kReadyPrefix.size())));
    }
    if (exit) throw std::runtime_error("the gateway " + exit->format_description() + text);
    if (is_shutdown_requested()) throw std::runtime_error("interrupted while the gateway started");
  }
}

// Passes the entries that two replicas agree on to `visit`, until it returns false.
void read_log(const GeneratorOptions& options, const std::function<bool(const Entry&)>& visit) {
  Subscriber subscriber(
      {.cluster_directory = options.client.cluster_directory, .requires_two_replicas = true});
  for (MonotonicTime progress_time = Clock::now(); !is_shutdown_requested();) {
    const std::span<const Entry> entries = subscriber.wait(kPollInterval);
    if (!std::ranges::all_of(entries, visit)) return;
    if (!entries.empty()) progress_time = Clock::now();
    if (Clock::now() - progress_time > options.timeout) {
      throw std::runtime_error(
          fmt::format("timeout: the log ends before index {}, and lacks entries that the gateway "
                      "has confirmed",
                      subscriber.get_next_index()));
    }
  }
}

std::map<std::uint32_t, SessionIdentity> find_sessions(const GeneratorOptions& options,
                                                       std::size_t firm_count) {
  std::map<std::uint32_t, SessionIdentity> sessions;
  read_log(options, [&](const Entry& entry) {
    if (entry.kind == EntryKind::kSessionOpen) sessions[entry.session.firm] = entry.session;
    return sessions.size() < firm_count;
  });
  return sessions;
}

// SoupBinTCP tells a firm neither the index nor the time of its order, so the log supplies both.
class LogMatcher {
 public:
  LogMatcher(GatewayLoadResult& result, const EchoEngines& engines)
      : result_(&result), engines_(&engines), remaining_count_(result.report.counts.committed) {
    for (const SessionHistory& history : result.histories) {
      if (history.identity.firm >= firms_.size()) firms_.resize(history.identity.firm + 1);
      firms_[history.identity.firm].answered_count = history.acknowledged.order_count;
    }
    for (const OrderSample& sample : result.samples) firms_[sample.firm].samples.push_back(&sample);
  }

  // Returns false after the last order that was answered.
  bool add_entry(const Entry& entry) {
    if (entry.kind != EntryKind::kOrder) return remaining_count_ > 0;
    Firm& firm = firms_.at(entry.session.firm);
    if (entry.sequence > firm.answered_count) return remaining_count_ > 0;
    firm.indexed_orders.add_order(entry.index, entry.payload.size());
    firm.unindexed_orders.add_order(0, entry.payload.size());
    if (!firm.samples.empty() && firm.samples.front()->sequence == entry.sequence) {
      record_stages(entry, *firm.samples.front());
      firm.samples.pop_front();
    }
    return --remaining_count_ > 0;
  }

  // Adds the stages to the report, and the indexes to the histories.
  void complete_result() {
    Report& report = result_->report;
    report.stages.insert(report.stages.begin(),
                         {{"log", log_latency_}, {"engine", engine_latency_}});
    for (SessionHistory& history : result_->histories) {
      const Firm& firm = firms_[history.identity.firm];
      if (std::exchange(history.acknowledged, firm.indexed_orders) == firm.unindexed_orders)
        continue;
      report.answers = {report.counts.committed,
                        fmt::format("the log differs from the answers to firm {} in the number or "
                                    "the sizes of its orders",
                                    history.identity.firm)};
    }
  }

 private:
  struct Firm {
    std::uint64_t answered_count = 0;
    CommitDigest indexed_orders;
    CommitDigest unindexed_orders;
    std::list<const OrderSample*> samples;
  };

  void record_stages(const Entry& entry, const OrderSample& sample) {
    const WallTime log_time{Duration(entry.timestamp_ns)};
    log_latency_.record_latency(log_time - result_->report.start_time - sample.offset);
    if (!EchoEngines::is_sampled(entry.index)) return;
    if (const std::optional<MonotonicTime> time = engines_->find_apply_time(entry.index)) {
      engine_latency_.record_latency(*time - result_->start_time - sample.offset);
    }
  }

  GatewayLoadResult* result_;
  const EchoEngines* engines_;
  std::uint64_t remaining_count_;
  // Indexed by id.
  std::vector<Firm> firms_;
  LatencyHistogram log_latency_;
  LatencyHistogram engine_latency_;
};

// The number of workers, and of generator threads. A polling thread that shares its core waits for
// whole time slices, so they get only the cores that the cluster and the engines leave.
std::size_t choose_tcp_thread_count(std::size_t lane_count, const Workload& workload) {
  // A replica's ordering thread, and its engine's applying thread.
  constexpr std::size_t kOtherThreadsPerReplica = 2;
  // The three writers, checkpointers and output writers are busy at the same time, and a durable
  // answer waits for the writers. The kernel needs two more for threads whose core is stalled.
  constexpr std::size_t kBackgroundCoreCount = 11;
  const std::size_t core_count = count_available_cores();
  const auto count_used_cores = [&](std::size_t thread_count) {
    return protocol::kReplicaCount * (lane_count + kOtherThreadsPerReplica) + kBackgroundCoreCount +
           2 * (thread_count + gateway::choose_group_count(thread_count));
  };
  // On a smaller host all threads share cores anyway.
  const std::size_t min_count = std::clamp<std::size_t>(core_count / 7, 1, 4);
  std::size_t count =
      std::clamp<std::size_t>(count_needed_tcp_threads(workload), 1, kMaxWorkerCount);
  while (count > min_count && count_used_cores(count) > core_count) --count;
  return count;
}

GatewayLoadResult load_new_gateway(BenchmarkOptions options, std::vector<std::string> arguments,
                                   Workload workload) {
  const std::size_t thread_count = choose_tcp_thread_count(options.lane_count, workload);
  options.thread_count = options.thread_count.value_or(thread_count);
  if (std::ranges::none_of(arguments,
                           [](const auto& text) { return text.starts_with("--workers"); })) {
    arguments.push_back(fmt::format("--workers={}", thread_count));
  }
  spdlog::info("the gateway's options: {}", fmt::join(arguments, " "));
  const fs::path& directory = options.generator.client.cluster_directory;
  std::vector<std::uint32_t> firms(workload.firms.size());
  std::ranges::transform(workload.firms, firms.begin(), &FirmLoad::firm);
  spdlog::info("adding {} gateway users", firms.size());
  const std::string password = add_gateway_users(directory, firms);
  arguments.insert(arguments.begin(), {"gateway", directory.string(), "--port", "0",
                                       "--max-connections", std::to_string(firms.size())});
  const fs::path log_path = directory / "gateway.log";
  admin::ChildProcess gateway(admin::get_own_program(), arguments, log_path);
  const link::NetworkEndpoint endpoint = wait_for_gateway(gateway, log_path);
  return run_gateway_load(
      options,
      {.get_login =
           [&](std::uint32_t firm) {
             return GatewayLogin{endpoint, get_user_name(firm), password};
           },
       .find_sessions = [&] { return find_sessions(options.generator, firms.size()); }},
      std::move(workload));
}

}  // namespace

// journal/commit-to-firm.md has the measurements.
void reserve_cores_for_gateway(config::Settings& settings, const Workload& workload) {
  constexpr double kMaxRateOfOneLane = 2'000'000;
  settings.cores_per_sender_thread = 0;
  const std::size_t needed_count = count_needed_tcp_threads(workload);
  if (workload.peak_rate <= kMaxRateOfOneLane &&
      choose_tcp_thread_count(2, workload) < needed_count) {
    settings.lane_count = 1;
  }
}

Report run_gateway_benchmark(const BenchmarkOptions& options,
                             std::vector<std::string> gateway_arguments, Workload workload) {
  const GeneratorOptions& generator = options.generator;
  LogVerifier verifier(generator.client.cluster_directory, generator.seed, generator.timeout);
  GatewayLoadResult result =
      load_new_gateway(options, std::move(gateway_arguments), std::move(workload));
  options.engines->stop_engines();
  spdlog::info("verifying {} orders on each replica",
               fmt::group_digits(result.report.counts.committed));
  LogMatcher matcher(result, *options.engines);
  read_log(generator, std::bind_front(&LogMatcher::add_entry, &matcher));
  matcher.complete_result();
  result.report.replicas = verifier.verify_histories(std::move(result.histories));
  return std::move(result.report);
}

}  // namespace slotlog::bench
