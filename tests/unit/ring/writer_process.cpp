#include "unit/ring/writer_process.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <utility>

#include "base/errors.h"

namespace slotlog::ring {
namespace {

std::atomic<CopyInterruption*> active_interruption = nullptr;

// Opens `descriptors` as a pipe. Returns a function that waits for a byte and then runs `action`.
std::function<void()> make_triggered_action(int* descriptors, const std::function<void()>& action) {
  if (pipe(descriptors) != 0) throw_system_error("pipe");
  return [descriptors, action] {
    char byte = 0;
    if (read(descriptors[0], &byte, 1) == 1) action();
  };
}

}  // namespace

WriterProcess::WriterProcess(const std::function<void()>& action) {
  std::fflush(nullptr);  // A sanitizer flushes the child's copy of the buffers on exit.
  pid_ = fork();
  if (pid_ < 0) throw_system_error("fork");
  if (pid_ == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    action();
    _exit(0);
  }
}

WriterProcess::~WriterProcess() {
  if (pid_ > 0) kill(pid_, SIGKILL);
  wait_for_exit();
}

void WriterProcess::wait_for_exit() {
  if (pid_ > 0) waitpid(std::exchange(pid_, 0), nullptr, 0);
}

CopyInterruption::CopyInterruption(MutableByteSpan page, const std::function<void()>& action)
    : page_(page), writer_(make_triggered_action(trigger_pipe_, action)) {
  active_interruption = this;
  struct sigaction handler {};
  handler.sa_handler = handle_fault;
  handler.sa_flags = static_cast<int>(SA_RESETHAND);
  sigaction(SIGSEGV, &handler, &previous_action_);
  if (mprotect(page_.data(), page_.size(), PROT_NONE) != 0) throw_system_error("mprotect");
}

CopyInterruption::~CopyInterruption() {
  sigaction(SIGSEGV, &previous_action_, nullptr);
  for (const int descriptor : trigger_pipe_) close(descriptor);
}

void CopyInterruption::handle_fault(int /*signal*/) {
  CopyInterruption& self = *active_interruption;
  if (write(self.trigger_pipe_[1], "x", 1) != 1) _exit(1);
  self.writer_.wait_for_exit();
  mprotect(self.page_.data(), self.page_.size(), PROT_READ | PROT_WRITE);
}

}  // namespace slotlog::ring
