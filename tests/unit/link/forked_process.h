#pragma once

#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <exception>
#include <system_error>

namespace slotlog::link {

// Runs `body` in a child process, which then exits. Create it before the test starts a thread.
class ForkedProcess {
 public:
  template <typename Body>
  explicit ForkedProcess(Body body) : id_(::fork()) {
    if (id_ < 0) throw std::system_error(errno, std::generic_category(), "fork");
    if (id_ > 0) return;
    try {
      body();
    } catch (...) {
      std::terminate();
    }
    ::_exit(0);
  }
  ForkedProcess(const ForkedProcess&) = delete;
  ForkedProcess& operator=(const ForkedProcess&) = delete;
  ~ForkedProcess() {
    if (try_reap()) return;
    ::kill(id_, SIGKILL);
    ::waitpid(id_, nullptr, 0);
  }

  bool try_reap() { return is_reaped_ = is_reaped_ || ::waitpid(id_, nullptr, WNOHANG) == id_; }

 private:
  pid_t id_;
  bool is_reaped_ = false;
};

}  // namespace slotlog::link
