#pragma once

#include <csignal>
#include <functional>

#include <sys/types.h>

#include "base/bytes.h"

namespace slotlog::ring {

// Runs `action` in a forked process, which shares the test's ring memory. The destructor kills the
// process if it still runs.
class WriterProcess {
 public:
  explicit WriterProcess(const std::function<void()>& action);
  WriterProcess(const WriterProcess&) = delete;
  WriterProcess& operator=(const WriterProcess&) = delete;
  ~WriterProcess();

  void wait_for_exit();

 private:
  pid_t pid_ = 0;
};

inline void run_in_writer_process(const std::function<void()>& action) {
  WriterProcess(action).wait_for_exit();
}

// Suspends the reader at an exact point of its copy: this process's first access to `page` faults,
// and resumes only after `action` has run in a writer process.
class CopyInterruption {
 public:
  CopyInterruption(MutableByteSpan page, const std::function<void()>& action);
  CopyInterruption(const CopyInterruption&) = delete;
  CopyInterruption& operator=(const CopyInterruption&) = delete;
  ~CopyInterruption();

 private:
  static void handle_fault(int signal);

  MutableByteSpan page_;
  int trigger_pipe_[2]{};
  WriterProcess writer_;
  struct sigaction previous_action_ {};
};

}  // namespace slotlog::ring
