// An LD_PRELOAD library. If the file that SLOTLOG_STOP_FILE names exists at a recv of the main
// thread from an IP socket, it deletes the file and stops the process before that call.

#include <sys/socket.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's names are reserved.
extern "C" ssize_t recv(int descriptor, void* buffer, size_t size, int flags) {
  const char* path = secure_getenv("SLOTLOG_STOP_FILE");
  if (path == nullptr) std::abort();
  int domain = AF_UNIX;
  socklen_t domain_size = sizeof(domain);
  getsockopt(descriptor, SOL_SOCKET, SO_DOMAIN, &domain, &domain_size);
  if (domain != AF_UNIX && gettid() == getpid() && unlink(path) == 0 && raise(SIGSTOP) != 0)
    std::abort();
  return recvfrom(descriptor, buffer, size, flags, nullptr, nullptr);
}
