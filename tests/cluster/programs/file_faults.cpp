// An LD_PRELOAD library that injects faults into the files whose paths match a pattern of fnmatch:
//   SLOTLOG_UNREADABLE_FILES  A read fails with SLOTLOG_READ_ERRNO if the file has a second link.
//                             A file that replaces it is therefore readable.
//   SLOTLOG_UNREADABLE_OFFSET If set, only a pread that covers this byte fails.
//   SLOTLOG_READABLE_SIZE     If set, a pread within that many leading bytes succeeds.
//   SLOTLOG_VALID_READ_COUNT  If set, this many of those reads succeed first.
//   SLOTLOG_KILL_AT_WRITE     SIGKILL precedes pwrite.
//   SLOTLOG_KILL_AT_SYNC      SIGKILL precedes a sync.
//   SLOTLOG_BLOCKED_SYNCS     A sync blocks while SLOTLOG_BLOCK_FILE exists.
//   SLOTLOG_BLOCKED_STATS     The same for stat.
//   SLOTLOG_FAILED_WRITES     pwrite fails with EIO while SLOTLOG_BLOCK_FILE exists.
//   SLOTLOG_FAILED_LINKS      link fails with EPERM, as on a file system without hard links.
//   SLOTLOG_NO_RENAME_FLAGS   If set, renameat2 with a flag fails with EINVAL, as on NFS.
//   SLOTLOG_COPIED_SYNCS      A sync copies PATH to PATH.synced: what a power loss would leave.

#include <fcntl.h>
#include <fnmatch.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <string>
#include <thread>

namespace {

namespace fs = std::filesystem;

fs::path get_path(int descriptor) {
  std::error_code ignored;
  return fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor), ignored);
}

bool matches_pattern(int descriptor, const char* variable) {
  const char* pattern = secure_getenv(variable);
  return pattern != nullptr && fnmatch(pattern, get_path(descriptor).c_str(), 0) == 0;
}

void inject_sync_faults(int descriptor) {
  if (matches_pattern(descriptor, "SLOTLOG_KILL_AT_SYNC")) std::raise(SIGKILL);
  const char* block_path = secure_getenv("SLOTLOG_BLOCK_FILE");
  if (block_path != nullptr && matches_pattern(descriptor, "SLOTLOG_BLOCKED_SYNCS")) {
    if (fs::exists(block_path)) std::fputs("file_faults: a sync is blocked\n", stderr);
    while (fs::exists(block_path)) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  if (matches_pattern(descriptor, "SLOTLOG_COPIED_SYNCS")) {
    const fs::path path = get_path(descriptor);
    fs::copy(path, path.string() + ".synced",
             fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  }
}

bool inject_read_fault(int descriptor) {
  struct stat status {};
  const char* error_number = secure_getenv("SLOTLOG_READ_ERRNO");
  if (error_number != nullptr && matches_pattern(descriptor, "SLOTLOG_UNREADABLE_FILES") &&
      fstat(descriptor, &status) == 0 && status.st_nlink > 1) {
    static std::atomic<int> read_count = 0;
    const char* valid_count = secure_getenv("SLOTLOG_VALID_READ_COUNT");
    if (valid_count != nullptr && read_count++ < std::stoi(valid_count)) return false;
    errno = std::stoi(error_number);
    return true;
  }
  return false;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): libc's names are reserved.
extern "C" ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  const char* fault_offset = secure_getenv("SLOTLOG_UNREADABLE_OFFSET");
  const bool covers_offset = fault_offset == nullptr || std::stoul(fault_offset) - offset < size;
  const char* readable_size = secure_getenv("SLOTLOG_READABLE_SIZE");
  const bool is_readable = readable_size != nullptr && offset + size <= std::stoul(readable_size);
  if (covers_offset && !is_readable && inject_read_fault(descriptor)) return -1;
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}

extern "C" ssize_t sendfile(int output, int input, off_t* offset, size_t size) {
  if (inject_read_fault(input)) return -1;
  return syscall(SYS_sendfile, output, input, offset, size);
}

extern "C" ssize_t pwrite(int descriptor, const void* buffer, size_t size, off_t offset) {
  if (matches_pattern(descriptor, "SLOTLOG_KILL_AT_WRITE")) std::raise(SIGKILL);
  const char* block_path = secure_getenv("SLOTLOG_BLOCK_FILE");
  if (block_path != nullptr && matches_pattern(descriptor, "SLOTLOG_FAILED_WRITES") &&
      fs::exists(block_path)) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pwrite64, descriptor, buffer, size, offset);
}

extern "C" int link(const char* source, const char* target) noexcept {
  const char* pattern = secure_getenv("SLOTLOG_FAILED_LINKS");
  if (pattern != nullptr && fnmatch(pattern, source, 0) == 0) {
    errno = EPERM;
    return -1;
  }
  return linkat(AT_FDCWD, source, AT_FDCWD, target, 0);
}

extern "C" int renameat2(int source_directory, const char* source, int target_directory,
                         const char* target, unsigned flags) noexcept {
  if (flags != 0 && secure_getenv("SLOTLOG_NO_RENAME_FLAGS") != nullptr) {
    errno = EINVAL;
    return -1;
  }
  return static_cast<int>(
      syscall(SYS_renameat2, source_directory, source, target_directory, target, flags));
}

extern "C" int stat(const char* path, struct stat* status) noexcept {
  const char* pattern = secure_getenv("SLOTLOG_BLOCKED_STATS");
  const char* block_path = secure_getenv("SLOTLOG_BLOCK_FILE");
  if (pattern != nullptr && block_path != nullptr && fnmatch(pattern, path, 0) == 0) {
    while (access(block_path, F_OK) == 0)
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return fstatat(AT_FDCWD, path, status, 0);
}

extern "C" int fsync(int descriptor) {
  inject_sync_faults(descriptor);
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}

extern "C" int fdatasync(int descriptor) {
  inject_sync_faults(descriptor);
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
