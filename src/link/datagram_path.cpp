#include "link/datagram_path.h"

#include <algorithm>
#include <utility>

namespace slotlog::link {
namespace {

using namespace std::chrono_literals;

// Datagrams save microseconds, so a quiet link or a slow path does without them and their
// acknowledgments.
constexpr Duration kMaxFlushInterval = 500us;
constexpr Duration kMaxRoundTrip = 500us;
constexpr Duration kMinProbeInterval = 2ms;
constexpr Duration kMaxProbeInterval = 1s;

constexpr Duration kAcknowledgmentDelay = 250us;
constexpr Duration kRepairTimeout = 1ms;
static_assert(kRepairTimeout > kAcknowledgmentDelay + kMaxRoundTrip);

// The most unacknowledged slots: 128 KiB. It bounds the traffic that TCP's congestion control does
// not see.
constexpr std::uint64_t kWindowSlots = 2048;
// A flush that needs more datagrams is cheaper as one write to the stream.
constexpr std::size_t kMaxPacketsPerFlush = 2;

}  // namespace

DatagramPath::DatagramPath(FileDescriptor socket, PacketCodec codec, std::size_t max_sender_threads,
                           InboundRing& inbound)
    : socket_(std::move(socket), std::move(codec), max_sender_threads),
      inbound_(&inbound),
      probe_interval_(kMinProbeInterval) {}

bool DatagramPath::send_slots(const ring::RingWriter& writer, MonotonicTime now) {
  if (now - std::exchange(last_flush_time_, now) > kMaxFlushInterval) return false;
  if (!is_usable_) {
    probe_path(now);
    return false;
  }
  const ring::Position end = writer.get_position();
  const std::size_t max_slot_bytes = socket_.get_max_slot_bytes();
  if (end - confirmed_position_ > kWindowSlots ||
      end - sent_position_ > kMaxPacketsPerFlush * max_slot_bytes / ring::kLineSize) {
    return false;
  }
  while (sent_position_ != end) {
    ByteSpan slots = writer.get_written_slots(sent_position_);
    slots = slots.first(std::min(slots.size(), max_slot_bytes));
    if (!socket_.send_packet({make_header(PacketKind::kData), slots})) return false;
    sent_position_ += slots.size() / ring::kLineSize;
    repair_deadline_ = std::min(repair_deadline_, now + kRepairTimeout);
  }
  return true;
}

void DatagramPath::probe_path(MonotonicTime now) {
  if (now < probe_time_ + probe_interval_) return;
  probe_time_ = now;
  probe_interval_ = std::min(2 * probe_interval_, kMaxProbeInterval);
  socket_.send_padded_packet(make_header(PacketKind::kProbe));
}

void DatagramPath::note_stream_output(ring::Position end) {
  confirmed_position_ = sent_position_ = end;
  repair_deadline_ = MonotonicTime::max();
}

bool DatagramPath::receive_packets(MonotonicTime now) {
  bool needs_repair = false;
  bool needs_probe_reply = false;
  socket_.receive_packets([&](const Packet& packet) {
    needs_repair |= handle_packet(packet, now);
    needs_probe_reply |= packet.header.kind == PacketKind::kProbe;
  });
  if (needs_probe_reply) send_control_packet(PacketKind::kProbeReply);
  acknowledge_input(now);
  return needs_repair;
}

bool DatagramPath::handle_packet(const Packet& packet, MonotonicTime now) {
  const PacketHeader& header = packet.header;
  inbound_->store_datagram_slots(header.position, packet.slots);
  const ring::Position acknowledged =
      std::min(header.acknowledged_position.value(), sent_position_);
  if (acknowledged > confirmed_position_) {
    confirmed_position_ = acknowledged;
    repair_deadline_ = acknowledged == sent_position_ ? MonotonicTime::max() : now + kRepairTimeout;
  }
  if (header.kind == PacketKind::kProbeReply && now - probe_time_ <= kMaxRoundTrip) {
    is_usable_ = true;
    probe_interval_ = kMinProbeInterval;
  }
  // A gap below the confirmed position is one that the stream is about to fill.
  return header.kind == PacketKind::kGapReport && acknowledged == confirmed_position_ &&
         acknowledged != sent_position_;
}

void DatagramPath::acknowledge_input(MonotonicTime now) {
  const ring::Position complete = inbound_->get_complete_position();
  if (inbound_->has_gap() && std::exchange(reported_gap_position_, complete) != complete) {
    send_control_packet(PacketKind::kGapReport);
  }
  if (std::min(complete, inbound_->get_datagram_end()) <= reported_position_) return;
  if (complete - reported_position_ >= kWindowSlots / 2) {
    send_control_packet(PacketKind::kData);
  } else {
    acknowledgment_deadline_ = std::min(acknowledgment_deadline_, now + kAcknowledgmentDelay);
  }
}

bool DatagramPath::handle_timers(MonotonicTime now) {
  if (now >= acknowledgment_deadline_) send_control_packet(PacketKind::kData);
  if (now < repair_deadline_) return false;
  repair_deadline_ = MonotonicTime::max();
  is_usable_ = false;
  return true;
}

MonotonicTime DatagramPath::get_next_deadline() const {
  return std::min(acknowledgment_deadline_, repair_deadline_);
}

// Every packet acknowledges the input so far.
PacketHeader DatagramPath::make_header(PacketKind kind) {
  reported_position_ = inbound_->get_complete_position();
  acknowledgment_deadline_ = MonotonicTime::max();
  return {kind, reported_position_, sent_position_};
}

void DatagramPath::send_control_packet(PacketKind kind) {
  socket_.send_packet({make_header(kind), {}});
}

}  // namespace slotlog::link
