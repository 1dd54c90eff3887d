#include "link/unix_channel.h"

#include <sys/socket.h>

#include <cerrno>
#include <cstring>
#include <utility>

#include "link/shared_memory_link.h"
#include "link/socket.h"

namespace slotlog::link {
namespace {

// Has room for exactly one descriptor; the kernel closes any further ones.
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

FileDescriptor take_descriptor(msghdr& message) {
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  int descriptor = -1;
  if (header != nullptr && header->cmsg_level == SOL_SOCKET && header->cmsg_type == SCM_RIGHTS &&
      header->cmsg_len == CMSG_LEN(sizeof(descriptor))) {
    std::memcpy(&descriptor, CMSG_DATA(header), sizeof(descriptor));
  }
  return FileDescriptor(descriptor);
}

}  // namespace

UnixChannel::UnixChannel(FileDescriptor socket, Side side)
    : socket_(std::move(socket)), side_(side) {}

// A relay would see the regions' descriptors. If it runs as a third user, the two ends disagree on
// the user ids and both signatures fail.
crypto::Digest UnixChannel::get_context() const {
  std::array<uid_t, 2> user_ids = {::geteuid(), get_peer_user_id(socket_.get())};
  if (side_ == Side::kDialer) std::swap(user_ids[0], user_ids[1]);
  return crypto::compute_digest({std::as_bytes(std::span(user_ids))});
}

bool UnixChannel::send_frame(const HandshakeFrame& frame) {
  iovec data{const_cast<std::byte*>(frame.data()), frame.size()};
  msghdr message{.msg_iov = &data, .msg_iovlen = 1};
  DescriptorControl control;
  if (std::exchange(must_send_region_, false)) {
    control.attach_to(message);
    put_descriptor(message, inbound_region_.descriptor.get());
  }
  return ::sendmsg(socket_.get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL) == std::ssize(frame);
}

// A Unix socket delivers a small write whole, so a short frame is a failure.
ChannelStatus UnixChannel::receive_frame(HandshakeFrame& frame) {
  iovec data{frame.data(), frame.size()};
  msghdr message{.msg_iov = &data, .msg_iovlen = 1};
  DescriptorControl control;
  control.attach_to(message);
  const ssize_t count = ::recvmsg(socket_.get(), &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (count < 0) return errno == EAGAIN ? ChannelStatus::kWaitForRead : ChannelStatus::kFailed;
  received_descriptor_ = take_descriptor(message);
  return count == std::ssize(frame) ? ChannelStatus::kDone : ChannelStatus::kFailed;
}

void UnixChannel::create_inbound_ring(std::size_t ring_bytes) {
  inbound_region_ = create_shared_region(SharedMemoryLink::get_region_size(ring_bytes));
  must_send_region_ = true;
  allow_descriptor_passing(socket_.get(), true);
}

bool UnixChannel::attach_outbound_ring(std::size_t ring_bytes) {
  auto mapping = attach_shared_region(received_descriptor_.get(),
                                      SharedMemoryLink::get_region_size(ring_bytes));
  if (mapping) outbound_region_ = std::move(*mapping);
  return mapping.has_value();
}

std::unique_ptr<Link> UnixChannel::create_link(const LinkParameters& parameters,
                                               Connection::Hooks hooks) {
  if (!seal_shared_region(inbound_region_.descriptor.get())) return nullptr;
  return std::make_unique<SharedMemoryLink>(
      Connection::create_handle(std::move(socket_), std::move(inbound_region_.mapping),
                                std::move(outbound_region_), std::move(hooks)),
      parameters);
}

}  // namespace slotlog::link
