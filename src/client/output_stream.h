#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/prefetch.h"
#include "base/units.h"
#include "client/output_source.h"
#include "protocol/engine_messages.h"
#include "slotlog/output_reader.h"

namespace slotlog::client {

// Compares the three engines' copies of one firm's output. It has no I/O or clock.
class OutputStream {
 public:
  using FalseCounts = protocol::PerReplica<std::uint64_t>;
  static constexpr protocol::LogIndex kNoIndexLimit{UINT64_MAX};

  OutputStream(OutputStreamHandle handle, const OutputStreamOptions& options);

  // Forgets what `engine` has sent, before the stream is opened there again.
  void reset_copy(protocol::ReplicaId engine);
  // Returns false if no correct engine would have sent the chunk.
  [[nodiscard]] bool handle_chunk(protocol::ReplicaId engine, const protocol::OutputChunk& chunk);
  void handle_refusal(protocol::ReplicaId engine, protocol::LogIndex first_void_index = {});
  [[nodiscard]] bool is_refused_by(protocol::ReplicaId engine) const {
    return copies_[engine].refusal.has_value();
  }

  // Appends the messages that two engines agree on, and updates the status. Their payloads are
  // valid until the next chunk or record. Messages and days of entries above `max_index` wait.
  void accept_messages(std::vector<OutputMessage>& messages, FalseCounts& false_counts,
                       protocol::LogIndex max_index = kNoIndexLimit);
  // Whether the last accept_messages() held back an agreed message or day for its `max_index`.
  [[nodiscard]] bool is_held_back() const { return is_held_back_; }
  // Returns a request once a quarter of the window has been consumed.
  [[nodiscard]] std::optional<protocol::OutputCredit> take_credit(protocol::ReplicaId engine);

  [[nodiscard]] bool needs_credit(protocol::ReplicaId engine) const {
    const Copy& copy = copies_[engine];
    return copy.consumed_bytes >= copy.credited_bytes + protocol::kOutputWindowBytes / 4;
  }

  // For the MergedStream. Each record passes count_record(), which returns false if no correct
  // engine would have sent it. Then either add_record() takes it like a chunk, or the MergedStream
  // holds it from count_merged_record() until it is consumed or separated.
  [[nodiscard]] bool count_record(protocol::ReplicaId engine, const protocol::MergedRecord& record);
  void add_record(protocol::ReplicaId engine, const protocol::MergedRecord& record);
  void count_merged_record(protocol::ReplicaId engine) { ++copies_[engine].merged_count; }
  void consume_merged_record(protocol::ReplicaId engine, const protocol::MergedRecord& record);
  void separate_record(protocol::ReplicaId engine, const protocol::MergedRecord& record);
  // Instead of add_record(), for a record that the MergedStream has compared after its delivery.
  void consume_late_record(protocol::ReplicaId engine, const protocol::MergedRecord& record);
  void prefetch_counters() const {
    prefetch_for_read(this);
    for (const Copy& copy : copies_.values) prefetch_for_read(&copy);
  }
  [[nodiscard]] bool has_merged_records() const;
  // Whether this or a later message has been in one of the stream's own buffers.
  [[nodiscard]] bool has_buffered(std::uint64_t sequence) const;
  [[nodiscard]] bool is_delivering() const {
    return status_ == OutputStreamStatus::kOpen && !is_paused_;
  }
  // `record` is the next message, and two engines have sent it.
  [[nodiscard]] OutputMessage deliver_message(const protocol::OutputRecord& record,
                                              std::uint32_t day);

  void set_paused(bool is_paused) { is_paused_ = is_paused; }
  [[nodiscard]] std::uint64_t get_id() const { return protocol::get_value(handle_); }
  [[nodiscard]] const OutputSource& get_source() const { return source_; }
  [[nodiscard]] OutputStreamStatus get_status() const { return status_; }
  [[nodiscard]] bool has_ended() const {
    return status_ == OutputStreamStatus::kNotRetained || status_ == OutputStreamStatus::kRejected;
  }
  [[nodiscard]] std::uint64_t get_next_sequence() const { return next_sequence_; }
  [[nodiscard]] std::optional<std::uint64_t> get_last_sequence() const {
    return status_ == OutputStreamStatus::kOpening ? std::nullopt : last_sequence_;
  }
  // As in protocol::OpenOutput.
  [[nodiscard]] protocol::LogIndex get_previous_index() const { return previous_index_; }
  [[nodiscard]] std::uint32_t get_output_generation() const { return output_generation_; }
  // Not 0 if the stream has ended because its previous message may be void.
  [[nodiscard]] std::uint64_t get_first_void_index() const { return get_value(first_void_index_); }
  [[nodiscard]] bool has_two_answers() const { return last_sequence_.has_value(); }
  [[nodiscard]] const std::optional<OutputDay>& get_day() const { return day_; }

 private:
  // A copy stores each record with its sequence, because an engine may skip some.
  struct Message {
    std::uint64_t sequence = 0;
    protocol::OutputRecord record;
    std::uint32_t day = 1;
  };

  // Encoded Messages. Those before `offset` have been consumed.
  struct MessageQueue {
    ByteVector bytes;
    std::size_t offset = 0;

    [[nodiscard]] std::optional<Message> peek_message() const;
    // Invalidates the payloads.
    void compact_buffer();
  };

  struct alignas(kCacheLineSize) Copy {
    // A merged record uses only the first cache line.
    // The engine sends nothing below this any more.
    std::uint64_t end_sequence = 0;
    // The MergedStream holds this many messages before `end_sequence`.
    std::uint64_t merged_count = 0;
    // `messages` has had nothing from this sequence on.
    std::uint64_t buffered_end_sequence = 0;
    std::optional<std::uint64_t> last_sequence;
    // In bytes of OutputRecords.
    std::uint64_t received_bytes = 0;
    std::uint64_t consumed_bytes = 0;
    std::uint64_t credited_bytes = 0;

    // What the engine has sent from next_sequence_ on.
    MessageQueue messages;
    // Delivered messages that the engine has yet to send, up to a limit.
    MessageQueue expected_messages;
    // Of late messages, since the latest accept_messages().
    std::uint64_t false_count = 0;
    // With its OutputChunk::day_start_index.
    std::optional<std::pair<OutputDay, protocol::LogIndex>> current_day;
    std::uint32_t output_generation = 0;
    // Its OutputRefusal::first_void_index.
    std::optional<protocol::LogIndex> refusal;

    [[nodiscard]] bool has_credit() const {
      return received_bytes < credited_bytes + protocol::kOutputWindowBytes;
    }
    void compare_late_message(const Message& message);
  };

  void add_message(Copy& copy, const Message& message) const;
  void accept_run(std::vector<OutputMessage>& messages, protocol::LogIndex max_index);
  bool accept_message(std::vector<OutputMessage>& messages, FalseCounts& false_counts,
                      protocol::LogIndex max_index);
  void update_status(protocol::LogIndex max_index);

  // Those that each message uses fill the first cache line.
  OutputStreamHandle handle_;
  std::uint32_t firm_;
  OutputStreamStatus status_ = OutputStreamStatus::kOpening;
  bool is_paused_ = false;
  bool is_held_back_ = false;
  std::uint64_t next_sequence_;
  protocol::LogIndex previous_index_;
  std::optional<std::uint64_t> last_sequence_;
  std::uint32_t output_generation_;
  protocol::LogIndex first_void_index_{};
  protocol::PerReplica<Copy> copies_;
  std::optional<OutputDay> day_;
  OutputSource source_;
};

}  // namespace slotlog::client
