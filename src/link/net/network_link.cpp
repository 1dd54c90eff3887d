#include "link/net/network_link.h"

#include <sys/epoll.h>

#include <algorithm>
#include <utility>

#include "link/net/datagram_poller.h"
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
// On a longer path, datagrams are no faster than TCP, whose congestion control is made for it.
constexpr Duration kMaxDatagramRoundTrip = std::chrono::milliseconds(1);
constexpr std::size_t kMaxFinalPolls = 8;

constexpr std::size_t kLargeRingBytes = std::size_t{1} << 20;
// A single firm's rings are smaller than this.
constexpr std::size_t kMinNodeRingBytes = std::size_t{256} << 10;

bool benefits_from_datagrams(const LinkParameters& parameters) {
  return parameters.peer.role != Role::kSubscriber && parameters.peer.role != Role::kReader &&
         parameters.peer.role != Role::kOperator && parameters.link_index != kBulkLinkIndex;
}

TrafficClass get_traffic_class(Role peer_role) {
  return peer_role == Role::kFirm || peer_role == Role::kGateway ? TrafficClass::kFirms
                                                                 : TrafficClass::kNodes;
}

bool is_long_path(int socket) {
  const std::optional<ConnectionPath> path = get_connection_path(socket);
  return path && path->min_round_trip > kMaxDatagramRoundTrip;
}

