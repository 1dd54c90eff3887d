#include "cli/partition_processes.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <list>

#include "admin/child_process.h"
#include "base/errors.h"
#include "base/file_descriptor.h"
#include "base/shutdown_signal.h"
#include "cli/standard_error.h"

namespace slotlog::cli {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int kPollIntervalMs = 20;
constexpr Duration kRestartDelay = std::chrono::seconds(1);
constexpr Duration kBadInputRestartDelay = std::chrono::seconds(3);
constexpr std::string_view kErrorPrefix = "error: ";

// The reading end of a pipe.
class LineReader {
 public:
  // Returns the writing end.
  FileDescriptor open_pipe() {
    std::array<int, 2> ends{};
    if (::pipe2(ends.data(), O_CLOEXEC) != 0) throw_system_error("pipe2");
    pipe_ = FileDescriptor(ends[0]);
    ::fcntl(pipe_.get(), F_SETFL, O_NONBLOCK);
    return FileDescriptor(ends[1]);
  }

  // Reads once, and returns whether that gave data.
  bool read_lines(const std::function<void(const std::string&)>& on_line) {
    if (!pipe_.is_open()) return false;
    std::array<char, 65'536> buffer{};
    const ssize_t size = ::read(pipe_.get(), buffer.data(), buffer.size());
    if (size == 0) pipe_ = FileDescriptor();
    if (size <= 0) return false;
    text_.append(buffer.data(), static_cast<std::size_t>(size));
    std::size_t start = 0;
    for (std::size_t end = 0; (end = text_.find('\n', start)) != std::string::npos;
         start = end + 1) {
      on_line(text_.substr(start, end - start));
    }
    text_.erase(0, start);
    return true;
  }

  [[nodiscard]] pollfd make_request() const { return {.fd = pipe_.get(), .events = POLLIN}; }

 private:
  FileDescriptor pipe_;
  std::string text_;
};

class PartitionProcess {
 public:
  PartitionProcess(PartitionOutcome& outcome, const PartitionRunOptions& options)
      : outcome_(&outcome), options_(&options) {}

  // Returns false once the outcome is final.
  bool poll_process(std::vector<pollfd>& requests) {
    if (!process_ && is_shutdown_requested()) return false;
    if (!process_ && Clock::now() < start_time_) return true;
    if (!process_) start_process();
    if (is_shutdown_requested() && !std::exchange(is_stopping_, true))
      process_->request_termination();
    const std::optional<admin::ExitStatus> status = process_->wait_for_exit({});
    while (read_output() && status) continue;
    if (status) return finish_process(*status);
    requests.push_back(output_.make_request());
    requests.push_back(log_.make_request());
    return true;
  }

  // Whether it waits for a restart after ExitCode::kBadInput.
  [[nodiscard]] bool has_bad_input() const {
    return !process_ && outcome_->exit_code == ExitCode::kBadInput;
  }

 private:
  void start_process() {
    std::vector<std::string> arguments = get_program_arguments();
    std::vector<std::string> added = options_->arguments;
    added.push_back(fmt::format("--partition={}", outcome_->partition));
    added.emplace_back(kMemberFlag);
    // After the subcommand's name, and so before any "--".
    arguments.insert(arguments.begin() + 1, added.begin(), added.end());
    outcome_->error.clear();
    process_.emplace(program_, arguments, output_.open_pipe().get(), log_.open_pipe().get());
  }

  bool read_output() {
    const bool has_output = output_.read_lines([this](const std::string& line) {
      if (!options_->on_line) {
        outcome_->output += line + "\n";
      } else if (!options_->on_line(outcome_->partition, line)) {
        request_shutdown();
      }
    });
    return log_.read_lines([this](const std::string& line) { handle_log_line(line); }) ||
           has_output;
  }

  // The error that ends a command comes last, and may have several lines. A service's children
  // share its stderr and may print the same prefix, so none of its lines waits.
  void handle_log_line(const std::string& line) {
    const bool is_service = options_->restarts_processes;
    if (!is_service && !outcome_->error.empty()) {
      outcome_->error += "\n" + line;
    } else if (!is_service && line.starts_with(kPartitionCountPrefix)) {
      outcome_->partition_count = std::stoi(line.substr(kPartitionCountPrefix.size()));
    } else if (!is_service && line.starts_with(kErrorPrefix)) {
      outcome_->error = line.substr(kErrorPrefix.size());
    } else {
      write_standard_error(fmt::format("partition {}: {}\n", outcome_->partition, line));
      outcome_->error = line.starts_with(kErrorPrefix) ? line.substr(kErrorPrefix.size()) : "";
    }
  }

  bool finish_process(const admin::ExitStatus& status) {
    process_.reset();
    if (options_->restarts_processes && is_stopping_ && status.is_clean()) {
      *outcome_ = {outcome_->partition, ExitCode::kSuccess};
      return false;
    }
    outcome_->exit_code = status.exit_code == 0   ? ExitCode::kSuccess
                          : status.exit_code == 2 ? ExitCode::kBadInput
                                                  : ExitCode::kFailure;
    if (status.exit_code == 0) outcome_->error.clear();
    if (!status.exit_code) outcome_->error = "its process " + status.format_description();
    if (is_shutdown_requested()) return false;
    if (options_->stops_at_failure && status.exit_code != 0) request_shutdown();
    if (!options_->restarts_processes) return false;
    spdlog::error("partition {}: its process {}", outcome_->partition, status.format_description());
    start_time_ = Clock::now() + (has_bad_input() ? kBadInputRestartDelay : kRestartDelay);
    return true;
  }

  PartitionOutcome* outcome_;
  const PartitionRunOptions* options_;
  std::filesystem::path program_ = admin::get_own_program();
  std::optional<admin::ChildProcess> process_;
  LineReader output_;
  LineReader log_;
  MonotonicTime start_time_;
  bool is_stopping_ = false;
};

}  // namespace

std::vector<PartitionOutcome> run_partitions(const std::vector<std::uint32_t>& partitions,
                                             const PartitionRunOptions& options) {
  install_shutdown_handler();
  std::vector<PartitionOutcome> outcomes(partitions.size(), {.error = "interrupted"});
  std::list<PartitionProcess> processes;
  for (std::size_t index = 0; index < partitions.size(); ++index) {
    outcomes[index].partition = partitions[index];
    processes.emplace_back(outcomes[index], options);
  }
  for (;;) {
    std::vector<pollfd> requests;
    processes.remove_if([&](PartitionProcess& process) { return !process.poll_process(requests); });
    if (std::ranges::all_of(processes, &PartitionProcess::has_bad_input)) return outcomes;
    ::poll(requests.data(), requests.size(), kPollIntervalMs);
  }
}

}  // namespace slotlog::cli
