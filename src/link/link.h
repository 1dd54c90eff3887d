#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>

#include "base/bytes.h"
#include "base/time.h"
#include "link/connection.h"
#include "link/identity.h"
#include "link/input_budget.h"
#include "link/ring_sizes.h"
#include "link/send_progress.h"
#include "ring/ring_reader.h"
#include "ring/ring_writer.h"

namespace slotlog::link {

class Poller;
class RecordSeal;

// What a handshake established.
struct LinkParameters {
  PeerIdentity peer;
  ChannelBinding channel_binding{};
  std::size_t inbound_ring_bytes = 0;
  std::size_t outbound_ring_bytes = 0;
  // The key that the peer proved.
  crypto::PublicKey peer_key{};
  // The dialer's choice. It distinguishes several links between the same two identities.
  std::uint8_t link_index = 0;
  bool is_between_replicas = false;
};

// An authenticated connection: one ring in each direction. Records arrive whole and in order, but
// some are lost if the reader falls a ring behind. No method blocks or throws.
//
// One thread uses a link at a time, and adds it to its Poller. Listener and Connector hand it over
// as a std::unique_ptr. Destroying it closes the connection.
class alignas(ring::kLineSize) Link {
 public:
  Link(const Link&) = delete;
  Link& operator=(const Link&) = delete;
  virtual ~Link();

  // Writes one record. Returns false, and writes nothing, only if it is longer than
  // get_max_send_bytes(). Sending on a closed link is harmless.
  bool send(ByteSpan record) {
    needs_flush_ = true;
    if (is_sealed_) [[unlikely]] {
      return send_sealed(record);
    }
    return writer_.write_record(record);
  }

  // Must follow the last send() of a polling pass: transmits, and wakes a sleeping reader. Free if
  // nothing was sent. With several links, send on all of them first and then flush them all.
  void flush() {
    if (!needs_flush_) return;
    needs_flush_ = false;
    transmit_output();
  }

  // Whether each flush costs microseconds, as it does on the network.
  [[nodiscard]] bool has_costly_flush() const { return needs_socket_polling(); }

  // Whether a network link has chosen datagrams for its output.
  [[nodiscard]] virtual bool uses_datagrams() const { return false; }

  // Whether a network link between replicas has seen no round trip as short as a rack's.
  [[nodiscard]] virtual bool has_long_path() const { return false; }

  // May cost a system call. Both positions are 0 on a transport without a send queue.
  [[nodiscard]] virtual SendProgress get_send_progress() const { return {}; }
  // Whether flushed output still waits for its first transmission.
  [[nodiscard]] bool has_send_backlog() const {
    const SendProgress progress = get_send_progress();
    return progress.transmitted_end < progress.written_end;
  }

  // The latest round trip of a link with datagrams. Its path is short, so that time is spent in
  // queues, those of the two processes included. 0 on other links.
  [[nodiscard]] virtual Duration get_queue_delay() const { return {}; }

  // One load from the ring. If false, receive() would return nothing.
  [[nodiscard]] bool has_input() const { return reader_.has_data(); }
  // Answers has_input() until the next receive().
  [[nodiscard]] const ring::Watch& get_watch() const { return reader_.get_watch(); }
  // Starts loading the cache line that has_input() reads.
  void prefetch_input() const { reader_.prefetch_head(); }
  // Also the rest of a short record. Called before each poll, it overlaps the misses of a record's
  // lines, which has_input() and receive() would take one after the other.
  void prefetch_record() const {
    reader_.prefetch_head();
    reader_.prefetch_body();
  }
  // Also the records after it, for a link that usually holds several.
  void prefetch_records() const {
    prefetch_record();
    reader_.prefetch_following();
  }

  // Copies the next valid record into `buffer`; the result is valid until the buffer's next use.
  // Refused and lost records are counted and skipped.
  [[nodiscard]] std::optional<ByteSpan> receive(ring::ReadBuffer& buffer) {
    if (is_sealed_) [[unlikely]] {
      return receive_sealed(buffer);
    }
    return read_record(buffer);
  }