constexpr Duration estimate_send_work(std::uint64_t slot_count) {
  return kDatagramSendWork + estimate_decryption_work(slot_count * ring::kLineSize);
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
      options_(options),
      may_open_socket_(options.use_datagrams && benefits_from_datagrams(parameters)),
      has_small_rings_(std::min(parameters.inbound_ring_bytes, parameters.outbound_ring_bytes) <
                       kMinNodeRingBytes),
      is_client_(get_peer().role == Role::kReplica && !stream_.is_acceptor() &&
                 !parameters.is_between_replicas),
      has_long_path_(parameters.is_between_replicas &&
                     is_long_path(get_connection().get_socket())) {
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
  if (uses_datagrams()) {
    const SendWindow& window = datagrams_->get_send_window();
    const ring::Position sent_end = window.get_transmitted_end();
    return {sent_end == window.get_written_end() ? end : sent_end, end};
  }
  const std::size_t unsent_bytes =
      stream_.get_buffered_output_bytes() + count_unsent_bytes(get_connection().get_socket());
  if (unsent_bytes == 0 && !has_stream_backlog_) return {end, end};
  const std::uint64_t unsent_slots = (unsent_bytes + ring::kLineSize - 1) / ring::kLineSize;
  return {stream_position_ - std::min(stream_position_, unsent_slots), end};
}

// A relay would add two wake-ups to each record of another link.
void NetworkLink::enable_exit_notification() {
  if (get_link_index() != kExitLinkIndex) return;
  may_open_socket_ = false;
  move_socket_to_relay(get_connection().get_socket());
}

void NetworkLink::handle_poller_entry() { open_datagram_path(); }

void NetworkLink::handle_poller_exit() {
  if (datagram_socket_ == nullptr) return;
  close_datagram_path();
  if (inbox_ != nullptr) {
    std::exchange(inbox_, nullptr)->get_dispatcher().remove_receiver(inbox_index_);
  }
  std::exchange(datagram_socket_, nullptr)->remove_receiver(own_route_);
}

void NetworkLink::open_datagram_socket() {
  const std::optional<ConnectionPath> path = get_connection_path(get_connection().get_socket());
  if (!path || path->min_round_trip > kMaxDatagramRoundTrip) return;
  may_open_socket_ = false;
  DatagramPoller& poller = get_poller()->get_datagram_poller();
  PacketIo& packet_io = options_.packet_io ? *options_.packet_io : get_udp_packet_io();
  DatagramSocket* socket = stream_.is_acceptor()
                               ? poller.open_acceptor_socket(packet_io, path->addresses.local,
                                                             get_traffic_class(get_peer().role))
                               : poller.open_dialer_socket(packet_io, path->addresses);
  const std::optional<Route> route = socket != nullptr ? socket->add_receiver(*this) : std::nullopt;
  if (!route) return;
  datagram_socket_ = socket;
  own_route_ = *route;
  const std::size_t max_bytes =
      std::min(socket->get_properties().max_datagram_bytes, DatagramBatch::kMaxDatagramBytes);
  send_announcement(
      {Announcement::Kind::kDatagramSocket, static_cast<std::uint32_t>(max_bytes), *route});
}

void NetworkLink::open_datagram_path() {
  const bool is_acceptor = stream_.is_acceptor();
  if (get_poller() == nullptr || (!is_acceptor && !peer_socket_)) return;
  if (may_open_socket_) open_datagram_socket();
  if (datagram_socket_ == nullptr || !peer_socket_) return;
  const std::optional<ConnectionPath> path = get_connection_path(get_connection().get_socket());
  if (!path) return;
  const std::size_t max_bytes =
      std::min({path->max_datagram_bytes, datagram_socket_->get_properties().max_datagram_bytes,
                std::size_t{peer_socket_->value}});
  datagrams_ = std::make_unique<DatagramPath>(
      DatagramDestination{datagram_socket_->get_socket(), path->addresses.peer, peer_socket_->route,
                          max_bytes},
      DatagramPath::Options{.send_secret = export_datagram_secret(stream_, is_acceptor),
                            .receive_secret = export_datagram_secret(stream_, !is_acceptor),
                            .has_small_rings = has_small_rings_,
                            .sender = choose_sender_thread(),
                            .shared_queue = is_acceptor && has_small_rings_
                                                ? &get_process_service<SharedSendQueue>()
                                                : nullptr},
      get_send_ring_memory(), inbound_, get_poller()->get_datagram_poller().get_output_queue());
  // A lane is too busy to forward firms' packets without delaying them more than a bundle saves.
  if (options_.accepts_bundles && get_peer().role == Role::kReplica) offer_bundling();
  join_bundle();
  update_interest();
}

void NetworkLink::close_datagram_path() {
  if (uses_datagrams()) {
    stream_position_ =
        std::max(stream_position_, datagrams_->get_send_window().get_unacknowledged().begin);
  }
  datagrams_.reset();
  if (!is_closed()) send_over_stream(/*fills_socket=*/true);
}

std::shared_ptr<SenderThread> NetworkLink::choose_sender_thread() const {
  const std::size_t max_count = options_.max_sender_threads;
  // A lane's responses do not justify a core of their own (journal/separate-clients.md).
  if (max_count == 0 || get_traffic_class(get_peer().role) == TrafficClass::kFirms) return nullptr;
  // A process may hold hundreds of single firms' clients, which three threads could not serve.
  SenderThreadSet& threads = has_small_rings_
                                 ? get_poller()->get_datagram_poller().get_sender_threads()
                                 : get_process_service<SenderThreadSet>();
  // One thread for both peers of a replica gains most of what two do.
  return threads.get_thread(max_count == 1 && !is_client_ ? 0 : get_peer().id, max_count);
}

void NetworkLink::offer_bundling() {
  PacketInbox* inbox = get_poller()->get_datagram_poller().get_inbox();
  if (inbox == nullptr) return;
  const std::optional<std::uint16_t> index = inbox->get_dispatcher().add_receiver(*this);
  if (!index) return;
  inbox_ = inbox;
  inbox_index_ = *index;
  const BundleOffer offer = inbox->make_offer(*index);
  send_announcement({Announcement::Kind::kBundleOffer, offer.group_id, offer.route});
}

// The carrier is the ordering link, whose thread has the least work.
void NetworkLink::join_bundle() {
  if (!datagrams_ || !bundle_offer_) return;
  datagrams_->join_bundle({get_peer_key(), *bundle_offer_, get_link_index()});
}

void NetworkLink::transmit_output() {
  if (is_closed()) return;
  if (!uses_datagrams()) return send_over_stream();
  const ring::Position end = get_writer().get_position();
  // It pays for a probe, the acknowledgment and a repair.
  add_input_credit(2 * estimate_send_work(end - datagrams_->get_send_window().get_written_end()));
  datagrams_->send_slots(end, MonotonicTime::clock::now());
  update_interest();
}

// A node sends at most one output buffer. The poller continues with any backlog.
void NetworkLink::send_over_stream(bool fills_socket) {
  const ring::Position end = uses_datagrams() ? stream_position_ : get_writer().get_position();
  if (end - stream_position_ > outbound_slot_count_) stream_position_ = end - outbound_slot_count_;
  bool is_socket_full = false;
  do {
    while (stream_position_ != end && stream_.has_write_capacity() && !is_closed()) {
      stream_position_ +=
          encrypt_segment(stream_position_, get_writer().get_written_slots(stream_position_));
    }
    is_socket_full = !stream_.send_ciphertext();
  } while ((is_client_ || fills_socket) && stream_position_ != end && !is_socket_full &&
           !is_closed());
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
  if (!datagrams_ || is_closed() || is_input_paused() || !datagrams_->handle_packet(bytes, now))
    return false;
  charge_input(estimate_decryption_work(initial_size - bytes.size()));
  return true;
}

void NetworkLink::finish_input(MonotonicTime now) {
  silence_.note_activity();
  if (!datagrams_->is_sending() && datagrams_->has_passed_test()) {
    datagrams_->start_sending(stream_position_, now);
    if (has_stream_backlog_) transmit_output();
  }
  if (const auto slot_count = datagrams_->finish_input(now)) {
    charge_input(estimate_send_work(*slot_count));
  }
  update_interest();
}

void NetworkLink::handle_timer(MonotonicTime now) {
  if (is_closed()) return;
  if (now >= heartbeat_time_) {
    heartbeat_time_ = get_next_heartbeat_time(now);
    exchange_heartbeat();
    // A queue may have lengthened all round trips of the handshake.
    if (may_open_socket_) open_datagram_path();
    if (has_long_path_) has_long_path_ = is_long_path(get_connection().get_socket());
  }
  if (has_input_backlog_ && !is_input_paused()) store_buffered_input();
  if (datagrams_ && datagrams_->handle_timer(now)) {
    charge_input(kDatagramSendWork);
    const unsigned failed_count = datagrams_->get_send_window().get_failed_probe_count();
    if (watchdog_.note_probe(failed_count, datagram_socket_->has_backlog(), now) &&
        !datagrams_->has_unsent_request()) {
      watchdog_.note_ping(now);
      send_announcement({Announcement::Kind::kPing});
    }
  }
  const bool is_behind =
      datagrams_ && (datagram_socket_->has_backlog() || datagrams_->has_unsent_request());
  if (watchdog_.take_pong(is_behind, now)) {
    charge_input(kDatagramSendWork);
    send_announcement({Announcement::Kind::kPong});
  }
  update_interest();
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
  send_announcement({});
}

void NetworkLink::send_announcement(const Announcement& announcement) {
  if (!stream_.has_write_capacity()) return;
  encrypt_segment(encode_announcement(announcement), {});
  send_over_stream();
}

void NetworkLink::handle_announcement(const Announcement& announcement) {
  switch (announcement.kind) {
    case Announcement::Kind::kDatagramSocket:
      if (peer_socket_) return;
      peer_socket_ = announcement;
      return open_datagram_path();
    case Announcement::Kind::kBundleOffer:
      if (bundle_offer_) return;
      bundle_offer_ = {announcement.value, announcement.route};
      return join_bundle();
    case Announcement::Kind::kPing:
      return watchdog_.handle_ping(MonotonicTime::clock::now());
    case Announcement::Kind::kPong:
      if (!uses_datagrams() ||
          !watchdog_.handle_pong(datagrams_->get_send_window().get_failed_probe_count())) {
        return;
      }
      // The dialer connects again, and that link's test decides.
      close_datagram_path();
      return get_connection().close();
    case Announcement::Kind::kHeartbeat:
      return;
  }
}

void NetworkLink::resume_input() {
  if (input_slot_count_ != 0 && !must_defer_segment()) store_buffered_input();
  if (datagrams_ && !is_closed()) datagrams_->reopen_window(MonotonicTime::clock::now());
  update_interest();
}

// Even a paused link advances by one TLS record, so that each end of a pause makes progress.
void NetworkLink::store_buffered_input() {
  Status status = Status::kDone;
  Duration work{};
  has_input_backlog_ = false;
  while (!has_input_backlog_ && (status = read_segment(work)) == Status::kDone &&
         !must_defer_segment()) {
    if (const std::size_t slot_count = std::exchange(input_slot_count_, 0); slot_count != 0) {
      inbound_.skip_to(input_.position);
      inbound_.store_slots(input_.position,
                           ByteSpan(input_.slots).first(slot_count * ring::kLineSize));
    }
    has_input_backlog_ = work >= kMaxWorkPerCall || is_input_paused();
  }
  if (status == Status::kFailed) get_connection().close();
  update_interest();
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
  return input_slot_count_ != 0 && inbound_.would_overrun(input_.position + input_slot_count_);
}

void NetworkLink::update_interest() {
  set_deferred_input(input_slot_count_ != 0 || (datagrams_ && datagrams_->is_window_narrowed()));
  if (has_input_backlog_ && !is_input_paused()) return set_timer(MonotonicTime::min());
  set_timer(std::min({heartbeat_time_, watchdog_.get_pong_time(),
                      datagrams_ ? datagrams_->get_next_deadline() : MonotonicTime::max()}));
}

}  // namespace slotlog::link
