#pragma once

#include <memory>

#include "link/net/inbound_ring.h"
#include "link/net/output_queue.h"
#include "link/net/send_window.h"
#include "link/net/sender_thread.h"

namespace slotlog::link {

// Mirrors a link's two rings with datagrams: reliably, and with flow and congestion control. It
// first tests the path with packets of the largest size. It has no clock, and one thread uses it.
class DatagramPath final : private OutputQueue::Source {
 public:
  struct Options {
    crypto::Digest send_secret{};
    crypto::Digest receive_secret{};
    // For the link of a single firm, whose orders are far apart, and of which a thread has
    // hundreds.
    bool has_small_rings = false;
    // Null if the link's thread always sends.
    std::shared_ptr<SenderThread> sender{};
    // Instead of `sender`, for one of hundreds of links.
    SharedSendQueue* shared_queue = nullptr;
  };

  // `inbound` and `queue` must outlive the path. Throws std::system_error.
  DatagramPath(DatagramDestination destination, const Options& options, ByteSpan outbound_ring,
               InboundRing& inbound, OutputQueue& queue);
  DatagramPath(const DatagramPath&) = delete;
  DatagramPath& operator=(const DatagramPath&) = delete;
  ~DatagramPath();

  // Lets this link's packets share datagrams with other links'.
  void join_bundle(const BundleMembership& membership);

  // Whether a test packet has made the round trip.
  [[nodiscard]] bool has_passed_test() const { return has_passed_test_; }
  // Requires has_passed_test(). The arguments are those of SendWindow::start_at().
  void start_sending(ring::Position position, MonotonicTime now);
  [[nodiscard]] bool is_sending() const { return is_sending_; }
  // Requires is_sending(). Sends the outbound ring up to `end`, as the windows allow.
  void send_slots(ring::Position end, MonotonicTime now);
  [[nodiscard]] const SendWindow& get_send_window() const { return window_; }

  // As in PacketReceiver. finish_input() returns the number of slots that it repeats, if it sends
  // anything for the peer's sake.
  bool handle_packet(MutableByteSpan& bytes, MonotonicTime now);
  std::optional<std::uint64_t> finish_input(MonotonicTime now);

  // Whether the peer's window is narrow for the sake of the ring's reader. If so, call
  // reopen_window() as that advances.
  [[nodiscard]] bool is_window_narrowed() const;
  void reopen_window(MonotonicTime now);

  // MonotonicTime::max() without one.
  [[nodiscard]] MonotonicTime get_next_deadline() const;
  // Returns true if it sent a probe for unacknowledged slots.
  bool handle_timer(MonotonicTime now);
  // Whether the last request waits for a sender thread.
  [[nodiscard]] bool has_unsent_request() const { return writer_.has_request(); }

 private:
  void post_request() override;
  void send_request() override;

  void store_slots(const Packet& packet);
  [[nodiscard]] bool release_slots(MonotonicTime now);
  void queue_request(MonotonicTime now);
  // Bypasses the sender thread and the bundle, either of which may be what has stalled.
  void send_directly(MonotonicTime now);
  [[nodiscard]] DatagramRequest take_request();
  [[nodiscard]] ring::Position get_receive_limit() const {
    return inbound_->get_receive_limit(max_window_slots_);
  }

  InboundRing* inbound_;
  OutputQueue* queue_;
  PacketCodec receive_codec_;
  bool has_small_rings_;
  std::size_t outbound_slot_count_;
  SendWindow window_;
  // The fields that persist from one request to the next.
  DatagramRequest request_;
  bool is_queued_ = false;

  bool has_passed_test_ = false;
  bool is_sending_ = false;
  unsigned test_count_ = 0;
  MonotonicTime test_time_;

  std::uint64_t max_window_slots_;
  // The highest limit that the peer has been told.
  ring::Position announced_limit_ = 0;
  ring::Position reported_gap_position_ = UINT64_MAX;
  // What the packets since the last finish_input() have had.
  struct {
    bool has_slots = false;
    bool requests_reply = false;
    std::uint64_t repair_slot_count = 0;
  } input_;

  DatagramWriter writer_;
  std::shared_ptr<SenderThread> sender_;
  MonotonicTime sender_lease_end_;
  SharedSendQueue* shared_queue_;
};

}  // namespace slotlog::link
