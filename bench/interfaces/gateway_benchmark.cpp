// An open-loop load of many SoupBinTCP firms on gateways. measure_gateways.py runs it.

#include <fmt/format.h>

#include <future>
#include <list>

#include "cli/command.h"
#include "gateway_load.h"

namespace slotlog::bench {
namespace {

using Microseconds = std::chrono::duration<double, std::micro>;

// Lets every thread start before the first order.
constexpr Duration kStartDelay = std::chrono::milliseconds(20);

class GatewayBenchmarkCommand final : public cli::Command {
 public:
  void add_options(cli::OptionParser& parser) override {
    parser.add_cluster_directory(cluster_directory_);
    parser.add_option("--port", ports_, "A gateway's port on 127.0.0.1; may be repeated")
        .set_required();
    parser.add_option("--rate", rates_, "Orders per second; may be repeated").set_required();
    parser.add_option("--firms", workload_.firm_count, "Firms, which have no output yet");
    parser.add_option("--threads", thread_count_, "Load threads per gateway").set_range(1, 64);
    parser.add_option("--duration", workload_.duration, "Per rate").set_range(0.01, 3600);
  }

  cli::ExitCode run() override {
    for (std::size_t index = 0; auto& firms : divide_firms()) {
      const auto port = static_cast<std::uint16_t>(std::stoul(ports_.at(index++ / thread_count_)));
      loads_.emplace_back(cluster_directory_, port, std::move(firms));
    }
    run_threads([](GatewayLoad& load) { load.log_in_firms(); });
    for (const std::string& rate : rates_) measure_rate(std::stod(rate));
    return cli::ExitCode::kSuccess;
  }

 private:
  // Each gateway gets about the same rate, and so does each of its threads.
  [[nodiscard]] std::vector<std::vector<std::uint32_t>> divide_firms() const {
    std::vector<std::vector<std::uint32_t>> groups;
    for (auto& share : partition_firms(make_poisson_workload(workload_).firms, ports_.size())) {
      for (const auto& part : partition_firms(std::move(share), thread_count_)) {
        std::ranges::transform(part, std::back_inserter(groups.emplace_back()), &FirmLoad::firm);
      }
    }
    return groups;
  }

  void run_threads(const std::function<void(GatewayLoad&)>& function) {
    std::vector<std::future<void>> threads;
    threads.reserve(loads_.size());
    for (GatewayLoad& load : loads_) {
      threads.push_back(std::async(std::launch::async, function, std::ref(load)));
    }
    for (std::future<void>& thread : threads) thread.get();
  }

  void measure_rate(double rate) {
    workload_.rate = rate;
    Workload workload = make_poisson_workload(workload_);
    const MonotonicTime start_time = MonotonicTime::clock::now() + kStartDelay;
    run_threads([&](GatewayLoad& load) { load.run_load(workload, start_time); });
    const Duration elapsed = MonotonicTime::clock::now() - start_time;
    LatencyHistogram latency;
    for (const GatewayLoad& load : loads_) latency.add_histogram(load.get_latency());
    fmt::print("{:.0f} {:.0f} {:.0f} {:.0f}\n", rate,
               static_cast<double>(latency.get_count()) / Seconds(elapsed).count(),
               Microseconds(latency.compute_quantile(0.5)).count(),
               Microseconds(latency.compute_quantile(0.99)).count());
  }

  std::filesystem::path cluster_directory_;
  std::vector<std::string> ports_;
  std::vector<std::string> rates_;
  std::uint32_t thread_count_ = 1;
  PoissonOptions workload_{.duration = std::chrono::seconds(1), .payload_size = 64};
  std::list<GatewayLoad> loads_;
};

}  // namespace
}  // namespace slotlog::bench

int main(int argument_count, char** arguments) {
  slotlog::bench::GatewayBenchmarkCommand command;
  return slotlog::cli::run_program(
      "Prints the offered and the answered orders per second, and p50 and p99 in microseconds",
      command, argument_count, arguments);
}
