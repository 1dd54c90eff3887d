#pragma once

#include <cstdint>
#include <memory>

#include "base/bytes.h"
#include "base/file_descriptor.h"

// Messages on a connected Unix stream socket whose peer is not trusted. The peer can attach a
// descriptor whose last close blocks, such as a lingering socket. Reading such a message, or
// closing the socket that holds it, would be that last close. Every close of a FUSE file can block.
namespace slotlog::link {

struct UnixMessage {
  enum class Status : std::uint8_t { kReceived, kPending, kFailed };

  Status status = Status::kFailed;
  std::size_t size = 0;
  // A memfd, if the message carried one.
  FileDescriptor region;
};

// Sends all of `bytes` or returns false. A `descriptor` that is not negative is attached.
bool send_unix_message(int socket, ByteSpan bytes, int descriptor = -1);

// Fails, and leaves the message in the socket, if it carries anything but one expected memfd. A
// refused descriptor keeps `reservation` alive for as long as its close blocks.
[[nodiscard]] UnixMessage receive_unix_message(int socket, MutableByteSpan buffer,
                                               bool expects_region,
                                               const std::shared_ptr<void>& reservation = nullptr);

// Whether the peer has neither read everything that was sent nor closed its socket.
[[nodiscard]] bool has_unread_output(int socket);

// Never waits for the descriptors in unread messages.
void close_unix_socket(FileDescriptor socket);

}  // namespace slotlog::link
