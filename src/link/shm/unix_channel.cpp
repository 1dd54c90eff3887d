#include "link/shm/unix_channel.h"

#include <sys/socket.h>

#include <utility>

#include "link/os/socket.h"
#include "link/shm/shared_memory_link.h"
#include "link/shm/unix_messages.h"

namespace slotlog::link {

UnixChannel::UnixChannel(FileDescriptor socket, Side side)
    : socket_(std::move(socket)), side_(side) {
  // Otherwise a read would discard an out-of-band message, with its descriptors, unseen.
  try_set_socket_option(socket_.get(), SOL_SOCKET, SO_OOBINLINE, 1);
}

// An unread descriptor keeps its ring allocated, and counts against this user's descriptor limit.
UnixChannel::~UnixChannel() {
  if (socket_.is_open() && inbound_region_.descriptor.is_open() &&
      has_unread_output(socket_.get())) {
    close_after_peer_reads(socket_, std::move(reservation_));
  }
  close_unix_socket(std::move(socket_));
}

// A relay would see the regions' descriptors. If it runs as a third user, the two ends disagree on
// the user ids and both signatures fail.
crypto::Digest UnixChannel::get_context() const {
  std::array<uid_t, 2> user_ids = {::geteuid(), get_peer_user_id(socket_.get())};
  if (side_ == Side::kDialer) std::swap(user_ids[0], user_ids[1]);
  return crypto::compute_digest({std::as_bytes(std::span(user_ids))});
}

bool UnixChannel::send_frame(const HandshakeFrame& frame) {
  const bool has_region = std::exchange(must_send_region_, false);
  return send_unix_message(socket_.get(), frame,
                           has_region ? inbound_region_.descriptor.get() : -1);
}

// A Unix socket delivers a small write whole, so a short frame is a failure.
ChannelStatus UnixChannel::receive_frame(HandshakeFrame& frame) {
  // An acceptor offers its ring only to a dialer that has proved its key.
  const bool expects_region = side_ == Side::kDialer || inbound_region_.descriptor.is_open();
  UnixMessage message = receive_unix_message(socket_.get(), frame, expects_region, reservation_);
  if (message.status == UnixMessage::Status::kPending) return ChannelStatus::kWaitForRead;
  // The ends take turns, so no link starts with a descriptor in flight.
  if (inbound_region_.descriptor.is_open() && has_unread_output(socket_.get()))
    return ChannelStatus::kFailed;
  received_descriptor_ = std::move(message.region);
  return message.size == frame.size() ? ChannelStatus::kDone : ChannelStatus::kFailed;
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
      parameters, side_);
}

}  // namespace slotlog::link
