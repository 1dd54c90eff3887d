#include "link/net/network_link.h"

#include <sys/epoll.h>

#include <algorithm>
#include <utility>

#include "link/os/background_thread.h"
#include "link/os/socket_relay.h"
#include "link/poller.h"

namespace slotlog::link {
namespace {

using Status = TlsStream::Status;

// A segment is at most this fraction of its ring, so that it fits beside the longest record.
constexpr std::size_t kSegmentsPerRing = 4;

// One call decrypts this much input at most, so that a busy peer cannot hold the thread.
constexpr Duration kMaxWorkPerCall = std::chrono::microseconds(25);
// Covers the packets that acknowledge one flush.
constexpr Duration kAcknowledgmentCredit = 4 * estimate_decryption_work(kPacketOverheadBytes);
constexpr std::size_t kMaxFinalPolls = 8;

constexpr std::size_t kLargeRingBytes = std::size_t{1} << 20;
// A single firm's rings are smaller than this.
constexpr std::size_t kMinNodeRingBytes = std::size_t{256} << 10;

// A lane has hundreds of firms, and no two share a datagram.
bool benefits_from_sender(const LinkParameters& parameters) {
  return parameters.peer.role != Role::kFirm && parameters.link_index != kBulkLinkIndex;
}

// A lane is too busy to forward firms' packets without delaying them more than a bundle saves.
bool can_be_bundled(const LinkParameters& parameters) {
  return parameters.peer.role == Role::kReplica && parameters.link_index != kBulkLinkIndex;
}

crypto::Digest export_datagram_secret(const TlsStream& stream, bool is_for_acceptor) {
  return stream.export_secret(is_for_acceptor ? "EXPORTER-slotlog-acceptor-datagrams"
                                              : "EXPORTER-slotlog-dialer-datagrams");
}

}  // namespace

NetworkLink::NetworkLink(Connection::Handle connection, const LinkParameters& parameters,
                         TlsStream stream, const NetworkOptions& options)
    : Link(std::move(connection), parameters),
      stream_(std::move(stream)),
      outbound_slot_count_(parameters.outbound_ring_bytes / ring::kLineSize),
      heartbeat_time_(get_next_heartbeat_time(MonotonicTime::clock::now())),
      inbound_(get_connection().get_inbound_region(),
               make_link_geometry(parameters.inbound_ring_bytes), get_reader(),
               get_delivered_range()),
      may_open_datagram_path_(options.use_datagrams && get_peer().role != Role::kSubscriber &&
                              get_peer().role != Role::kOperator &&
                              get_peer().role != Role::kGateway),
      accepts_bundles_(options.accepts_bundles && can_be_bundled(parameters)),
      has_small_rings_(std::min(parameters.inbound_ring_bytes, parameters.outbound_ring_bytes) <
                       kMinNodeRingBytes),
      is_client_(get_peer().role == Role::kReplica && !stream_.is_acceptor() &&
                 !parameters.is_between_replicas),
      max_sender_threads_(benefits_from_sender(parameters) ? options.max_sender_threads : 0) {
  if (std::max(parameters.inbound_ring_bytes, parameters.outbound_ring_bytes) >= kLargeRingBytes) {
    stream_.enlarge_buffers();
  }
  if (!has_small_rings_) use_short_timers();
  // Segments may have arrived together with the handshake's last frame.
  store_buffered_input();
}

// TLS framing counts as slots, so `transmitted_end` is too low by under half of the backlog.
SendProgress NetworkLink::get_send_progress() const {
  const ring::Position end = get_writer().get_position();
  const ring::Position acknowledged_end = datagrams_ ? datagrams_->get_acknowledged_end() : 0;
  if (acknowledged_end >= stream_position_ && !has_stream_backlog_) return {end, end};
  const std::size_t unsent_bytes =
      stream_.get_buffered_output_bytes() + count_unsent_bytes(get_connection().get_socket());
  if (unsent_bytes == 0 && !has_stream_backlog_) return {end, end};
  const std::uint64_t unsent_slots = (unsent_bytes + ring::kLineSize - 1) / ring::kLineSize;
  return {std::max(acknowledged_end, stream_position_ - std::min(stream_position_, unsent_slots)),
          end};
}

// A relay would add two wake-ups to each record of another link.
void NetworkLink::enable_exit_notification() {
  if (get_link_index() != kExitLinkIndex) return;
  may_open_datagram_path_ = false;
  move_socket_to_relay(get_connection().get_socket());
}

void NetworkLink::handle_poller_entry() { open_datagram_path(); }

// In another poller, the link receives no datagram, and so falls back to the stream.
void NetworkLink::handle_poller_exit() {
  if (datagram_socket_ == nullptr) return;
  datagrams_->release_sender();
  if (inbox_ != nullptr) {
    std::exchange(inbox_, nullptr)->get_dispatcher().remove_receiver(inbox_index_);
  }
  std::exchange(datagram_socket_, nullptr)
      ->remove_receiver(stream_.is_acceptor() ? route_.value_or(Route{}) : kDialerRoute);
}

void NetworkLink::open_datagram_path() {
  const bool is_acceptor = stream_.is_acceptor();
  if (get_poller() == nullptr || (!is_acceptor && !route_)) return;
  if (!std::exchange(may_open_datagram_path_, false)) return;
  const int tcp_socket = get_connection().get_socket();
  const std::optional<ConnectionAddresses> addresses = get_connection_addresses(tcp_socket);
  if (!addresses) return;
  DatagramPoller& poller = get_poller()->get_datagram_poller();
  const TrafficClass traffic_class =
      get_peer().role == Role::kFirm ? TrafficClass::kFirms : TrafficClass::kNodes;
  DatagramSocket* socket = is_acceptor
                               ? poller.open_acceptor_socket(addresses->local, traffic_class)
                               : poller.open_dialer_socket(*addresses);
  if (socket == nullptr) return;
  datagrams_ = std::make_unique<DatagramPath>(
      DatagramDestination{socket->get_socket(), addresses->peer, route_.value_or(kDialerRoute),
                          get_max_udp_payload(tcp_socket)},
      DatagramPath::Options{.send_secret = export_datagram_secret(stream_, is_acceptor),
                            .receive_secret = export_datagram_secret(stream_, !is_acceptor),
                            .timers = choose_datagram_timers(has_small_rings_),
                            .sender = choose_sender_thread()},
      get_send_ring_memory(), inbound_);
  datagrams_->note_stream_output(stream_position_);
  const std::optional<Route> own_route = socket->add_receiver(*this);
  if (!own_route) return datagrams_.reset();
  datagram_socket_ = socket;
  if (is_acceptor) {
    route_ = own_route;
    send_heartbeat();
  }
  if (accepts_bundles_) offer_bundling();
  join_bundle();
}

// A process may hold hundreds of single firms' clients, more than one thread could scan.
std::shared_ptr<SenderThread> NetworkLink::choose_sender_thread() const {
  if (max_sender_threads_ == 0) return nullptr;
  SenderThreadSet& threads = has_small_rings_
                                 ? get_poller()->get_datagram_poller().get_sender_threads()
                                 : get_process_service<SenderThreadSet>();
  return threads.get_thread(get_peer().id, max_sender_threads_);
}

void NetworkLink::offer_bundling() {
  PacketInbox* inbox = get_poller()->get_datagram_poller().get_inbox();
  if (inbox == nullptr) return;
  const std::optional<std::uint16_t> index = inbox->get_dispatcher().add_receiver(*this);
  if (!index) return;
  inbox_ = inbox;
  inbox_index_ = *index;
  send_announcement(inbox->make_offer(*index));
}

// The carrier is the ordering link, whose thread has the least work.
void NetworkLink::join_bundle() {
  if (!datagrams_ || !bundle_offer_) return;
  datagrams_->join_bundle({get_peer_key(), *bundle_offer_, get_link_index()});
}

void NetworkLink::transmit_output() {
  if (is_closed()) return;
  if (!datagrams_) return send_over_stream();
  const MonotonicTime now = MonotonicTime::clock::now();
  const bool uses_datagrams =
      datagrams_->send_slots(get_writer().get_position(), now, has_stream_backlog_);
  if (uses_datagrams) add_input_credit(kAcknowledgmentCredit);
  if (!uses_datagrams || (is_client_ && datagrams_->can_stream_send_sooner(now))) {
    send_over_stream();
    if (count_unsent_bytes(get_connection().get_socket()) > 0) datagrams_->watch_stream(now);
  }
  update_timer();
}

// A node sends at most one output buffer. The poller continues with any backlog.
void NetworkLink::send_over_stream() {
  const ring::Position end = get_writer().get_position();
  if (datagrams_)
    stream_position_ = std::max(stream_position_, datagrams_->get_confirmed_position());
  if (end - stream_position_ > outbound_slot_count_) stream_position_ = end - outbound_slot_count_;
  bool is_socket_full = false;
  do {
    while (stream_position_ != end && stream_.has_write_capacity() && !is_closed()) {
      stream_position_ +=
          encrypt_segment(stream_position_, get_writer().get_written_slots(stream_position_));
    }
    is_socket_full = !stream_.send_ciphertext();
  } while (is_client_ && stream_position_ != end && !is_socket_full && !is_closed());
  if (datagrams_) datagrams_->note_stream_output(stream_position_);
  has_stream_backlog_ = is_socket_full || stream_position_ != end;
  set_write_interest(has_stream_backlog_);
}

std::size_t NetworkLink::encrypt_segment(ring::Position position, ByteSpan slots) {
  const std::size_t slot_count = std::min(
      {slots.size() / ring::kLineSize, kMaxSegmentSlots, outbound_slot_count_ / kSegmentsPerRing});
  const std::size_t size = slot_count * ring::kLineSize;
  Segment segment;
  segment.position = position;
  copy_bytes(slots.first(size), segment.slots.data());
  const ByteSpan plaintext = std::as_bytes(std::span(&segment, 1));
  if (!stream_.write_record(plaintext.first(sizeof(segment.position) + size))) {
    get_connection().close();
  }
  return slot_count;
}

void NetworkLink::flush_raw_slots(ring::Position position, std::size_t slot_count) {
  const bool was_unsent = position >= stream_position_;
  send_over_stream();
  const ring::Position end = position + slot_count;
  if (was_unsent) position = std::clamp(stream_position_, position, end);
  while (position != end && stream_.has_write_capacity() && !is_closed()) {
    const ByteSpan slots =
        get_send_ring_memory().subspan(position % outbound_slot_count_ * ring::kLineSize);
    position += encrypt_segment(
        position, slots.first(std::min(slots.size(), (end - position) * ring::kLineSize)));
  }
  send_over_stream();
}

void NetworkLink::handle_socket_event(std::uint32_t epoll_events) {
  if ((epoll_events & EPOLLOUT) != 0) send_over_stream();
  if ((epoll_events & ~std::uint32_t{EPOLLOUT}) == 0) return;
  const Status status = stream_.receive_ciphertext();
  if (status == Status::kDone) silence_.note_activity();
  store_buffered_input();
  charge_input(kSocketEventWork);
  if (status != Status::kFailed || has_input_backlog_) return;
  // Datagrams that preceded the close may not have been read yet.
  for (std::size_t count = 0; datagram_socket_ != nullptr && count < kMaxFinalPolls; ++count) {
    if (!datagram_socket_->receive_datagrams(MonotonicTime::clock::now())) break;
  }
  get_connection().close();
}

// Anyone can send a packet that fails authentication, so the peer is not charged for it.
bool NetworkLink::handle_packet(MutableByteSpan& bytes, MonotonicTime now) {
  const std::size_t initial_size = bytes.size();
  if (is_closed() || is_input_paused() || !datagrams_->handle_packet(bytes, now)) return false;
  charge_input(estimate_decryption_work(initial_size - bytes.size()));
  return true;
}

void NetworkLink::finish_input(MonotonicTime now) {
  if (datagrams_->has_new_probe_reply()) charge_input(kDatagramSendWork);
  datagrams_->finish_input(now);
  silence_.note_activity();
  if (datagrams_->needs_repair()) send_over_stream();
  update_timer();
}

void NetworkLink::handle_timer(MonotonicTime now) {
  if (is_closed()) return;
  if (now >= heartbeat_time_) {
    heartbeat_time_ = get_next_heartbeat_time(now);
    exchange_heartbeat();
  }
  if (has_input_backlog_ && !is_input_paused()) store_buffered_input();
  if (datagrams_) {
    datagrams_->handle_timers(now);
    if (datagrams_->needs_repair()) send_over_stream();
  }
  update_timer();
}

void NetworkLink::exchange_heartbeat() {
  if (!stream_.is_acceptor()) {
    // Input that this thread has not stored yet may hide later heartbeats.
    if (input_slot_count_ != 0 || has_input_backlog_) silence_.note_activity();
    if (silence_.check_silence()) get_connection().close();
    return;
  }
  const ring::Position position = get_writer().get_position();
  if (std::exchange(heartbeat_position_, position) != position || has_stream_backlog_) return;
  send_heartbeat();
}

void NetworkLink::send_heartbeat() {
  send_announcement(route_ ? Announcement(*route_) : Announcement());
}

void NetworkLink::send_announcement(const Announcement& announcement) {
  if (!stream_.has_write_capacity()) return;
  encrypt_segment(encode_announcement(announcement), {});
  send_over_stream();
}

void NetworkLink::handle_announcement(const Announcement& announcement) {
  if (const auto* route = std::get_if<Route>(&announcement)) {
    if (stream_.is_acceptor()) return;
    route_ = *route;
    open_datagram_path();
  } else if (const auto* offer = std::get_if<BundleOffer>(&announcement)) {
    if (bundle_offer_) return;
    bundle_offer_ = *offer;
    join_bundle();
  }
}

void NetworkLink::resume_input() {
  if (!must_defer_segment()) store_buffered_input();
}

// Even a paused link advances by one TLS record, so that each end of a pause makes progress.
void NetworkLink::store_buffered_input() {
  Status status = Status::kDone;
  Duration work{};
  has_input_backlog_ = false;
  while (!has_input_backlog_ && (status = read_segment(work)) == Status::kDone &&
         !must_defer_segment()) {
    if (const std::size_t slot_count = std::exchange(input_slot_count_, 0); slot_count != 0) {
      inbound_.store_stream_slots(input_.position,
                                  ByteSpan(input_.slots).first(slot_count * ring::kLineSize));
    }
    has_input_backlog_ = work >= kMaxWorkPerCall || is_input_paused();
  }
  set_deferred_input(input_slot_count_ != 0);
  if (status == Status::kFailed) get_connection().close();
  if (datagrams_) datagrams_->acknowledge_input(MonotonicTime::clock::now());
  update_timer();
}

Status NetworkLink::read_segment(Duration& total_work) {
  if (input_slot_count_ != 0) return Status::kDone;
  std::size_t size = 0;
  const Status status = stream_.read_record(std::as_writable_bytes(std::span(&input_, 1)), size);
  if (status != Status::kDone) return status;
  const Duration work = size == 0 ? kKeyUpdateWork : estimate_decryption_work(size);
  total_work += work;
  charge_input(work);
  if (size == 0) return status;
  if (size % ring::kLineSize != sizeof(input_.position) || stream_.has_unread_plaintext()) {
    return Status::kFailed;
  }
  input_slot_count_ = size / ring::kLineSize;
  if (input_slot_count_ == 0) {
    handle_announcement(decode_announcement(input_.position));
  } else if (input_.position < std::exchange(input_end_, input_.position + input_slot_count_)) {
    count_refusal(ring::Refusal::kMalformed);
  }
  return Status::kDone;
}

// A segment waits, and TCP holds the sender back, only while the reader can make progress.
bool NetworkLink::must_defer_segment() const {
  return input_slot_count_ != 0 && inbound_.would_overrun(input_.position + input_slot_count_) &&
         has_input() && !get_reader().is_resynchronizing();
}

void NetworkLink::update_timer() {
  if (has_input_backlog_ && !is_input_paused()) return set_timer(MonotonicTime::min());
  set_timer(datagrams_ ? std::min(heartbeat_time_, datagrams_->get_next_deadline())
                       : heartbeat_time_);
}

}  // namespace slotlog::link
