#pragma once

#include "client/output_stream_table.h"

namespace slotlog::client {

// Compares the three engines' merged streams in one buffer, with a position for each engine. The
// first engine to send a record appends it, and the others pass it with equal bytes. It has no I/O
// or clock.
//
// Correct engines differ while a stream is merged at only some of them. That stream is then
// *separated*: its undelivered records move to its OutputStream, which compares more slowly. The
// records of the other streams stay.
class MergedStream {
 public:
  // `streams` must outlive this object.
  explicit MergedStream(OutputStreamTable& streams) : streams_(&streams) {}

  // These three invalidate the payloads of all accepted messages.
  void start_pass();
  // Returns false if no correct engine would have sent the records.
  [[nodiscard]] bool handle_records(protocol::ReplicaId engine, ByteSpan records);
  // Precedes any other response for the stream.
  void separate_stream(OutputStreamTable::Slot& slot);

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
  [[nodiscard]] std::size_t get_buffer_size() const { return end_ - buffer_offset_; }

 private:
  using Slot = OutputStreamTable::Slot;
  // Counts the bytes of all entries so far.
  using Offset = std::uint64_t;

  struct Entry {
    // Of the stream's previous entry.
    Offset previous_offset = 0;
    // A separated one has the id of no stream.
    protocol::MergedRecord record;
  };

  // `encoded` is the encoding of `record`.
  bool handle_record(protocol::ReplicaId engine, Slot& slot, const protocol::MergedRecord& record,
                     ByteSpan encoded);
  // Advances the engine's position if the record there is `encoded`.
  bool pass_equal_record(protocol::ReplicaId engine, ByteSpan encoded);
  // Passes `encoded` or, failing that, all records up to the entry `index`. Separates those that
  // the engine has omitted.
  bool seek_record(protocol::ReplicaId engine, protocol::LogIndex index, ByteSpan encoded);
  // Returns false if the message was not delivered from this buffer, or has left it.
  bool compare_late_record(protocol::ReplicaId engine, const protocol::MergedRecord& record,
                           ByteSpan encoded);
  void append_entry(Offset previous_offset, ByteSpan encoded);
  // Separates the stream of the entry at `offset`, and returns the entry's end.
  Offset separate_entry(Offset offset);
  void report_held_back_messages(Offset agreed_end);
  [[nodiscard]] Entry read_entry(Offset offset) const;
  [[nodiscard]] ByteSpan get_bytes(Offset offset) const {
    return {buffer_.data() + (offset - buffer_offset_), end_ - offset};
  }

  OutputStreamTable* streams_;
  // The encoded entries from `buffer_offset_` to `end_`. Those before `delivered_end_` are kept for
  // the engine that has yet to send them.
  ByteVector buffer_;
  Offset buffer_offset_ = 0;
  Offset delivered_end_ = 0;
  Offset end_ = 0;
  // The streams' last sequences include the agreed records before it.
  Offset held_back_end_ = 0;
  // An engine has sent each record from `delivered_end_` up to its position, except separated ones.
  protocol::PerReplica<Offset> positions_;
  std::vector<Offset> separated_offsets_;
  // Since the latest accept_messages().
  OutputStream::FalseCounts false_counts_;
  // The next agreed record is not the next message of its stream, or that stream is paused.
  bool needs_separation_ = false;
  bool is_held_back_ = false;
};

}  // namespace slotlog::client
