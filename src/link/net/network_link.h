#pragma once

#include <array>
#include <boost/endian/arithmetic.hpp>
#include <memory>

#include "link/link.h"
#include "link/net/announcement.h"
#include "link/net/datagram_path.h"
#include "link/net/datagram_socket.h"
#include "link/net/packet_inbox.h"
#include "link/net/path_watchdog.h"
#include "link/net/tls_stream.h"
#include "link/network_options.h"

namespace slotlog::link {

// Mirrors the sender's ring into the receiver's ring. It starts with segments of its TLS stream.
// Once a short path has passed its test, datagrams carry all later slots, and the link closes
// should they stop passing. The outbound ring doubles as the send queue: if the transport falls a
// ring behind, the oldest slots are skipped, and the receiver's reader reports the overrun as it
// would on shared memory.
class NetworkLink final : public Link, private PacketReceiver {
 public:
  NetworkLink(Connection::Handle connection, const LinkParameters& parameters, TlsStream stream,
              const NetworkOptions& options);
  ~NetworkLink() override { leave_poller(); }

  [[nodiscard]] SendProgress get_send_progress() const override;
  [[nodiscard]] Duration get_queue_delay() const override {
    return datagrams_ ? datagrams_->get_send_window().get_round_trip() : Duration{};
  }
  [[nodiscard]] bool uses_datagrams() const override {
    return datagrams_ && datagrams_->is_sending();
  }
  [[nodiscard]] bool has_long_path() const override { return has_long_path_; }
  void enable_exit_notification() override;
  void flush_raw_slots(ring::Position position, std::size_t slot_count) override;

 private:
  static constexpr std::size_t kMaxSegmentSlots =
      (TlsStream::kMaxWriteBytes - sizeof(ring::Position)) / ring::kLineSize;
  // One TLS record.
  struct Segment {
    boost::endian::little_uint64_t position;
    std::array<std::byte, kMaxSegmentSlots * ring::kLineSize> slots;
  };

  void transmit_output() override;
  void resume_input() override;
  void handle_socket_event(std::uint32_t epoll_events) override;
  void handle_poller_entry() override;
  void handle_poller_exit() override;
  bool handle_packet(MutableByteSpan& bytes, MonotonicTime now) override;
  void finish_input(MonotonicTime now) override;
  void handle_timer(MonotonicTime now) override;
  [[nodiscard]] bool needs_socket_polling() const override { return true; }

  // The acceptor opens its socket and announces it, and then the dialer does.
  void open_datagram_socket();
  void open_datagram_path();
  // The stream sends what is unacknowledged, as far as its socket has room.
  void close_datagram_path();
  [[nodiscard]] std::shared_ptr<SenderThread> choose_sender_thread() const;
  void offer_bundling();
  void join_bundle();
  void send_announcement(const Announcement& announcement);
  void handle_announcement(const Announcement& announcement);

  // With `fills_socket`, it leaves for the poller only what the socket refuses.
  void send_over_stream(bool fills_socket = false);
  // Returns the number of slots encrypted, a prefix of `slots`.
  std::size_t encrypt_segment(ring::Position position, ByteSpan slots);

  void store_buffered_input();
  // Adds its cost to `total_work`.
  [[nodiscard]] TlsStream::Status read_segment(Duration& total_work);
  [[nodiscard]] bool must_defer_segment() const;
  void exchange_heartbeat();
  // Tells the poller and receive() when to call this link.
  void update_interest();

  TlsStream stream_;
  std::size_t outbound_slot_count_;
  ring::Position stream_position_ = 0;
  bool has_stream_backlog_ = false;

  MonotonicTime heartbeat_time_;
  // The writer's position at the previous heartbeat time.
  ring::Position heartbeat_position_ = 0;
  SilenceDetector silence_;

  InboundRing inbound_;
  std::unique_ptr<DatagramPath> datagrams_;
  // Belongs to the poller. Null unless this link is one of its receivers.
  DatagramSocket* datagram_socket_ = nullptr;
  Route own_route_;
  PathWatchdog watchdog_;
  // Belongs to the poller. Null unless this link is its receiver number `inbox_index_`.
  PacketInbox* inbox_ = nullptr;
  std::uint16_t inbox_index_ = 0;
  // The peer's first offer.
  std::optional<BundleOffer> bundle_offer_;
  // The peer's first kDatagramSocket.
  std::optional<Announcement> peer_socket_;
  NetworkOptions options_;
  // Cleared for good at the first attempt: a second path would repeat the first one's nonces.
  bool may_open_socket_;
  bool has_small_rings_;
  // The thread may not poll after a flush, so only a full socket leaves output for the poller.
  bool is_client_;
  bool has_long_path_;
  // Whether buffered input is left for the next polling pass.
  bool has_input_backlog_ = false;
  // Not 0 while `input_` holds a segment that has not been stored.
  std::size_t input_slot_count_ = 0;
  // Of the previous segment. A correct stream never repeats a position.
  ring::Position input_end_ = 0;
  Segment input_{};
};

}  // namespace slotlog::link
