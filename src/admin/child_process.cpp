#include "admin/child_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "base/errors.h"
#include "base/file_descriptor.h"
#include "base/file_owner.h"
#include "base/shutdown_signal.h"

namespace slotlog::admin {
namespace {

constexpr int kExecFailureExitCode = 127;

// Runs between fork and exec, where only async-signal-safe calls are allowed. posix_spawn cannot
// set the parent-death signal.
[[noreturn]] void execute_child(char* const* arguments, int output_descriptor, int error_descriptor,
                                pid_t parent_pid) {
  remove_shutdown_handler();
  sigset_t no_signals;
  sigemptyset(&no_signals);
  if (::sigprocmask(SIG_SETMASK, &no_signals, nullptr) == 0 &&
      ::prctl(PR_SET_PDEATHSIG, SIGTERM) == 0 && ::getppid() == parent_pid &&
      ::dup2(output_descriptor, STDOUT_FILENO) >= 0 &&
      ::dup2(error_descriptor, STDERR_FILENO) >= 0) {
    ::execv(arguments[0], arguments);
  }
  ::_exit(kExecFailureExitCode);
}

pid_t start_child(const std::filesystem::path& program, std::vector<std::string> command,
                  int output_descriptor, int error_descriptor) {
  if (::access(program.c_str(), X_OK) != 0) throw_system_error("executing " + program.string());
  command.insert(command.begin(), program.string());
  std::vector<char*> arguments(command.size() + 1);
  for (std::size_t index = 0; index < command.size(); ++index) {
    arguments[index] = command[index].data();
  }
  const pid_t parent_pid = ::getpid();
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const pid_t pid = ::fork();
  if (pid == 0) execute_child(arguments.data(), output_descriptor, error_descriptor, parent_pid);
  ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  if (pid < 0) throw_system_error("fork");
  return pid;
}

}  // namespace

std::string ExitStatus::format_description() const {
  if (exit_code) return fmt::format("exited with status {}", *exit_code);
  return fmt::format("was killed by signal {}", signal_number.value_or(0));
}

bool ExitStatus::is_clean() const {
  return exit_code == 0 || is_shutdown_signal(signal_number.value_or(0));
}

std::filesystem::path get_own_program() { return std::filesystem::read_symlink("/proc/self/exe"); }

ChildProcess::ChildProcess(const std::filesystem::path& program,
                           const std::vector<std::string>& arguments,
                           const std::filesystem::path& log_path) {
  FileDescriptor log;
  if (!log_path.empty()) {
    log = open_with_inherited_owner(log_path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
    if (!log.is_open()) throw_system_error("opening " + log_path.string());
  }
  const int descriptor = log.is_open() ? log.get() : STDERR_FILENO;
  pid_ = start_child(program, arguments, descriptor, descriptor);
}

ChildProcess::ChildProcess(const std::filesystem::path& program,
                           const std::vector<std::string>& arguments, int output_descriptor,
                           int error_descriptor)
    : pid_(start_child(program, arguments, output_descriptor, error_descriptor)) {}

ChildProcess::~ChildProcess() {
  if (exit_status_) return;
  send_signal(SIGKILL);
  TEMP_FAILURE_RETRY(::waitpid(pid_, nullptr, 0));
}

void ChildProcess::send_signal(int signal_number) {
  if (!exit_status_) ::kill(pid_, signal_number);
}

// SIGCONT comes first: in an exiting process it can discard the SIGSTOP of LeakSanitizer's ptrace,
// which then waits forever.
void ChildProcess::request_termination() {
  send_signal(SIGCONT);
  send_signal(SIGTERM);
}

std::optional<ExitStatus> ChildProcess::wait_for_exit(Duration timeout) {
  const MonotonicTime start = std::chrono::steady_clock::now();
  while (!exit_status_) {
    int status = 0;
    const pid_t result = ::waitpid(pid_, &status, WNOHANG);
    if (result < 0) throw_system_error(fmt::format("waitpid({})", pid_));
    if (result > 0) {
      exit_status_ = WIFEXITED(status) ? ExitStatus{.exit_code = WEXITSTATUS(status)}
                                       : ExitStatus{.signal_number = WTERMSIG(status)};
    } else if (std::chrono::steady_clock::now() - start >= timeout) {
      break;
    } else {
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
    }
  }
  return exit_status_;
}

}  // namespace slotlog::admin
