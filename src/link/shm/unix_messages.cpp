#include "link/shm/unix_messages.h"

#include <fcntl.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <future>
#include <latch>
#include <memory>
#include <system_error>

#include "link/os/background_thread.h"
#include "link/os/socket.h"

namespace slotlog::link {
namespace {

// Has room for exactly one descriptor.
struct DescriptorControl {
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(int))> bytes{};

  void attach_to(msghdr& message) {
    message.msg_control = bytes.data();
    message.msg_controllen = CMSG_LEN(sizeof(int));
  }
};

void put_descriptor(msghdr& message, int descriptor) {
  auto* header = static_cast<cmsghdr*>(message.msg_control);
  header->cmsg_level = SOL_SOCKET;
  header->cmsg_type = SCM_RIGHTS;
  header->cmsg_len = CMSG_LEN(sizeof(descriptor));
  std::memcpy(CMSG_DATA(header), &descriptor, sizeof(descriptor));
}

int take_descriptor(msghdr& message) {
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  int descriptor = -1;
  if (header != nullptr && header->cmsg_level == SOL_SOCKET && header->cmsg_type == SCM_RIGHTS &&
      header->cmsg_len == CMSG_LEN(sizeof(descriptor))) {
    std::memcpy(&descriptor, CMSG_DATA(header), sizeof(descriptor));
  }
  return descriptor;
}

struct PeekedMessage {
  long size = 0;
  // The caller closes it unless it is negative.
  int descriptor = -1;
  bool has_more_descriptors = false;
};

// A peek only borrows the descriptors that it does not accept. The calls here and below bypass
// libc, where ThreadSanitizer would take an isolated thread's numbers for other threads' files.
PeekedMessage peek_message(int socket, MutableByteSpan buffer, bool accepts_descriptor) {
  iovec data{buffer.data(), buffer.size()};
  msghdr message{.msg_iov = &data, .msg_iovlen = 1};
  DescriptorControl control;
  if (accepts_descriptor) control.attach_to(message);
  const long size =
      ::syscall(SYS_recvmsg, socket, &message, MSG_PEEK | MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (size <= 0) return {size};
  return {size, take_descriptor(message), (message.msg_flags & MSG_CTRUNC) != 0};
}

// Only a thread with a descriptor table of its own accepts an unknown descriptor. So no other
// thread, child process or exit has to close it.
bool carries_one_memfd(int socket, MutableByteSpan buffer,
                       const std::shared_ptr<void>& reservation) {
  const auto verdict = std::make_shared<std::promise<bool>>();
  std::future<bool> future = verdict->get_future();
  std::thread thread =
      start_background_thread("link-inspector", [socket, buffer, verdict, reservation] {
        isolate_descriptors(socket, socket);
        const PeekedMessage message = peek_message(socket, buffer, /*accepts_descriptor=*/true);
        verdict->set_value(!message.has_more_descriptors &&
                           ::syscall(SYS_fcntl, message.descriptor, F_GET_SEALS) >= 0);
        if (message.descriptor >= 0) ::syscall(SYS_close, message.descriptor);
      });
  const bool is_memfd = future.get();
  if (is_memfd) {
    thread.join();
  } else {
    thread.detach();
  }
  return is_memfd;
}

bool has_unread_bytes(int socket) {
  int size = 0;
  return ::ioctl(socket, FIONREAD, &size) == 0 && size > 0;
}

// The kernel does not linger in a thread that is exiting. So a thread takes a private copy of the
// descriptor table, and ends while it holds the last reference to `socket`.
void close_in_exiting_thread(FileDescriptor socket) {
  struct Steps {
    std::latch has_copied{1};
    std::latch has_closed{1};
  };
  const auto steps = std::make_shared<Steps>();
  start_background_thread("link-closer", [steps] {
    ::close_range(~0U, ~0U, CLOSE_RANGE_UNSHARE);
    steps->has_copied.count_down();
    steps->has_closed.wait();
  }).detach();
  steps->has_copied.wait();
  socket = {};
  steps->has_closed.count_down();
}

}  // namespace

bool send_unix_message(int socket, ByteSpan bytes, int descriptor) {
  iovec data{const_cast<std::byte*>(bytes.data()), bytes.size()};
  msghdr message{.msg_iov = &data, .msg_iovlen = 1};
  DescriptorControl control;
  if (descriptor >= 0) {
    control.attach_to(message);
    put_descriptor(message, descriptor);
  }
  ssize_t size = ::sendmsg(socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (size < 0 && errno == ETOOMANYREFS) {
    // The descriptor limit also bounds those that this user's processes have in flight.
    raise_descriptor_limit();
    size = ::sendmsg(socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
  }
  return size == std::ssize(bytes);
}

UnixMessage receive_unix_message(int socket, MutableByteSpan buffer, bool expects_region,
                                 const std::shared_ptr<void>& reservation) {
  using Status = UnixMessage::Status;
  PeekedMessage message = peek_message(socket, buffer, /*accepts_descriptor=*/false);
  if (message.size <= 0)
    return {message.size < 0 && errno == EAGAIN ? Status::kPending : Status::kFailed};
  if (message.has_more_descriptors && expects_region &&
      carries_one_memfd(socket, buffer, reservation)) {
    message = peek_message(socket, buffer, /*accepts_descriptor=*/true);
  }
  FileDescriptor region(message.descriptor);
  if (message.size <= 0 || message.has_more_descriptors ||
      ::recv(socket, buffer.data(), message.size, MSG_DONTWAIT) != message.size) {
    return {};
  }
  return {Status::kReceived, static_cast<std::size_t>(message.size), std::move(region)};
}

bool has_unread_output(int socket) {
  int size = 0;
  return ::ioctl(socket, SIOCOUTQ, &size) == 0 && size > 0;
}

void close_unix_socket(FileDescriptor socket) try {
  if (!socket.is_open()) return;
  // From here on the peer cannot add messages.
  ::shutdown(socket.get(), SHUT_RDWR);
  std::array<std::byte, 1024> discarded;
  static_cast<void>(receive_unix_message(socket.get(), discarded, /*expects_region=*/false));
  if (has_unread_bytes(socket.get())) close_in_exiting_thread(std::move(socket));
} catch (const std::system_error&) {
  return;  // No thread could start, and unwinding has closed the socket.
}

}  // namespace slotlog::link
