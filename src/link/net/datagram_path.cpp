#include "link/net/datagram_path.h"

#include <algorithm>
#include <utility>

namespace slotlog::link {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kMaxQuietSlots = 64;
constexpr Duration kMinProbeInterval = 2ms;
constexpr Duration kMaxProbeInterval = 1s;

// The most unacknowledged slots: 256 KiB. It bounds the traffic that TCP's congestion control does
// not see.
constexpr std::uint64_t kMaxWindowSlots = 4096;
// The kernel charges a socket's buffer about twice a packet's size, and links share the buffer.
constexpr std::size_t kBufferBytesPerWindowSlot = 4 * ring::kLineSize;

// Overload makes both ends' passes long. The stream, which costs them several times as much per
// byte, would make that worse. So this timeout applies to a backlog of more than so many slots, and
// to a probe of a path that has delivered datagrams so recently.
constexpr Duration kOverloadTimeout = 5ms;
constexpr std::uint64_t kOverloadSlots = 256;
constexpr Duration kDeliveryLifetime = 100ms;

// How long TCP may wait before it retransmits after a short outage.
constexpr Duration kBypassDuration = 1s;

std::uint16_t choose_receive_window(const UdpSocket& socket, const InboundRing& inbound) {
  const std::size_t buffer_bytes = get_receive_buffer_bytes(socket.descriptor.get());
  return static_cast<std::uint16_t>(std::min<std::uint64_t>(
      {kMaxWindowSlots, buffer_bytes / kBufferBytesPerWindowSlot, inbound.get_slot_count() / 2}));
}

}  // namespace

// On a single firm's link, an acknowledgment in a packet of its own would double the cost of an
// order, so it waits for the commit or the next order. A lost order is noticed at the firm's next
// order or resend, and a lost response delays nothing, because two of three suffice.
DatagramTimers choose_datagram_timers(bool has_small_rings) {
  return has_small_rings ? DatagramTimers{15ms, 10ms, 8ms, 20ms, 256ms}
                         : DatagramTimers{500us, 500us, 250us, 1ms};
}

DatagramPath::DatagramPath(DatagramDestination destination, const Options& options,
                           ByteSpan outbound_ring, InboundRing& inbound)
    : timers_(options.timers),
      inbound_(&inbound),
      receive_codec_(options.receive_secret),
      request_{.window_slots = choose_receive_window(*destination.socket, inbound)},
      max_backlog_slots_(outbound_ring.size() / ring::kLineSize / 2),
      probe_interval_(kMinProbeInterval),
      stall_detector_(options.timers.max_probe_delay),
      writer_(std::move(destination), options.send_secret, outbound_ring),
      sender_(options.sender) {
  if (sender_) sender_->add_writer(writer_);
}

void DatagramPath::release_sender() {
  if (sender_) std::exchange(sender_, nullptr)->remove_writer(writer_);
  writer_.serve_request();
}

void DatagramPath::join_bundle(const BundleMembership& membership) {
  if (!sender_) return;
  sender_->remove_writer(writer_);
  sender_->add_writer(writer_, membership);
}

bool DatagramPath::send_slots(ring::Position end, MonotonicTime now, bool has_stream_backlog) {
  const std::uint64_t flush_slots = end - std::exchange(written_end_, end);
  const std::uint64_t backlog_slots = end - request_.begin;
  const bool is_quiet = now - std::exchange(last_flush_time_, now) > timers_.max_flush_interval &&
                        backlog_slots <= kMaxQuietSlots;
  const bool prefers_stream =
      (is_quiet || has_stream_backlog || flush_slots > kMaxWindowSlots) && now >= bypass_end_;
  if (!can_bypass_stream_ || (!is_usable_ && !prefers_stream)) probe_path(now);
  if (!is_usable_ || prefers_stream || backlog_slots > max_backlog_slots_) return false;
  flushed_end_ = end;
  if (extend_request(now)) post_request(now);
  return true;
}

bool DatagramPath::extend_request(MonotonicTime now) {
  const ring::Position end = std::min(flushed_end_, request_.begin + window_slots_);
  if (std::exchange(request_.end, end) == end) return false;
  if (repair_deadline_ == MonotonicTime::max()) restart_repair_timer(now);
  return true;
}

void DatagramPath::restart_repair_timer(MonotonicTime now) {
  const std::uint64_t backlog_slots = flushed_end_ - request_.begin;
  const bool is_slow = backlog_slots > kOverloadSlots || now < bypass_end_;
  const Duration timeout = std::max(timers_.repair_timeout, is_slow ? kOverloadTimeout : 0ms);
  repair_deadline_ = backlog_slots == 0 ? MonotonicTime::max() : now + timeout;
}

void DatagramPath::probe_path(MonotonicTime now) {
  if (now < next_probe_time_) return;
  next_probe_time_ = now + probe_interval_;
  probe_interval_ = std::min(2 * probe_interval_, kMaxProbeInterval);
  send_probe(now);
}

void DatagramPath::send_probe(MonotonicTime now) {
  request_.probe_token = now.time_since_epoch().count();
  post_request(now);
}