  // Whether the connection has ended. One atomic load. Records in the ring remain readable.
  [[nodiscard]] bool is_closed() const { return connection_->is_closed(); }
  // Shows this process's death to the peer within microseconds: on shared memory through
  // has_peer_exited(), and on a network link with kExitLinkIndex through is_closed(). Call it
  // before the link joins a poller. Starts a thread and may throw.
  virtual void enable_exit_notification() {}
  [[nodiscard]] virtual bool has_peer_exited() const { return false; }

  // Ends the connection. Any thread may call it.
  void close_link() const { connection_->close(); }

  [[nodiscard]] const crypto::PublicKey& get_peer_key() const { return parameters_.peer_key; }
  [[nodiscard]] std::uint8_t get_link_index() const { return parameters_.link_index; }
  [[nodiscard]] const PeerIdentity& get_peer() const { return parameters_.peer; }
  [[nodiscard]] const ChannelBinding& get_channel_binding() const {
    return parameters_.channel_binding;
  }
  [[nodiscard]] std::size_t get_max_send_bytes() const {
    return writer_.get_max_record_size() - get_seal_bytes();
  }
  // How many bytes of ring one record consumes, and the outbound ring's size. A sender that keeps
  // the sum for its unconfirmed records below that size loses none.
  [[nodiscard]] std::size_t get_record_footprint(std::size_t record_bytes) const {
    return ring::get_record_footprint(record_bytes + get_seal_bytes());
  }
  [[nodiscard]] std::size_t get_send_ring_bytes() const { return parameters_.outbound_ring_bytes; }

  // Any thread may read the counters. A rise in `lost_slots` means that records were lost.
  [[nodiscard]] const ring::RefusalCounters& get_refusal_counters() const { return *counters_; }
  // Counts into `counters`, which must outlive the link. Call it before the first receive().
  void set_refusal_counters(ring::RefusalCounters& counters);

  // For a received record that holds no valid message.
  void count_malformed_message() { count_refusal(ring::Refusal::kMalformedMessage); }

  // Seals each record from now on. Both ends must call it before their first record.
  void set_record_seal(std::unique_ptr<RecordSeal> seal);

  // For fault injection: the outbound ring, and a way to deliver slots that were written to its
  // memory directly.
  [[nodiscard]] ring::RingWriter& get_ring_writer();
  [[nodiscard]] ring::Geometry get_send_geometry() const;
  [[nodiscard]] MutableByteSpan get_send_ring_memory() const;
  virtual void flush_raw_slots(ring::Position position, std::size_t slot_count) = 0;

 protected:
  // Each of the connection's regions starts with its ring.
  Link(Connection::Handle connection, const LinkParameters& parameters,
       ring::StoreMode store_mode = ring::StoreMode::kCached);

  [[nodiscard]] Connection& get_connection() const { return *connection_; }
  [[nodiscard]] const ring::RingReader& get_reader() const { return reader_; }
  [[nodiscard]] const ring::RingWriter& get_writer() const { return writer_; }
  void count_refusal(ring::Refusal refusal) { counters_->count_refusal(refusal); }
  // Initially all positions.
  [[nodiscard]] ring::DeliveredRange& get_delivered_range() { return delivered_range_; }
  // Accounts for `work` on the peer's input, and pauses the input beyond the limits of
  // input_budget.h. The pause ends by time, or when receive() returns a record.
  void charge_input(Duration work) {
    const Duration waste = input_credit_.charge_work(work);
    if (waste != Duration::zero()) charge_waste(waste);
  }
  void add_input_credit(Duration credit) { input_credit_.add_credit(credit); }
  // While true, the socket causes no input event. Afterwards the poller calls handle_timer().
  [[nodiscard]] bool is_input_paused() const { return is_input_paused_; }
  // While set, every receive() calls resume_input().
  void set_deferred_input(bool has_deferred_input) { has_deferred_input_ = has_deferred_input; }
  // While set, the poller calls resume_output() in some of its passes.
  void set_deferred_output(bool has_deferred_output);
  // Makes the poller call handle_socket_event() with EPOLLIN when `descriptor` is readable, and for
  // the socket only when it has closed. For the constructor.
  void set_event_descriptor(int descriptor) { event_descriptor_ = descriptor; }
  // While set, the poller also calls handle_socket_event() when the socket is writable.
  void set_write_interest(bool has_write_interest);
  // For the constructor of a link whose timer expires thousands of times a second.
  void use_short_timers() { has_short_timers_ = true; }
  // Null while the link is in no poller.
  [[nodiscard]] Poller* get_poller() const { return poller_; }
  // The destructor of a link that overrides handle_poller_exit() calls this first.
  void leave_poller();
  // Makes the poller call handle_timer() once at `deadline`. Replaces the previous deadline.
  void set_timer(MonotonicTime deadline);

