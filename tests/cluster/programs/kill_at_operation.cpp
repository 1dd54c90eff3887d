// An LD_PRELOAD library that sends SIGKILL before the process's file operation with the number
// SLOTLOG_FATAL_OPERATION, counted from 1. It counts the calls that write, sync, rename or remove.

#include <dlfcn.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <string>

namespace {

std::atomic<int> operation_count = 0;

template <class Function, class... Arguments>
auto run_operation(Function* /*type*/, const char* name, Arguments... arguments) {
  const char* fatal_number = secure_getenv("SLOTLOG_FATAL_OPERATION");
  if (fatal_number != nullptr && ++operation_count == std::stoi(fatal_number)) std::raise(SIGKILL);
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name))(arguments...);
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): libc's names are reserved.
extern "C" ssize_t pwrite(int descriptor, const void* buffer, size_t size, off_t offset) {
  return run_operation(pwrite, "pwrite", descriptor, buffer, size, offset);
}

extern "C" int ftruncate(int descriptor, off_t size) noexcept {
  return run_operation(ftruncate, "ftruncate", descriptor, size);
}

extern "C" int fsync(int descriptor) { return run_operation(fsync, "fsync", descriptor); }

extern "C" int fdatasync(int descriptor) {
  return run_operation(fdatasync, "fdatasync", descriptor);
}

extern "C" int rename(const char* source, const char* target) noexcept {
  return run_operation(rename, "rename", source, target);
}

extern "C" int remove(const char* path) noexcept { return run_operation(remove, "remove", path); }

extern "C" int unlink(const char* path) noexcept { return run_operation(unlink, "unlink", path); }
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
