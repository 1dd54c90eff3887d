#include "link/rdma/rdma_link.h"

#include <sys/epoll.h>

#include <utility>

namespace slotlog::link {

RdmaLink::RdmaLink(Connection::Handle connection, std::unique_ptr<RdmaConnection> rdma_connection,
                   const LinkParameters& parameters, std::unique_ptr<RecordSeal> seal)
    : Link(std::move(connection), parameters),
      rdma_(rdma_connection.get()),
      inbound_slot_count_(parameters.inbound_ring_bytes / ring::kLineSize) {
  set_record_seal(std::move(seal));
  set_event_descriptor(rdma_->get_queue_pair().get_event_descriptor());
  set_deferred_input(true);
  get_connection().watch_remote_peer(std::move(rdma_connection));
}

void RdmaLink::transmit_output() {
  rdma_->get_transmitter().set_end_position(get_writer().get_position());
  resume_output();
}

void RdmaLink::flush_raw_slots(ring::Position position, std::size_t slot_count) {
  transmit_output();
  RingTransmitter& transmitter = rdma_->get_transmitter();
  transmitter.rewind_to(position);
  transmitter.set_end_position(position + slot_count);
  resume_output();
  transmitter.rewind_to(get_writer().get_position());
  transmit_output();
}

// The reader does not learn which slots the writer skipped. After an overrun, it must pass each
// slot once before an old lap in it proves anything.
void RdmaLink::resume_input() {
  const ring::Position position = get_reader().get_position();
  rdma_->set_read_position(position);
  if (get_reader().is_resynchronizing()) return;
  const ring::RefusalCounts counts = get_refusal_counters().get_counts();
  const ring::RefusalCounts previous = std::exchange(previous_counts_, counts);
  // An overrun that follows a torn record at the same position has no count of its own.
  const bool is_overrun = counts.lost_slots != previous.lost_slots &&
                          counts.stale + counts.malformed == previous.stale + previous.malformed;
  if (is_overrun) get_delivered_range().begin = position + inbound_slot_count_;
}

void RdmaLink::resume_output() {
  RingTransmitter& transmitter = rdma_->get_transmitter();
  if (!is_closed()) transmitter.advance_transmission();
  if (rdma_->get_queue_pair().has_failed()) close_link();
  set_deferred_output(!is_closed() && transmitter.has_pending_work());
}

void RdmaLink::handle_socket_event(std::uint32_t epoll_events) {
  if (epoll_events != EPOLLIN) return close_link();
  rdma_->get_queue_pair().consume_event();
  resume_output();
}

// A notice stays in force after the sleep, and costs one needless completion at most.
void RdmaLink::set_reader_sleeping(bool is_sleeping) {
  if (!is_sleeping || is_closed()) return;
  rdma_->get_transmitter().announce_sleep(get_reader().get_position());
  resume_output();
}

}  // namespace slotlog::link
