#include "link/tls_link.h"

#include <sys/epoll.h>

#include <algorithm>
#include <cstring>
#include <utility>

namespace slotlog::link {
namespace {

using Status = TlsStream::Status;

// A segment is at most this fraction of its ring, so that it fits beside the longest record.
constexpr std::size_t kSegmentsPerRing = 4;

}  // namespace

TlsLink::TlsLink(Connection::Handle connection, const LinkParameters& parameters, TlsStream stream)
    : Link(std::move(connection), parameters),
      stream_(std::move(stream)),
      outbound_slot_count_(parameters.outbound_ring_bytes / ring::kLineSize),
      mirror_(get_connection().get_inbound_region(),
              make_link_geometry(parameters.inbound_ring_bytes)),
      inbound_slot_count_(parameters.inbound_ring_bytes / ring::kLineSize) {
  // Segments may have arrived together with the handshake's last frame.
  store_buffered_input();
}

// Sends at most one output buffer per call. The poller continues with any backlog.
void TlsLink::transmit_output() {
  if (is_closed()) return;
  const ring::Position end = get_writer().get_position();
  if (end - next_send_position_ > outbound_slot_count_) {
    next_send_position_ = end - outbound_slot_count_;
  }
  while (next_send_position_ != end && stream_.has_write_capacity() && !is_closed()) {
    next_send_position_ +=
        encrypt_segment(next_send_position_, get_writer().get_written_slots(next_send_position_));
  }
  // If sending failed, so will receiving, after the input that has already arrived.
  const Status status = stream_.send_ciphertext();
  set_write_interest(status != Status::kDone || next_send_position_ != end);
}

std::size_t TlsLink::encrypt_segment(ring::Position position, ByteSpan slots) {
  const std::size_t slot_count = std::min(
      {slots.size() / ring::kLineSize, kMaxSegmentSlots, outbound_slot_count_ / kSegmentsPerRing});
  const std::size_t size = slot_count * ring::kLineSize;
  Segment segment;
  segment.header = {position, static_cast<std::uint32_t>(slot_count)};
  std::memcpy(segment.slots.data(), slots.data(), size);
  const ByteSpan plaintext = std::as_bytes(std::span(&segment, 1));
  if (!stream_.write_plaintext(plaintext.first(sizeof(SegmentHeader) + size))) {
    get_connection().close();
  }
  return slot_count;
}

void TlsLink::flush_raw_slots(ring::Position position, std::size_t slot_count) {
  transmit_output();
  const ring::Position end = position + slot_count;
  while (position != end && stream_.has_write_capacity() && !is_closed()) {
    const ByteSpan slots =
        get_send_ring_memory().subspan(position % outbound_slot_count_ * ring::kLineSize);
    position += encrypt_segment(
        position, slots.first(std::min(slots.size(), (end - position) * ring::kLineSize)));
  }
  transmit_output();
}

void TlsLink::handle_socket_event(std::uint32_t epoll_events) {
  if ((epoll_events & EPOLLOUT) != 0) transmit_output();
  if ((epoll_events & ~std::uint32_t{EPOLLOUT}) == 0) return;
  const Status status = stream_.receive_ciphertext();
  store_buffered_input();
  if (status == Status::kFailed) get_connection().close();
}

void TlsLink::resume_input() {
  if (!would_overrun_reader()) store_buffered_input();
}

void TlsLink::store_buffered_input() {
  Status status = Status::kDone;
  while ((status = read_segment()) == Status::kDone && !would_overrun_reader()) {
    mirror_.store_slots(input_.header.position, ByteSpan(input_.slots).first(slots_size_));
    header_size_ = 0;
    slots_size_ = 0;
  }
  set_deferred_input(status == Status::kDone);
  if (status == Status::kFailed) get_connection().close();
}

Status TlsLink::read_segment() {
  const Status status =
      stream_.read_plaintext(std::as_writable_bytes(std::span(&input_.header, 1)), header_size_);
  if (status != Status::kDone) return status;
  if (input_.header.slot_count > kMaxSegmentSlots) return Status::kFailed;
  return stream_.read_plaintext(
      std::span(input_.slots).first(input_.header.slot_count * ring::kLineSize), slots_size_);
}

// A segment waits, and TCP holds the sender back, only while the reader can make progress.
bool TlsLink::would_overrun_reader() const {
  const ring::Position end = input_.header.position + input_.header.slot_count;
  return end - get_reader().get_position() > inbound_slot_count_ && has_input();
}

}  // namespace slotlog::link
