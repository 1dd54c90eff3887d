#include "link/os/socket_relay.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <future>
#include <system_error>

#include "base/file_descriptor.h"
#include "link/os/background_thread.h"

namespace slotlog::link {
namespace {

// The calls bypass libc, where ThreadSanitizer would take the numbers for other threads' files.
bool relay_input(int source, int target) {
  std::array<std::byte, 1024> buffer{};
  const long size =
      ::syscall(SYS_recvfrom, source, buffer.data(), buffer.size(), MSG_DONTWAIT, nullptr, nullptr);
  if (size <= 0) return size < 0 && errno == EAGAIN;
  return ::syscall(SYS_sendto, target, buffer.data(), size, MSG_DONTWAIT | MSG_NOSIGNAL, nullptr,
                   0) == size;
}

void relay_until_closed(int first, int second) {
  std::array<pollfd, 2> requests{
      {{.fd = first, .events = POLLIN}, {.fd = second, .events = POLLIN}}};
  while (relay_input(first, second) && relay_input(second, first)) {
    ::syscall(SYS_ppoll, requests.data(), requests.size(), nullptr, nullptr, 0);
  }
}

}  // namespace

bool move_socket_to_relay(int socket) try {
  std::array<int, 2> pair{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, pair.data()) != 0) {
    return false;
  }
  const FileDescriptor caller_end(pair[0]);
  const FileDescriptor relay_end(pair[1]);
  const auto isolation = std::make_shared<std::promise<bool>>();
  std::future<bool> is_isolated = isolation->get_future();
  start_background_thread("link-relay", [isolation, socket, end = relay_end.get()] {
    const bool has_own_table = isolate_descriptors(socket, end);
    isolation->set_value(has_own_table);
    if (has_own_table) relay_until_closed(socket, end);
  }).detach();
  // With both descriptors open, dup3() cannot fail.
  return is_isolated.get() && ::dup3(caller_end.get(), socket, O_CLOEXEC) >= 0;
} catch (const std::system_error&) {
  return false;
}

}  // namespace slotlog::link