 private:
  friend class Poller;

  // The transport's part.
  virtual void transmit_output() = 0;
  virtual void resume_input() {}
  virtual void resume_output() {}
  virtual void handle_socket_event(std::uint32_t epoll_events) = 0;
  virtual void handle_poller_entry() {}
  virtual void handle_poller_exit() {}
  virtual void handle_timer(MonotonicTime /*now*/) {}
  // Whether input arrives only through handle_socket_event().
  [[nodiscard]] virtual bool needs_socket_polling() const = 0;
  // While set, the peer makes the socket readable after it writes.
  virtual void set_reader_sleeping(bool /*is_sleeping*/) {}

  [[nodiscard]] std::optional<ByteSpan> read_record(ring::ReadBuffer& buffer) {
    const ring::ReadResult result = read_ring(buffer);
    if (result.status == ring::ReadStatus::kRecord) return result.record;
    return has_input() ? retry_receive(buffer) : std::nullopt;
  }
  ring::ReadResult read_ring(ring::ReadBuffer& buffer) {
    const ring::ReadResult result = reader_.read_record(buffer);
    if (result.status == ring::ReadStatus::kRecord) {
      input_credit_.add_record(result.record.size());
      if (is_input_paused_) [[unlikely]] {
        end_input_pause();
      }
    }
    if (has_deferred_input_) [[unlikely]] {
      resume_input();
    }
    return result;
  }
  void charge_waste(Duration waste);
  void end_input_pause();
  std::optional<ByteSpan> retry_receive(ring::ReadBuffer& buffer);
  bool send_sealed(ByteSpan record);
  std::optional<ByteSpan> receive_sealed(ring::ReadBuffer& buffer);
  [[nodiscard]] ring::Geometry make_geometry(std::size_t ring_bytes) const;
  [[nodiscard]] std::size_t get_seal_bytes() const { return is_sealed_ ? kSealBytes : 0; }

  // What an idle poll reads lies in the object's first cache line.
  bool needs_flush_ = false;
  bool has_deferred_input_ = false;
  bool has_write_interest_ = false;
  bool has_deferred_output_ = false;
  bool is_sealed_ = false;
  bool is_input_paused_ = false;
  Connection::Handle connection_;
  ring::RingReader reader_;
  InputCredit input_credit_;
  ring::RingWriter writer_;

  std::unique_ptr<RecordSeal> seal_;
  Poller* poller_ = nullptr;
  int event_descriptor_ = -1;
  ring::StoreMode store_mode_;
  bool has_short_timers_ = false;
  MonotonicTime timer_deadline_ = MonotonicTime::max();
  MonotonicTime input_resume_time_ = MonotonicTime::max();
  LinkParameters parameters_;
  ring::DeliveredRange delivered_range_{.end = UINT64_MAX};
  ring::RefusalCounters own_counters_;
  ring::RefusalCounters* counters_ = &own_counters_;
};

// The geometry of a link's ring of `ring_bytes`, which must be valid.
[[nodiscard]] ring::Geometry make_link_geometry(std::size_t ring_bytes);

}  // namespace slotlog::link
