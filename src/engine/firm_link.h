#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "config/key_owner.h"
#include "engine/output_history.h"
#include "engine/stream_gate.h"
#include "link/link.h"

namespace slotlog::engine {

// Serves the streams of one OutputReader, each within its credit. It keeps cursors and no queue,
// so a slow or dead reader delays no other.
class FirmLink {
 public:
  // The references must outlive this object.
  FirmLink(std::unique_ptr<link::Link> link, OutputHistory& history, StreamGate& gate,
           ring::RefusalCounters& refusals)
      : link_(std::move(link)),
        history_(&history),
        gate_(&gate),
        refusals_(&refusals),
        owner_(config::find_key_owner(link_->get_peer()).value()),
        owner_key_(link_->get_peer_key()) {}

  // Reads a few requests and sends at most one ring record. Returns the work count. `key_time` is
  // Progress::get_caught_up_time().
  std::size_t run_pass(MonotonicTime now, MonotonicTime key_time,
                       const protocol::OutputHeartbeat& heartbeat, ring::ReadBuffer& read_buffer);
  // Ends each stream whose firm has been revoked or has a new key, and the link if it has no valid
  // key left. Admits each deferred stream whose key has become valid.
  void check_keys();
  // A link that lost a request or carried an invalid one is closed too, and its reader redials.
  [[nodiscard]] bool has_ended() const { return is_broken_ || link_->is_closed(); }
  [[nodiscard]] bool has_skipped_gap() const;
  [[nodiscard]] bool is_durable() const { return is_durable_; }

 private:
  struct Stream {
    std::uint64_t id = 0;
    protocol::KeyOwner reader;
    OutputCursor cursor;
    std::uint64_t sent_bytes = 0;
    std::uint64_t consumed_bytes = 0;
    // The next sequence that the reader expects; 0 before the first chunk.
    std::uint64_t sent_sequence = 0;
    std::uint64_t sent_last_sequence = 0;
    std::uint32_t sent_day_number = 0;
    // Null for a stream whose refusal has not been sent yet.
    StreamGate::Permit permit;
    // A request that was not admitted is refused only once the keys are as recent as its arrival.
    std::unique_ptr<protocol::OpenOutput> deferred_request;
    MonotonicTime refusal_time{};
    // For its OutputChunks and its OutputRefusal.
    std::uint32_t output_generation = 0;
    protocol::LogIndex first_void_index{};
  };

  // One firm's requests that wait for its budget, in order of arrival.
  struct OpenQueue {
    std::deque<protocol::OpenOutput> requests;
    // When the first request is checked even without budget.
    MonotonicTime deadline{};
  };

  std::size_t read_requests(MonotonicTime now, ring::ReadBuffer& read_buffer);
  // Returns the work count.
  std::size_t open_queued_streams(MonotonicTime now);
  void open_stream(const protocol::OpenOutput& request, MonotonicTime now);
  void check_lost_requests();
  void refuse_message();
  void handle_request(const protocol::OpenOutput& request, MonotonicTime now);
  void handle_request(const protocol::OutputCredit& credit, MonotonicTime now);
  void handle_request(const protocol::CloseOutput& request, MonotonicTime now);
  void handle_request(const protocol::RingCredit& credit, MonotonicTime now);
  [[nodiscard]] std::vector<Stream>::iterator find_stream(std::uint64_t id);
  std::size_t send_responses(MonotonicTime now, MonotonicTime key_time,
                             const protocol::OutputHeartbeat& heartbeat);
  void admit_deferred_request(Stream& stream, MonotonicTime now);
  void append_chunk(Stream& stream);
  template <class Response>
  void append_response(const Response& response);

  std::unique_ptr<link::Link> link_;
  OutputHistory* history_;
  StreamGate* gate_;
  // The dialer's. The link has its own, to notice the loss of a request.
  ring::RefusalCounters* refusals_;
  // The firm that is charged for invalid signatures: the dialer, and after its key becomes void,
  // the firm of a stream.
  protocol::KeyOwner owner_;
  crypto::PublicKey owner_key_;
  StreamGate::LinkUsage usage_;
  bool is_broken_ = false;
  bool is_durable_ = false;
  // The reader of a durable link holds back chunks until the durable index has reached this.
  protocol::LogIndex awaited_index_{};
  protocol::OutputHeartbeat sent_heartbeat_;
  MonotonicTime heartbeat_time_{};
  // In order of id.
  std::vector<Stream> streams_;
  // By firm. The link is read meanwhile, so a firm without budget delays no other firm on it.
  std::map<protocol::KeyOwner, OpenQueue> open_queues_;
  std::size_t queued_open_count_ = 0;
  // Where the next pass starts, so that all streams get their turn.
  std::size_t next_stream_index_ = 0;
  // In ring bytes.
  std::uint64_t sent_bytes_ = 0;
  std::uint64_t consumed_bytes_ = 0;
  ByteVector record_;
};

}  // namespace slotlog::engine
