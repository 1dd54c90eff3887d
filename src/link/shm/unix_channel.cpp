#include "link/shm/unix_channel.h"

#include <sys/socket.h>
#include <unistd.h>

#include <boost/align/align_up.hpp>
#include <utility>

#include "link/os/socket.h"
#include "link/shm/shared_memory_link.h"
#include "link/shm/unix_messages.h"

namespace slotlog::link {
namespace {

// Whole pages, so that each ring can be unmapped by itself.
std::size_t get_mapped_size(std::size_t ring_bytes) {
  return boost::alignment::align_up(SharedMemoryLink::get_region_size(ring_bytes),
                                    static_cast<std::size_t>(::getpagesize()));
}

std::size_t get_total_size(const LinkParameters& parameters) {
  return get_mapped_size(parameters.inbound_ring_bytes) +
         get_mapped_size(parameters.outbound_ring_bytes);
}

}  // namespace

UnixChannel::UnixChannel(FileDescriptor socket, Side side)
    : socket_(std::move(socket)), side_(side) {
  // Otherwise a read would discard an out-of-band message, with its descriptors, unseen.
  try_set_socket_option(socket_.get(), SOL_SOCKET, SO_OOBINLINE, 1);
}

// An unread descriptor keeps its ring allocated, and counts against this user's descriptor limit.
UnixChannel::~UnixChannel() {
  if (socket_.is_open() && has_unread_region()) {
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
  return send_unix_message(socket_.get(), frame, has_region ? region_.descriptor.get() : -1);
}

// A Unix socket delivers a small write whole, so a short frame is a failure.
ChannelStatus UnixChannel::receive_frame(HandshakeFrame& frame) {
  UnixMessage message = receive_unix_message(
      socket_.get(), frame, /*expects_region=*/side_ == Side::kDialer, reservation_);
  if (message.status == UnixMessage::Status::kPending) return ChannelStatus::kWaitForRead;
  // The ends take turns, so no link starts with a descriptor in flight.
  if (has_unread_region()) return ChannelStatus::kFailed;
  if (side_ == Side::kDialer) region_.descriptor = std::move(message.region);
  return message.size == frame.size() ? ChannelStatus::kDone : ChannelStatus::kFailed;
}

bool UnixChannel::has_unread_region() const {
  return side_ == Side::kAcceptor && region_.descriptor.is_open() &&
         has_unread_output(socket_.get());
}

void UnixChannel::create_inbound_ring(const LinkParameters& parameters) {
  if (side_ == Side::kDialer) return;
  region_ = create_shared_region(get_total_size(parameters));
  must_send_region_ = true;
}

bool UnixChannel::attach_outbound_ring(const LinkParameters& parameters) {
  if (side_ == Side::kAcceptor) return true;
  auto mapping = attach_shared_region(region_.descriptor.get(), get_total_size(parameters));
  if (mapping) region_.mapping = std::move(*mapping);
  return mapping.has_value();
}

std::unique_ptr<Link> UnixChannel::create_link(const LinkParameters& parameters,
                                               Connection::Hooks hooks) {
  const bool is_acceptor = side_ == Side::kAcceptor;
  if (is_acceptor && !seal_shared_region(region_.descriptor.get())) return nullptr;
  Mapping inbound = std::move(region_.mapping);
  Mapping outbound = inbound.split_off(get_mapped_size(
      is_acceptor ? parameters.inbound_ring_bytes : parameters.outbound_ring_bytes));
  if (!is_acceptor) std::swap(inbound, outbound);
  return std::make_unique<SharedMemoryLink>(
      Connection::create_handle(std::move(socket_), std::move(inbound), std::move(outbound),
                                std::move(hooks)),
      parameters, side_);
}

}  // namespace slotlog::link
