#pragma once

#include "client/output_stream_table.h"

namespace slotlog::client {

// Compares the three engines' merged streams in one buffer, with a position for each engine. The
// first engine to send a record appends it, and the others pass it with equal bytes. It has no I/O
// or clock.
//
// Correct engines differ while a stream is merged at only some of them. At any difference, the
// undelivered records move to their OutputStreams, which compare message by message.
class MergedStream {
 public:
  // `streams` must outlive this object.
  explicit MergedStream(OutputStreamTable& streams) : streams_(&streams) {}

  // These three invalidate the payloads of all accepted messages.
  void start_pass();
  // Returns false if no correct engine would have sent the records.
  [[nodiscard]] bool handle_records(protocol::ReplicaId engine, ByteSpan records);
  // Precedes any other response for `stream`.
  void separate_stream(const OutputStream& stream);

  // Forgets what `engine` has sent, together with OutputStream::reset_copy() for every stream.
  void reset_copy(protocol::ReplicaId engine);

  // Follows OutputStream::accept_messages() of the changed streams. Appends the messages that two
  // engines agree on, up to the entry `max_index`.
  void accept_messages(std::vector<OutputMessage>& messages,
                       OutputStream::FalseCounts& false_counts, protocol::LogIndex max_index);
  // Whether the last accept_messages() held back an agreed message for its `max_index`.
  [[nodiscard]] bool is_held_back() const { return is_held_back_; }
  // Whether the next pass has work without new input.
  [[nodiscard]] bool has_work() const { return needs_separation_; }

 private:
  using Slot = OutputStreamTable::Slot;

  // `encoded` is the encoding of `record`.
  void handle_record(protocol::ReplicaId engine, Slot& slot, const protocol::MergedRecord& record,
                     ByteSpan encoded);
  // Advances the engine's position if the record there is `encoded`.
  bool pass_equal_record(protocol::ReplicaId engine, ByteSpan encoded);
  // Returns false if the message was not delivered from this buffer, or has left it.
  bool compare_late_record(protocol::ReplicaId engine, const protocol::MergedRecord& record,
                           ByteSpan encoded);
  void separate_records();
  [[nodiscard]] protocol::MergedRecord read_record(std::size_t offset) const;

  OutputStreamTable* streams_;
  // MergedRecords. Those before `delivered_end_` are kept for the engine that has yet to send them.
  ByteVector records_;
  std::size_t delivered_end_ = 0;
  // An engine has sent each record from `delivered_end_` up to its position.
  protocol::PerReplica<std::size_t> positions_;
  // Since the latest accept_messages().
  OutputStream::FalseCounts false_counts_;
  // The next agreed record is not the next message of its stream, or that stream is paused.
  bool needs_separation_ = false;
  bool is_held_back_ = false;
};

}  // namespace slotlog::client
