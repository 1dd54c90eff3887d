#pragma once

#include <deque>
#include <map>
#include <memory>

#include "config/key_owner.h"
#include "engine/served_stream.h"
#include "link/link.h"

namespace slotlog::engine {

// Serves the streams of one OutputReader, each within its credit. It keeps cursors and no queue,
// so a slow or dead reader delays no other.
class FirmLink {
 public:
  // The references must outlive this object.
  FirmLink(std::unique_ptr<link::Link> link, OutputHistory& history, StreamGate& gate,
           StreamsByOutput& streams_by_output, ring::RefusalCounters& refusals)
      : link_(std::move(link)),
        history_(&history),
        gate_(&gate),
        streams_by_output_(&streams_by_output),
        refusals_(&refusals),
        owner_(config::find_key_owner(link_->get_peer()).value()),
        owner_key_(link_->get_peer_key()) {}
  FirmLink(const FirmLink&) = delete;
  FirmLink& operator=(const FirmLink&) = delete;

  // `record` is the encoded next OutputRecord of the stream's output, which the history lacks yet.
  void forward_record(ServedStream& stream, ByteSpan record);
  // Follows the forwarded records, before run_pass().
  void flush_merged_output();
  // Follows OutputHistory::set_days().
  void report_day();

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
  using Stream = ServedStream;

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
  void handle_request(const protocol::OpenOutput& received, MonotonicTime now);
  void handle_request(const protocol::OutputCredit& credit, MonotonicTime now);
  void handle_request(const protocol::CloseOutput& request, MonotonicTime now);
  void handle_request(const protocol::RingCredit& credit, MonotonicTime now);
  void advance_queued_open(const protocol::OutputCredit& credit);
  void make_pending(Stream& stream);
  void serve_stream(Stream& stream, MonotonicTime key_time);
  [[nodiscard]] bool has_ring_room() const;
  void send_record(ByteSpan record);
  void send_merged_output();
  std::size_t send_responses(MonotonicTime now, MonotonicTime key_time,
                             const protocol::OutputHeartbeat& heartbeat);
  void admit_deferred_request(Stream& stream, MonotonicTime now);
  void append_chunk(Stream& stream);
  template <class Response>
  void append_response(const Response& response);

  std::unique_ptr<link::Link> link_;
  OutputHistory* history_;
  StreamGate* gate_;
  StreamsByOutput* streams_by_output_;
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
  // By id.
  std::map<std::uint64_t, Stream> streams_;
  // In the order of their turns.
  ServedStreamList<&Stream::pending_hook> pending_streams_;
  // By firm. The link is read meanwhile, so a firm without budget delays no other firm on it.
  std::map<protocol::KeyOwner, OpenQueue> open_queues_;
  std::size_t queued_open_count_ = 0;
  // In ring bytes.
  std::uint64_t sent_bytes_ = 0;
  std::uint64_t consumed_bytes_ = 0;
  bool has_new_ring_credit_ = false;
  ByteVector record_;
  // The MergedRecords that have not been sent are the first `merged_size_` bytes.
  ByteVector merged_records_;
  std::size_t merged_size_ = 0;
};

}  // namespace slotlog::engine
