// slotlog-simulator: runs the consensus, memory-node and client logic under seeded faults.
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <charconv>
#include <csignal>
#include <mutex>
#include <thread>

#include "base/errors.h"
#include "cli/command.h"
#include "simulation/campaign/run_plan.h"
#include "simulation/campaign/seeded_run.h"

namespace slotlog::simulation {
namespace {

thread_local std::uint64_t current_seed = 0;

// Names the seed of a failed assertion or a memory fault, then lets the signal end the process.
void report_fatal_signal(int signal_number) {
  std::array<char, 64> text{};
  const auto result = fmt::format_to_n(text.data(), text.size(), "seed {}: fatal signal {}\n",
                                       current_seed, signal_number);
  static_cast<void>(::write(STDERR_FILENO, text.data(), result.size) < 0);
  std::signal(signal_number, SIG_DFL);
}

// Includes both limits.
struct SeedRange {
  std::uint64_t first = 0;
  std::uint64_t last = 0;
};

SeedRange parse_seed_range(std::string_view text) {
  const auto parse_seed = [](std::string_view digits, std::uint64_t& seed) {
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), seed);
    return error == std::errc{} && end == digits.end();
  };
  SeedRange range;
  const std::size_t separator = text.find("..");
  if (separator == std::string_view::npos || !parse_seed(text.substr(0, separator), range.first) ||
      !parse_seed(text.substr(separator + 2), range.last) || range.first > range.last) {
    throw InputError(fmt::format("--seeds is '{}'; expected FIRST..LAST with FIRST <= LAST", text));
  }
  return range;
}

class SimulatorCommand final : public cli::Command {
 public:
  void add_options(cli::OptionParser& parser) override {
    const cli::Option seed = parser.add_option("--seed", seed_, "Run one seed");
    const cli::Option seeds = parser.add_option("--seeds", seeds_, "Run a range of seeds")
                                  .set_value_name("FIRST..LAST")
                                  .exclude_option(seed);
    parser.add_flag("--trace", is_traced_, "Print every message and event").exclude_option(seeds);
    parser.add_option("--profile", profile_name_, "Skip the seeds of all other profiles")
        .set_choices({kProfileNames.begin(), kProfileNames.end()});
    parser.add_option("--jobs", job_count_, "Threads for --seeds").set_range(1, 1024);
    parser.add_option("--max-failures", max_failure_count_, "Stop after this many failed seeds");
  }

  cli::ExitCode run() override {
    range_ = seeds_ ? parse_seed_range(*seeds_) : SeedRange{seed_, seed_};
    std::setvbuf(stdout, nullptr, _IOLBF, 0);
    std::signal(SIGABRT, report_fatal_signal);
    std::signal(SIGSEGV, report_fatal_signal);
    const auto start_time = std::chrono::steady_clock::now();
    std::vector<std::jthread> threads(job_count_);
    for (std::jthread& thread : threads) thread = std::jthread([this] { run_seeds(); });
    threads.clear();
    print_summary(std::chrono::steady_clock::now() - start_time);
    return failure_count_ == 0 ? cli::ExitCode::kSuccess : cli::ExitCode::kFailure;
  }

 private:
  void run_seeds() {
    for (std::uint64_t offset = 0; (offset = next_offset_++) <= range_.last - range_.first;) {
      current_seed = range_.first + offset;
      const Profile profile = draw_run_plan(current_seed).profile;
      if (profile_name_ && profile_name_ != kProfileNames.at(protocol::get_value(profile)))
        continue;
      const RunResult result = run_seed(current_seed, is_traced_);
      const std::scoped_lock lock(mutex_);
      ++run_count_;
      totals_ += result.statistics;
      if (!result.violation.empty()) {
        fmt::print("seed {}: {}\n", current_seed, result.violation);
        ++failure_count_;
      }
      if (failure_count_ > 0 && failure_count_ >= max_failure_count_) return;
    }
  }

  void print_summary(Seconds elapsed) const {
    fmt::print(
        "{} seeds, {} failed, in {:.1f} s: {:.0f} simulated seconds, {} events, {} faults, "
        "{} views, {} retractions, {} checkpoint installations, {} log entries\n",
        run_count_, failure_count_, elapsed.count(), Seconds(totals_.simulated_time).count(),
        totals_.event_count, totals_.fault_count, totals_.view_count, totals_.retraction_count,
        totals_.installation_count, totals_.entry_count);
  }

  std::uint64_t seed_ = 1;
  std::optional<std::string> seeds_;
  std::optional<std::string> profile_name_;
  bool is_traced_ = false;
  std::uint32_t job_count_ = 1;
  std::uint64_t max_failure_count_ = 10;

  SeedRange range_;
  std::atomic<std::uint64_t> next_offset_ = 0;
  std::mutex mutex_;
  std::uint64_t run_count_ = 0;
  std::uint64_t failure_count_ = 0;
  RunStatistics totals_;
};

}  // namespace
}  // namespace slotlog::simulation

int main(int argument_count, char** arguments) {
  slotlog::simulation::SimulatorCommand command;
  return slotlog::cli::run_program("Runs a simulated cluster under seeded faults", command,
                                   argument_count, arguments);
}
