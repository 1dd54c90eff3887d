#pragma once

#include <memory>

#include "base/time.h"
#include "link/net/datagram_writer.h"
#include "link/net/inbound_ring.h"
#include "link/net/sender_thread.h"
#include "link/net/stream_stall_detector.h"

namespace slotlog::link {

struct DatagramTimers {
  // A flush after a longer pause goes over the stream, which needs no timer in this process.
  Duration max_flush_interval{};
  // A longer path uses the stream alone.
  Duration max_round_trip{};
  // How long an acknowledgment waits for a packet to carry it.
  Duration acknowledgment_delay{};
  // Above the peer's acknowledgment delay plus a round trip.
  Duration repair_timeout{};
  // See StreamStallDetector. Hundreds of single firms' links may share one path.
  Duration max_probe_delay{};
};

// `has_small_rings` is for the link of a single firm, where orders are far apart.
[[nodiscard]] DatagramTimers choose_datagram_timers(bool has_small_rings);

// The low-latency path of a NetworkLink. It sends short flushes as datagrams while they are being
// acknowledged promptly. For lost datagrams, long flushes and long or congested paths, the link
// sends everything from get_confirmed_position() over its TLS stream. If that stalls while probes
// pass, datagrams repeat its slots.
class DatagramPath {
 public:
  struct Options {
    crypto::Digest send_secret{};
    crypto::Digest receive_secret{};
    DatagramTimers timers;
    // Null if the link's thread always sends.
    std::shared_ptr<SenderThread> sender;
  };

  // Throws std::system_error.
  DatagramPath(DatagramDestination destination, const Options& options, ByteSpan outbound_ring,
               InboundRing& inbound);
  DatagramPath(const DatagramPath&) = delete;
  DatagramPath& operator=(const DatagramPath&) = delete;
  ~DatagramPath() { release_sender(); }

  // Sends what is pending. From now on the caller's thread sends.
  void release_sender();
  // Lets the sender thread, if there is one, bundle this link's packets.
  void join_bundle(const BundleMembership& membership);

  // Sends the outbound ring's new slots up to `end`, as acknowledgments make room in the window.
  // Returns false if the stream must send instead.
  [[nodiscard]] bool send_slots(ring::Position end, MonotonicTime now,
                                bool has_stream_backlog = false);
  // Whether flushed slots wait for room in the window, and the stream is not known to be stalled.
  [[nodiscard]] bool can_stream_send_sooner(MonotonicTime now) const {
    return request_.end != flushed_end_ && now >= bypass_end_;
  }
  // Slots before this position were acknowledged or given to the stream.
  [[nodiscard]] ring::Position get_confirmed_position() const { return request_.begin; }
  [[nodiscard]] ring::Position get_acknowledged_end() const { return acknowledged_end_; }
  // Whether datagrams were lost, and the stream must repeat them.
  [[nodiscard]] bool needs_repair() const { return needs_repair_; }
  // Whether finish_input() will answer a probe.
  [[nodiscard]] bool has_new_probe_reply() const { return has_new_probe_reply_; }
  void note_stream_output(ring::Position end);
  // Call if the stream could not transmit all of its output at once.
  void watch_stream(MonotonicTime now);

  // Both are as in PacketReceiver.
  bool handle_packet(MutableByteSpan& bytes, MonotonicTime now);
  void finish_input(MonotonicTime now);
  // Call after slots arrived over the stream.
  void acknowledge_input(MonotonicTime now);
  void handle_timers(MonotonicTime now);
  [[nodiscard]] MonotonicTime get_next_deadline() const;

 private:
  // Requests the flushed slots that fit the window. Returns false if there are no new ones.
  [[nodiscard]] bool extend_request(MonotonicTime now);
  void restart_repair_timer(MonotonicTime now);
  void probe_path(MonotonicTime now);
  void send_probe(MonotonicTime now);
  void handle_acknowledgment(ring::Position position, MonotonicTime now);
  void handle_probe_reply(std::uint64_t token, MonotonicTime now);
  void bypass_stream(MonotonicTime now);
  void post_request(MonotonicTime now);

  DatagramTimers timers_;
  InboundRing* inbound_;
  PacketCodec receive_codec_;
  DatagramRequest request_;
  // The end of the latest flush.
  ring::Position written_end_ = 0;
  // The slots from `request_.end` to here wait for room in the window.
  ring::Position flushed_end_ = 0;
  std::uint64_t max_backlog_slots_;
  // The most unacknowledged slots that the peer accepts.
  std::uint64_t window_slots_ = 0;
  // The peer's highest acknowledgment, and when it last acknowledged a datagram.
  ring::Position acknowledged_end_ = 0;
  MonotonicTime delivery_time_;

  bool is_usable_ = false;
  // Whether the latest reply to a probe came soon enough for datagrams to replace a stalled stream.
  bool can_bypass_stream_ = false;
  bool has_new_probe_reply_ = false;
  bool needs_repair_ = false;
  MonotonicTime last_flush_time_;
  MonotonicTime next_probe_time_;
  Duration probe_interval_;
  MonotonicTime repair_deadline_ = MonotonicTime::max();

  StreamStallDetector stall_detector_;
  // Until then, the stream may still be stalled.
  MonotonicTime bypass_end_;

  ring::Position reported_gap_position_ = UINT64_MAX;
  // When a pending acknowledgment is due.
  MonotonicTime acknowledgment_deadline_ = MonotonicTime::max();

  DatagramWriter writer_;
  std::shared_ptr<SenderThread> sender_;
  MonotonicTime sender_lease_end_;
};

}  // namespace slotlog::link
