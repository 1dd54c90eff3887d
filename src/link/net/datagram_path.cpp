#include "link/net/datagram_path.h"

#include <algorithm>
#include <utility>

namespace slotlog::link {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFirstTestInterval = 1ms;

// The interval doubles up to 64 ms, so that a node's links resume together after an outage, or up
// to 1 s on the numerous links of single firms.
unsigned get_max_test_doubling_count(bool has_small_rings) { return has_small_rings ? 10 : 6; }

// A thread's links with small rings share these instants, because each costs a scan of them all.
using TimerTick = std::chrono::milliseconds;

// On a single firm's link, a probe and its reply would double the cost of an order, so the probe
// waits for the next order if that is near.
SendWindow::ProbeDelays choose_probe_delays(bool has_small_rings) {
  return has_small_rings ? SendWindow::ProbeDelays{2ms, 20ms} : SendWindow::ProbeDelays{200us, 4ms};
}

// Links share the socket.
std::uint64_t choose_max_window(const PacketSocket& socket, const InboundRing& inbound) {
  const std::size_t capacity_slots =
      socket.get_properties().receive_capacity_bytes / ring::kLineSize;
  return std::min<std::uint64_t>(
      {SendWindow::kMaxSlots, capacity_slots / 2, inbound.get_slot_count()});
}

}  // namespace

DatagramPath::DatagramPath(DatagramDestination destination, const Options& options,
                           ByteSpan outbound_ring, InboundRing& inbound, OutputQueue& queue)
    : inbound_(&inbound),
      queue_(&queue),
      receive_codec_(options.receive_secret),
      has_small_rings_(options.has_small_rings),
      outbound_slot_count_(outbound_ring.size() / ring::kLineSize),
      window_(outbound_slot_count_, choose_probe_delays(has_small_rings_)),
      max_window_slots_(choose_max_window(*destination.socket, inbound)),
      writer_(std::move(destination), options.send_secret, outbound_ring),
      sender_(options.sender),
      shared_queue_(options.shared_queue) {
  if (sender_) sender_->add_writer(writer_);
}

DatagramPath::~DatagramPath() {
  if (sender_) sender_->remove_writer(writer_);
  if (shared_queue_ != nullptr) shared_queue_->remove_writer(writer_);
  queue_->remove_source(*this);
  queue_->get_bundles().remove_writer(writer_);
}

void DatagramPath::join_bundle(const BundleMembership& membership) {
  queue_->get_bundles().add_writer(writer_, membership);
  if (!sender_) return;
  sender_->remove_writer(writer_);
  sender_->add_writer(writer_, membership);
}

void DatagramPath::start_sending(ring::Position position, MonotonicTime now) {
  is_sending_ = true;
  window_.start_at(position, now);
}

void DatagramPath::send_slots(ring::Position end, MonotonicTime now) {
  window_.add_slots(end, now);
  if (release_slots(now)) queue_request(now);
}

bool DatagramPath::release_slots(MonotonicTime now) {
  if (!window_.release_slots(now)) return false;
  if (window_.take_acknowledgment_request()) ++request_.reply_request_number;
  return true;
}

bool DatagramPath::handle_packet(MutableByteSpan& bytes, MonotonicTime now) {
  const std::optional<Packet> packet = receive_codec_.decode_packet(bytes);
  if (!packet) return false;
  const PacketHeader& header = packet->header;
  request_.echoed_time = std::max(request_.echoed_time, header.send_time.value());
  input_.requests_reply |= (header.flags & PacketHeader::kRequestsReply) != 0;
  if ((header.flags & PacketHeader::kTestsPath) == 0) store_slots(*packet);
  if (header.echoed_time == 0) return true;
  has_passed_test_ = true;
  if (const auto [begin, end] = window_.handle_acknowledgment(header, now); begin != end) {
    request_.repair_end = end;
    input_.repair_slot_count = end - begin;
  }
  return true;
}

void DatagramPath::store_slots(const Packet& packet) {
  const ring::Position position = packet.header.position;
  const std::size_t slot_count = packet.slots.size() / ring::kLineSize;
  inbound_->skip_to(packet.header.oldest_position);
  if (slot_count == 0) return inbound_->note_sent_end(position);
  if (position > announced_limit_ || slot_count > announced_limit_ - position) return;
  inbound_->store_slots(position, packet.slots);
  input_.has_slots = true;
}

