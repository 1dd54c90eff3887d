#include "link/os/close_on_fork.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/eventfd.h>
#include <sys/stat.h>

#include <map>
#include <mutex>
#include <utility>

#include "base/file_descriptor.h"

namespace slotlog::link {
namespace {

using FileIdentity = std::pair<dev_t, ino_t>;

constinit std::mutex descriptor_mutex;
// Never destroyed, because the dialer thread may run while the process exits.
constinit std::map<int, FileIdentity>* marked_descriptors = nullptr;

FileIdentity get_file_identity(int descriptor) {
  struct stat status {};
  ::fstat(descriptor, &status);
  return {status.st_dev, status.st_ino};
}

// The numbers stay in use, because inherited objects still refer to them.
void replace_marked_descriptors() {
  const std::lock_guard lock(descriptor_mutex, std::adopt_lock);
  if (marked_descriptors == nullptr) return;
  const FileDescriptor placeholder(::eventfd(0, EFD_CLOEXEC));
  for (const auto& [descriptor, identity] : *marked_descriptors) {
    if (get_file_identity(descriptor) == identity) ::dup3(placeholder.get(), descriptor, O_CLOEXEC);
  }
}

// Registered at load time, so that it locks the mutex only after the dialer thread has paused.
[[maybe_unused]] const int kRegistrationResult = ::pthread_atfork(
    [] { descriptor_mutex.lock(); }, [] { descriptor_mutex.unlock(); }, replace_marked_descriptors);

}  // namespace

void set_close_on_fork(int descriptor) {
  const std::lock_guard lock(descriptor_mutex);
  if (marked_descriptors == nullptr) marked_descriptors = new std::map<int, FileIdentity>();
  (*marked_descriptors)[descriptor] = get_file_identity(descriptor);
}

void clear_close_on_fork(int descriptor) {
  const std::lock_guard lock(descriptor_mutex);
  if (marked_descriptors != nullptr) marked_descriptors->erase(descriptor);
}

std::unique_lock<std::mutex> delay_fork() { return std::unique_lock(descriptor_mutex); }

}  // namespace slotlog::link
