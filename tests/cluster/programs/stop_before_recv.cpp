// An LD_PRELOAD library. If the file that SLOTLOG_STOP_FILE names exists at a recv of a
// gateway's worker, it deletes the file and stops the process before that call. While the file
// that SLOTLOG_BLOCK_FILE names exists, only that worker waits.

#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <string_view>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's names are reserved.
extern "C" ssize_t recv(int descriptor, void* buffer, size_t size, int flags) {
  const char* path = secure_getenv("SLOTLOG_STOP_FILE");
  const char* block_path = secure_getenv("SLOTLOG_BLOCK_FILE");
  if (path == nullptr && block_path == nullptr) std::abort();
  std::array<char, 16> thread_name{};
  prctl(PR_GET_NAME, thread_name.data());
  if (std::string_view(thread_name.data()) == "worker") {
    if (path != nullptr && unlink(path) == 0 && raise(SIGSTOP) != 0) std::abort();
    while (block_path != nullptr && access(block_path, F_OK) == 0) usleep(1000);
  }
  return recvfrom(descriptor, buffer, size, flags, nullptr, nullptr);
}
