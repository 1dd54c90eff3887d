#include "storage/maintenance/archive_process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/file.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <vector>

#include "base/errors.h"

namespace slotlog::storage {
namespace {

constexpr int kSignalStatusBase = 128;
// The highest descriptor that every /bin/sh can redirect.
constexpr int kInheritedDescriptor = 9;
constexpr const char* kWatchdogScript = "read line <&9; kill -s KILL 0";

// The child joins `process_group`, or starts one if that is 0. It gets default signal handling, and
// no descriptor but stderr and `descriptor`, as kInheritedDescriptor.
struct SpawnSettings {
  SpawnSettings(pid_t process_group, int descriptor) {
    sigset_t signals;
    ::posix_spawnattr_init(&attributes);
    sigemptyset(&signals);
    ::posix_spawnattr_setsigmask(&attributes, &signals);
    sigfillset(&signals);
    ::posix_spawnattr_setsigdefault(&attributes, &signals);
    ::posix_spawnattr_setflags(
        &attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
    ::posix_spawnattr_setpgroup(&attributes, process_group);
    ::posix_spawn_file_actions_init(&actions);
    ::posix_spawn_file_actions_adddup2(&actions, descriptor, kInheritedDescriptor);
    ::posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
    ::posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
    for (int other = STDERR_FILENO + 1; other < kInheritedDescriptor; ++other) {
      ::posix_spawn_file_actions_addclose(&actions, other);
    }
    ::posix_spawn_file_actions_addclosefrom_np(&actions, kInheritedDescriptor + 1);
  }
  SpawnSettings(SpawnSettings&&) = delete;
  ~SpawnSettings() {
    ::posix_spawn_file_actions_destroy(&actions);
    ::posix_spawnattr_destroy(&attributes);
  }

  posix_spawnattr_t attributes{};
  posix_spawn_file_actions_t actions{};
};

// fork() would write-protect the replica's heap, and so put page faults on the commit path.
pid_t spawn_shell(std::vector<std::string> words, const SpawnSettings& settings) {
  words.insert(words.begin(), {"/bin/sh", "-c"});
  std::vector<char*> arguments(words.size() + 1);
  for (std::size_t index = 0; index < words.size(); ++index) arguments[index] = words[index].data();
  pid_t pid = 0;
  errno = ::posix_spawn(&pid, arguments[0], &settings.actions, &settings.attributes,
                        arguments.data(), environ);
  if (errno != 0) throw_system_error("starting archive_command");
  return pid;
}

}  // namespace

ArchiveProcess::ArchiveProcess(const std::string& command,
                               const std::filesystem::path& segment_path,
                               protocol::ReplicaId replica, File lock)
    : lock_(std::move(lock)) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) throw_system_error("starting archive_command");
  const FileDescriptor read_end(ends[0]);
  watchdog_pipe_ = FileDescriptor(ends[1]);
  watchdog_pid_ = spawn_shell({kWatchdogScript}, {0, read_end.get()});
  try {
    pid_ =
        spawn_shell({command, "archive_command", segment_path, std::to_string(get_value(replica))},
                    {watchdog_pid_, lock_.get_descriptor()});
  } catch (const std::system_error&) {
    stop_watchdog();
    throw;
  }
}

ArchiveProcess::~ArchiveProcess() {
  if (pid_ == 0) {
    // A daemon that the command has started must not keep the lock.
    ::flock(lock_.get_descriptor(), LOCK_UN);
  } else {
    ::kill(-watchdog_pid_, SIGKILL);
    // The shell may have executed a program that starts a group of its own, such as `timeout`.
    ::kill(-pid_, SIGKILL);
    TEMP_FAILURE_RETRY(::waitpid(pid_, nullptr, 0));
  }
  stop_watchdog();
}

void ArchiveProcess::stop_watchdog() const {
  ::kill(watchdog_pid_, SIGKILL);
  TEMP_FAILURE_RETRY(::waitpid(watchdog_pid_, nullptr, 0));
}

std::optional<int> ArchiveProcess::poll_exit_status() {
  int status = 0;
  const pid_t result = ::waitpid(pid_, &status, WNOHANG);
  if (result == 0) return std::nullopt;
  pid_ = 0;
  if (result < 0) throw_system_error("waiting for archive_command");
  return WIFEXITED(status) ? WEXITSTATUS(status) : kSignalStatusBase + WTERMSIG(status);
}

}  // namespace slotlog::storage