void DatagramPath::note_stream_output(ring::Position end) {
  request_.begin = request_.end = flushed_end_ = end;
  repair_deadline_ = MonotonicTime::max();
  needs_repair_ = false;
}

void DatagramPath::watch_stream(MonotonicTime now) {
  if (can_bypass_stream_) stall_detector_.watch_position(written_end_, now);
}

void DatagramPath::finish_input(MonotonicTime now) {
  if (extend_request(now) || has_new_probe_reply_) post_request(now);
  acknowledge_input(now);
}

bool DatagramPath::handle_packet(MutableByteSpan& bytes, MonotonicTime now) {
  const std::optional<Packet> packet = receive_codec_.decode_packet(bytes);
  if (!packet) return false;
  const auto& [kind, acknowledged, position, window_slots] = packet->header;
  window_slots_ = std::min<std::uint64_t>(window_slots, kMaxWindowSlots);
  handle_acknowledgment(std::min(acknowledged.value(), written_end_), now);
  if (kind == PacketKind::kProbe) {
    request_.probe_reply_token = position;
    has_new_probe_reply_ = true;
  } else if (kind == PacketKind::kProbeReply) {
    handle_probe_reply(position, now);
  } else {
    inbound_->store_datagram_slots(position, packet->slots);
  }
  // A gap below the confirmed position is one that the stream is about to fill.
  needs_repair_ |= kind == PacketKind::kGapReport && acknowledged == request_.begin &&
                   acknowledged != request_.end;
  return true;
}

// Progress through the stream's earlier slots restarts the timer too: the datagrams wait for them.
void DatagramPath::handle_acknowledgment(ring::Position position, MonotonicTime now) {
  if (position <= acknowledged_end_) return;
  acknowledged_end_ = position;
  if (position > request_.begin) {
    // After bypass_stream(), the stream may deliver more than datagrams have repeated.
    request_.begin = position;
    request_.end = std::max(request_.end, position);
    flushed_end_ = std::max(flushed_end_, position);
    delivery_time_ = now;
  }
  stall_detector_.note_acknowledgment(position, now);
  restart_repair_timer(now);
}

// The token is the time of the probe.
void DatagramPath::handle_probe_reply(std::uint64_t token, MonotonicTime now) {
  const Duration round_trip(now.time_since_epoch().count() - token);
  if (round_trip < 0ns) return;
  can_bypass_stream_ = round_trip <= std::max(timers_.max_round_trip, kOverloadTimeout);
  // The stream is slow because the path is, and frequent full-size probes would saturate it.
  if (!can_bypass_stream_) return stall_detector_.stop_watching();
  if (stall_detector_.check_reply(acknowledged_end_, now - round_trip, now)) bypass_stream(now);
  if (round_trip > timers_.max_round_trip && now >= delivery_time_ + kDeliveryLifetime) return;
  is_usable_ = true;
  probe_interval_ = kMinProbeInterval;
}

void DatagramPath::bypass_stream(MonotonicTime now) {
  if (written_end_ - acknowledged_end_ > max_backlog_slots_) return;
  is_usable_ = true;
  bypass_end_ = now + kBypassDuration;
  request_.begin = request_.end = acknowledged_end_;
  ++request_.rewind_count;
  flushed_end_ = written_end_;
  restart_repair_timer(now);
}

void DatagramPath::acknowledge_input(MonotonicTime now) {
  const ring::Position complete = inbound_->get_complete_position();
  if (inbound_->has_gap() && std::exchange(reported_gap_position_, complete) != complete) {
    return post_request(now);
  }
  if (std::min(complete, inbound_->get_datagram_end()) <= request_.acknowledged_position) return;
  if (complete - request_.acknowledged_position >= request_.window_slots / 4U) {
    post_request(now);
  } else {
    acknowledgment_deadline_ =
        std::min(acknowledgment_deadline_, now + timers_.acknowledgment_delay);
  }
}

void DatagramPath::handle_timers(MonotonicTime now) {
  if (now >= acknowledgment_deadline_) post_request(now);
  if (now >= stall_detector_.get_probe_time()) {
    stall_detector_.note_probe(now);
    send_probe(now);
  }
  if (now < repair_deadline_) return;
  watch_stream(now);
  repair_deadline_ = MonotonicTime::max();
  is_usable_ = false;
  needs_repair_ = true;
}

MonotonicTime DatagramPath::get_next_deadline() const {
  return std::min({acknowledgment_deadline_, repair_deadline_, stall_detector_.get_probe_time()});
}

// Every packet acknowledges the input so far.
void DatagramPath::post_request(MonotonicTime now) {
  request_.acknowledged_position = inbound_->get_complete_position();
  request_.has_gap = inbound_->has_gap();
  has_new_probe_reply_ = false;
  acknowledgment_deadline_ = MonotonicTime::max();
  writer_.post_request(request_);
  if (!sender_ || !sender_->delegate_request(now, sender_lease_end_)) writer_.serve_request();
}

}  // namespace slotlog::link