// A gap is reported again only in answer to slots, or two ends with gaps would never stop.
std::optional<std::uint64_t> DatagramPath::finish_input(MonotonicTime now) {
  const auto [has_slots, requests_reply, repair_slot_count] = std::exchange(input_, {});
  const ring::Position complete = inbound_->get_complete_position();
  const bool reports_gap =
      inbound_->count_missing_slots() != 0 &&
      (std::exchange(reported_gap_position_, complete) != complete || has_slots);
  const bool is_reply = requests_reply || reports_gap;
  if (is_reply) request_.flags |= PacketHeader::kIsReply;
  if (repair_slot_count != 0) {
    ++request_.repair_number;
    ++request_.reply_request_number;
  }
  const bool has_new_slots = release_slots(now);
  if (repair_slot_count != 0 || (is_reply && !has_slots)) {
    send_directly(now);
  } else if (is_reply || has_new_slots) {
    queue_request(now);
  }
  if (!is_reply && repair_slot_count == 0) return std::nullopt;
  return repair_slot_count;
}

bool DatagramPath::is_window_narrowed() const {
  return get_receive_limit() - inbound_->get_complete_position() < max_window_slots_ * 3 / 4;
}

void DatagramPath::reopen_window(MonotonicTime now) {
  if (get_receive_limit() >= announced_limit_ + max_window_slots_ / 4) queue_request(now);
}

MonotonicTime DatagramPath::get_next_deadline() const {
  const MonotonicTime deadline = has_passed_test_ ? window_.get_probe_time() : test_time_;
  if (!has_small_rings_ || deadline == MonotonicTime::max()) return deadline;
  return std::chrono::ceil<TimerTick>(deadline);
}

bool DatagramPath::handle_timer(MonotonicTime now) {
  if (now < get_next_deadline()) return false;
  if (has_passed_test_) {
    window_.note_probe(now);
  } else {
    test_time_ = now + kFirstTestInterval * (1U << test_count_);
    test_count_ = std::min(test_count_ + 1, get_max_test_doubling_count(has_small_rings_));
  }
  ++request_.reply_request_number;
  send_directly(now);
  return has_passed_test_;
}

void DatagramPath::queue_request(MonotonicTime now) {
  request_.send_time = encode_time(now);
  if (!std::exchange(is_queued_, true)) queue_->add_source(*this);
}

void DatagramPath::send_directly(MonotonicTime now) {
  if (std::exchange(is_queued_, false)) queue_->remove_source(*this);
  request_.send_time = encode_time(now);
  writer_.send_request(take_request());
}

void DatagramPath::post_request() {
  is_queued_ = false;
  writer_.post_request(take_request());
}

// A sender thread could read slots while the writer overwrites them, if the backlog is that long.
void DatagramPath::send_request() {
  const std::uint64_t backlog = window_.get_written_end() - window_.get_unacknowledged().begin;
  if (backlog <= outbound_slot_count_ / 2) {
    const MonotonicTime now = decode_time(request_.send_time);
    if (sender_ && sender_->delegate_request(now, sender_lease_end_)) return;
    if (shared_queue_ != nullptr && shared_queue_->delegate_request(writer_, now)) return;
  }
  queue_->get_bundles().serve_bundle_of(writer_);
}

// Every packet acknowledges the input so far. Until the test has passed, every packet is a test.
DatagramRequest DatagramPath::take_request() {
  const ring::Position complete = inbound_->get_complete_position();
  announced_limit_ = std::max(announced_limit_, get_receive_limit());
  const std::uint64_t window_slots = announced_limit_ - std::min(announced_limit_, complete);
  if (!has_passed_test_) ++request_.reply_request_number;

  DatagramRequest request = request_;
  request_.flags = 0;
  if (!has_passed_test_) request.flags |= PacketHeader::kTestsPath;
  request.begin = window_.get_unacknowledged().begin;
  request.end = window_.get_unacknowledged().end;
  request.has_skipped = window_.has_skipped();
  request.acknowledged_position = complete;
  request.window_slots = static_cast<std::uint16_t>(window_slots);
  request.missing_slots =
      static_cast<std::uint16_t>(std::min(inbound_->count_missing_slots(), window_slots));
  return request;
}

}  // namespace slotlog::link
