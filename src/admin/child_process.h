#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace slotlog::admin {

struct ExitStatus {
  // Exactly one of the two is set.
  std::optional<int> exit_code;
  std::optional<int> signal_number;

  [[nodiscard]] std::string format_description() const;
  // Whether the child obeyed a shutdown request. One without a handler yet has changed nothing.
  [[nodiscard]] bool is_clean() const;
};

// The executable of this process.
[[nodiscard]] std::filesystem::path get_own_program();

// A running program. It receives SIGTERM when the thread that started it ends, and the destructor
// kills and reaps it.
class ChildProcess {
 public:
  // `arguments` excludes the program name. Both output streams of the child are appended to
  // `log_path`, or go to this process's stderr if that is empty. Throws std::system_error.
  ChildProcess(const std::filesystem::path& program, const std::vector<std::string>& arguments,
               const std::filesystem::path& log_path = {});
  // The same with these descriptors as its stdout and stderr.
  ChildProcess(const std::filesystem::path& program, const std::vector<std::string>& arguments,
               int output_descriptor, int error_descriptor);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  // Does nothing once the exit has been observed.
  void send_signal(int signal_number);
  // Sends SIGTERM, also to a stopped child.
  void request_termination();
  // Returns nothing if the child still runs after `timeout`, which may be zero.
  std::optional<ExitStatus> wait_for_exit(Duration timeout);

 private:
  pid_t pid_ = -1;
  std::optional<ExitStatus> exit_status_;
};

}  // namespace slotlog::admin
