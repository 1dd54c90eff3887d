// Pauses one OutputReader of all firms under load, and measures how fast it catches up. It needs a
// running cluster with an empty log, whose echoing engines it starts itself.

#include <fmt/format.h>
#include <pthread.h>

#include <future>
#include <thread>

#include "base/shutdown_signal.h"
#include "bench/benchmark.h"
#include "bench/echo_engines.h"
#include "cli/command.h"
#include "cli/standard_output.h"
#include "config/config_file.h"
#include "slotlog/output_reader.h"

namespace slotlog::bench {
namespace {

using namespace std::chrono_literals;
using Clock = MonotonicTime::clock;

constexpr Duration kTimeout = 10s;
// The reader has caught up once it lacks less than this much of the load. It exceeds the variation
// of the Poisson arrivals.
constexpr Duration kMaxLag = 3ms;

struct CatchUp {
  std::uint64_t message_count = 0;
  Duration duration{};
};

class CatchUpCommand final : public cli::Command {
 public:
  void add_options(cli::OptionParser& parser) override {
    parser.add_option("DIR", options_.generator.client.cluster_directory, "The cluster")
        .set_required();
    parser.add_option("--rate", workload_.rate, "Orders per second").set_range(1000, 1e9);
    parser.add_option("--duration", workload_.duration, "How long to submit").set_range(0.1, 3600);
    parser.add_option("--pause", pause_, "The reader's pause after its first message")
        .set_range(0.0, 3600);
  }

  cli::ExitCode run() override {
    install_shutdown_handler();
    const config::ClusterConfig config =
        config::load_cluster_config(options_.generator.client.cluster_directory);
    options_.lane_count = static_cast<std::uint32_t>(config.settings.lane_count);
    options_.generator.uses_network =
        config.get_transport(link::Role::kFirm) != config::Transport::kSharedMemory;
    workload_.firm_count = config.get_firm_count();
    const EchoEngines engines(config);
    engines.wait_until_running(kTimeout);
    OutputReader reader({.cluster_directory = config.directory});
    open_streams(reader);
    auto result = std::async(std::launch::async, [&] { return read_messages(reader); });
    order_count_ = run_benchmark(options_, make_poisson_workload(workload_)).counts.committed;
    const auto [message_count, duration] = result.get();
    const double seconds = Seconds(duration).count();
    return cli::write_standard_output(
               fmt::format("caught up in {:.0f} ms, at {:.2f}M messages/s\n", seconds * 1e3,
                           static_cast<double>(message_count) / seconds / 1e6))
               ? cli::ExitCode::kSuccess
               : cli::ExitCode::kFailure;
  }

 private:
  void open_streams(OutputReader& reader) const {
    for (std::uint32_t firm = 0; firm < workload_.firm_count; ++firm) {
      const OutputStreamHandle stream = reader.open_stream({.firm = firm});
      for (const MonotonicTime deadline = Clock::now() + kTimeout;
           reader.get_status(stream) != OutputStreamStatus::kOpen;) {
        if (Clock::now() > deadline) throw std::runtime_error(reader.explain_status(stream));
        static_cast<void>(reader.wait(1ms));
      }
    }
  }

  // Returns after the last order's answer.
  CatchUp read_messages(OutputReader& reader) const {
    ::pthread_setname_np(::pthread_self(), "answer-reader");
    std::vector<std::uint64_t> last_indexes(workload_.firm_count);
    std::uint64_t message_count = 0;
    const auto read_next_messages = [&] {
      const std::uint64_t previous_count = message_count;
      for (const MonotonicTime deadline = Clock::now() + kTimeout;
           message_count == previous_count && message_count != order_count_;) {
        if (Clock::now() > deadline) throw std::runtime_error("timeout: an answer is missing");
        for (const OutputMessage& message : reader.wait(1ms)) {
          if (std::exchange(last_indexes.at(message.firm), message.index) >= message.index) {
            throw std::runtime_error(fmt::format("index {} is out of order", message.index));
          }
          ++message_count;
        }
      }
    };
    read_next_messages();
    const MonotonicTime start_time = Clock::now();
    std::this_thread::sleep_for(pause_);
    const MonotonicTime resume_time = Clock::now();
    const auto count_due_messages = [&] {
      return workload_.rate *
             Seconds(std::min(Clock::now() - start_time, workload_.duration) - kMaxLag).count();
    };
    while (static_cast<double>(message_count) < count_due_messages()) read_next_messages();
    const CatchUp result{message_count, Clock::now() - resume_time};
    while (message_count != order_count_) read_next_messages();
    return result;
  }

  BenchmarkOptions options_{.generator = {.is_spinning = true}};
  PoissonOptions workload_{.duration = 2s, .payload_size = 64};
  Duration pause_ = 500ms;
  // Known once the run has ended.
  std::atomic<std::uint64_t> order_count_ = UINT64_MAX;
};

}  // namespace
}  // namespace slotlog::bench

int main(int argument_count, char** arguments) {
  slotlog::bench::CatchUpCommand command;
  return slotlog::cli::run_program("Measures how fast an OutputReader catches up after a pause",
                                   command, argument_count, arguments);
}
