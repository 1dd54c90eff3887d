#pragma once

#include "base/time.h"
#include "link/datagram_socket.h"
#include "link/inbound_ring.h"
#include "ring/ring_writer.h"

namespace slotlog::link {

// The low-latency path of a NetworkLink. It sends short flushes as datagrams while they are being
// acknowledged promptly. It never retransmits: for lost datagrams, long flushes and slow or
// congested paths, the link sends everything from get_confirmed_position() over its TLS stream.
class DatagramPath {
 public:
  DatagramPath(FileDescriptor socket, PacketCodec codec, std::size_t max_sender_threads,
               InboundRing& inbound);

  [[nodiscard]] int get_descriptor() const { return socket_.get_descriptor(); }

  // Sends the writer's new slots. Returns false if the stream must send instead.
  [[nodiscard]] bool send_slots(const ring::RingWriter& writer, MonotonicTime now);
  // Slots before this position were acknowledged or given to the stream.
  [[nodiscard]] ring::Position get_confirmed_position() const { return confirmed_position_; }
  void note_stream_output(ring::Position end);

  // Both return true if datagrams were lost and the stream must repeat them.
  [[nodiscard]] bool receive_packets(MonotonicTime now);
  [[nodiscard]] bool handle_timers(MonotonicTime now);
  // Call after slots arrived by either path.
  void acknowledge_input(MonotonicTime now);
  [[nodiscard]] MonotonicTime get_next_deadline() const;

 private:
  void probe_path(MonotonicTime now);
  [[nodiscard]] bool handle_packet(const Packet& packet, MonotonicTime now);
  [[nodiscard]] PacketHeader make_header(PacketKind kind);
  void send_control_packet(PacketKind kind);

  DatagramSocket socket_;
  InboundRing* inbound_;

  bool is_usable_ = false;
  MonotonicTime last_flush_time_;
  MonotonicTime probe_time_;
  Duration probe_interval_;

  ring::Position confirmed_position_ = 0;
  ring::Position sent_position_ = 0;
  MonotonicTime repair_deadline_ = MonotonicTime::max();

  ring::Position reported_position_ = 0;
  ring::Position reported_gap_position_ = UINT64_MAX;
  MonotonicTime acknowledgment_deadline_ = MonotonicTime::max();
};

}  // namespace slotlog::link
