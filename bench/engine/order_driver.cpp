#include <cmath>
#include <future>
#include <iostream>
#include <nlohmann/json.hpp>

#include "base/shutdown_signal.h"
#include "cli/command.h"
#include "config/config_file.h"
#include "driver_thread.h"

namespace slotlog::driver {
namespace {

constexpr double kRatePerThread = 300'000;
constexpr std::size_t kMaxAutomaticThreadCount = 8;

nlohmann::ordered_json format_histogram(const bench::LatencyHistogram& histogram) {
  const auto to_microseconds = [](Duration time) {
    return static_cast<double>(time.count()) / 1e3;
  };
  return {{"p50", to_microseconds(histogram.compute_quantile(0.5))},
          {"p99", to_microseconds(histogram.compute_quantile(0.99))},
          {"p999", to_microseconds(histogram.compute_quantile(0.999))},
          {"max", to_microseconds(histogram.get_maximum())}};
}

nlohmann::ordered_json format_results(const DriverResults& results, Seconds elapsed) {
  return {{"verified", results.counts.unexpected == 0},
          {"elapsed_s", elapsed.count()},
          {"committed", results.committed_count},
          {"accepted", results.counts.accepted},
          {"fills", results.counts.fills},
          {"added_shares", results.counts.added_shares},
          {"removed_shares", results.counts.removed_shares},
          {"cancellations", results.counts.cancellations},
          {"output_messages", results.output_count},
          {"unexpected_messages", results.counts.unexpected},
          {"false_messages", results.false_message_counts},
          {"commit_latency_us", format_histogram(results.commit_latency)},
          {"accept_latency_us", format_histogram(results.accept_latency)},
          {"engine_lag_us", format_histogram(results.engine_lag)}};
}

// Runs `job` with each index below `count` on a thread of its own. A failure stops the others.
template <class Job>
auto run_in_parallel(std::size_t count, const Job& job) {
  using Result = decltype(job(0));
  std::vector<std::future<Result>> futures;
  for (std::size_t index = 0; index < count; ++index) {
    futures.push_back(std::async(std::launch::async, [&job, index] {
      try {
        return job(index);
      } catch (const std::exception&) {
        request_shutdown();
        throw;
      }
    }));
  }
  std::vector<Result> results;
  std::ranges::transform(futures, std::back_inserter(results), &std::future<Result>::get);
  return results;
}

class DriverCommand final : public cli::Command {
 public:
  void add_options(cli::OptionParser& parser) override {
    parser.add_cluster_directory(options_.cluster_directory);
    parser.add_option("--rate", workload_.rate, "Messages per second").set_range(1, 1e8);
    parser
        .add_option("--duration", workload_.duration,
                    "How long to send; SIGINT ends the load earlier")
        .set_range(0.001, Seconds(bench::kMaxWorkloadDuration).count());
    parser.add_option("--firms", workload_.firm_count, "How many firms send, with Zipf shares")
        .set_range(1, 65536);
    parser.add_option("--first-firm", workload_.first_firm, "The busiest firm");
    parser.add_option("--seed", options_.seed, "Selects the orders and their times");
    parser.add_option("--threads", thread_count_, "By default, chosen from the rate")
        .set_range(1, 1024);
    parser.add_option("--timeout", options_.timeout, "Fail after this long without progress")
        .set_range(0.001, 1e6);
  }

  cli::ExitCode run() override {
    install_shutdown_handler();
    workload_.seed = options_.seed;
    const config::Settings settings =
        config::load_cluster_config(options_.cluster_directory).settings;
    options_.stocks = list_stocks(
        RoutingMap(static_cast<std::uint32_t>(settings.hash_partition_count)), settings.partition);
    if (options_.stocks.empty()) {
      throw InputError("the hash assigns none of the driver's stocks to partition " +
                       std::to_string(settings.partition));
    }
    auto groups =
        bench::partition_firms(bench::make_poisson_workload(workload_).firms, count_threads());
    const auto threads = run_in_parallel(groups.size(), [&](std::size_t index) {
      return std::make_unique<DriverThread>(options_, std::move(groups[index]));
    });
    std::cerr << "started" << std::endl;
    const MonotonicTime start_time = MonotonicTime::clock::now();
    DriverResults total;
    for (const DriverResults& results : run_in_parallel(threads.size(), [&](std::size_t index) {
           return threads[index]->run_load(start_time);
         })) {
      total += results;
    }
    std::cout << format_results(total, MonotonicTime::clock::now() - start_time) << std::endl;
    return total.counts.unexpected == 0 ? cli::ExitCode::kSuccess : cli::ExitCode::kFailure;
  }

 private:
  [[nodiscard]] std::size_t count_threads() const {
    const auto demand = static_cast<std::size_t>(std::ceil(workload_.rate / kRatePerThread));
    return std::min<std::size_t>(thread_count_.value_or(std::min(demand, kMaxAutomaticThreadCount)),
                                 workload_.firm_count);
  }

  DriverOptions options_;
  bench::PoissonOptions workload_;
  std::optional<std::uint32_t> thread_count_;
};

}  // namespace
}  // namespace slotlog::driver

int main(int argument_count, char** arguments) {
  slotlog::driver::DriverCommand command;
  return slotlog::cli::run_program(
      "Send crossing OUCH orders to a cluster with matching engines, and check their answers",
      command, argument_count, arguments);
}
