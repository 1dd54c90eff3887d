#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/units.h"
#include "client/output_source.h"
#include "client/record_queue.h"
#include "protocol/codec.h"
#include "slotlog/output_reader.h"

namespace slotlog::client {

// Compares the three engines' copies of one firm's output. It has no I/O or clock.
class alignas(kCacheLineSize) OutputStream {
 public:
  using FalseCounts = protocol::PerReplica<std::uint64_t>;
  static constexpr protocol::LogIndex kNoIndexLimit{UINT64_MAX};

  OutputStream(OutputStreamHandle handle, const OutputStreamOptions& options);

  // Forgets what `engine` has sent, before the stream is opened there again.
  void reset_copy(protocol::ReplicaId engine);
  // Returns false if no correct engine would have sent the chunk.
  [[nodiscard]] bool handle_chunk(protocol::ReplicaId engine, const protocol::OutputChunk& chunk);
  void handle_refusal(protocol::ReplicaId engine, protocol::LogIndex first_void_index = {});
  // If `engine` has refused to resume an open stream on a new link, this records a refusal that
  // does not count, and returns true.
  [[nodiscard]] bool try_defer_refusal(protocol::ReplicaId engine);
  [[nodiscard]] bool is_refused_by(protocol::ReplicaId engine) const {
    const Copy& copy = copies_[engine];
    return copy.refusal || copy.has_deferred_refusal;
  }

  // Appends the messages that two engines agree on, and updates the status. Their payloads are
  // valid until the next chunk or record. Messages and days of entries above `max_index` wait.
  void accept_messages(std::vector<OutputMessage>& messages, FalseCounts& false_counts,
                       protocol::LogIndex max_index = kNoIndexLimit);
  // Invalidates the payloads of all accepted messages.
  void release_buffers();
  // Whether the last accept_messages() held back an agreed message or day for its `max_index`.
  [[nodiscard]] bool is_held_back() const { return is_held_back_; }
  // Returns a request once per quarter of a window that the stream has delivered.
  [[nodiscard]] std::optional<protocol::OutputCredit> take_credit(protocol::ReplicaId engine);
  // Rises when take_credit() gets a new request.
  [[nodiscard]] std::uint32_t get_credit_number() const {
    return delivered_bytes_ / std::uint32_t{protocol::kOutputWindowBytes / 4};
  }

  // For the MergedStream. Either add_record() takes a record like a chunk, or the MergedStream
  // holds it from hold_record() to release_record(). The first two return false if no correct
  // engine would have sent it. `encoded` is the encoding of `record`.
  [[nodiscard]] bool add_record(protocol::ReplicaId engine, const protocol::MergedRecord& record,
                                ByteSpan encoded);
  [[nodiscard]] bool can_hold_record() const {
    return merged_bytes_ < protocol::kOutputWindowBytes;
  }
  // `offset` is the record's in the MergedStream. Returns that of the previous one.
  std::uint64_t hold_record(const protocol::OutputRecord& record, std::uint64_t offset) {
    merged_bytes_ += static_cast<std::uint32_t>(get_encoded_size(record));
    return std::exchange(last_held_offset_, offset);
  }
  [[nodiscard]] std::uint64_t get_last_held_offset() const { return last_held_offset_; }
  void set_last_held_offset(std::uint64_t offset) { last_held_offset_ = offset; }
  void release_record(const protocol::OutputRecord& record) {
    merged_bytes_ -= static_cast<std::uint32_t>(get_encoded_size(record));
  }
  // Two engines have sent the message `sequence`.
  void raise_last_sequence(std::uint64_t sequence) {
    last_sequence_ = std::max(last_sequence_, sequence);
  }
  [[nodiscard]] bool has_merged_records() const { return merged_bytes_ != 0; }
  // Whether this or a later message has been in one of the stream's own buffers.
  [[nodiscard]] bool has_buffered(std::uint64_t sequence) const {
    return sequence < buffered_end_sequence_;
  }
  [[nodiscard]] bool is_delivering() const {
    return status_ == OutputStreamStatus::kOpen && !is_paused_;
  }
  // `record` is the next message, and two engines have sent it.
  void deliver_message(const protocol::OutputRecord& record, std::uint32_t day,
                       std::vector<OutputMessage>& messages) {
    previous_index_ = record.index;
    delivered_bytes_ += static_cast<std::uint32_t>(get_encoded_size(record));
    raise_last_sequence(next_sequence_);
    messages.push_back(
        {handle_, firm_, next_sequence_++, get_value(record.index), record.payload, day});
  }

  void set_paused(bool is_paused) { is_paused_ = is_paused; }
  [[nodiscard]] std::uint64_t get_id() const { return protocol::get_value(handle_); }
  [[nodiscard]] const OutputSource& get_source() const { return source_; }
  [[nodiscard]] OutputStreamStatus get_status() const { return status_; }
  [[nodiscard]] bool has_ended() const {
    return status_ == OutputStreamStatus::kNotRetained || status_ == OutputStreamStatus::kRejected;
  }
  [[nodiscard]] std::uint64_t get_next_sequence() const { return next_sequence_; }
  [[nodiscard]] std::optional<std::uint64_t> get_last_sequence() const {
    if (status_ == OutputStreamStatus::kOpening || !has_two_answers_) return std::nullopt;
    return last_sequence_;
  }
  // As in protocol::OpenOutput.
  [[nodiscard]] protocol::LogIndex get_previous_index() const { return previous_index_; }
  [[nodiscard]] std::uint32_t get_output_generation() const { return output_generation_; }
  // Not 0 if the stream has ended because its previous message may be void.
  [[nodiscard]] std::uint64_t get_first_void_index() const { return get_value(first_void_index_); }
  [[nodiscard]] bool has_conflicting_answers() const { return has_two_answers_ && !is_end_known(); }
  [[nodiscard]] bool has_two_answers() const { return has_two_answers_; }
  [[nodiscard]] const std::optional<OutputDay>& get_day() const { return day_; }

 private:
  // The fields omit the engine's records that went through the MergedStream.
  struct Copy {
    // The engine sends nothing below this any more.
    std::uint64_t end_sequence = 0;
    // `messages` has had nothing from this sequence on.
    std::uint64_t buffered_end_sequence = 0;
    // Set once the engine has answered.
    std::optional<std::uint64_t> last_sequence;
    std::optional<std::uint64_t> initial_last_sequence;
    std::uint32_t credit_number = 0;
    // Of late messages, since the latest accept_messages().
    std::uint64_t false_count = 0;
    // What the engine has sent from next_sequence_ on.
    RecordQueue messages;
    // Delivered messages that the engine has yet to send, up to a limit.
    RecordQueue expected_messages;
    // With its OutputChunk::day_start_index.
    std::optional<std::pair<OutputDay, protocol::LogIndex>> current_day;
    std::optional<std::uint32_t> output_generation;
    // Its OutputRefusal::first_void_index.
    std::optional<protocol::LogIndex> refusal;
    bool has_deferred_refusal = false;

    // Pops the `messages` below `next_sequence`, and counts those that differ from the expected.
    void compare_late_messages(std::uint64_t next_sequence);
  };

  [[nodiscard]] bool add_run(Copy& copy, const RecordRun& run);
  // Returns whether the two copies agreed on a message, and it was delivered.
  bool accept_run(Copy& first, Copy& second, Copy& third, std::vector<OutputMessage>& messages,
                  protocol::LogIndex max_index);
  // Whether the answers prove that no stale or false one has lowered the last sequence or the
  // output generation.
  [[nodiscard]] bool is_end_known() const;
  void update_status(protocol::LogIndex max_index);

  // A merged record uses only these, which fill the first cache line.
  OutputStreamHandle handle_;
  std::uint32_t firm_;
  std::uint32_t merged_bytes_ = 0;
  std::uint64_t next_sequence_;
  protocol::LogIndex previous_index_;
  std::uint64_t last_sequence_ = 0;
  // The highest of the copies'.
  std::uint64_t buffered_end_sequence_ = 0;
  std::uint64_t last_held_offset_ = 0;
  // It wraps around.
  std::uint32_t delivered_bytes_ = 0;
  OutputStreamStatus status_ = OutputStreamStatus::kOpening;
  bool is_paused_ = false;

  bool is_held_back_ = false;
  bool has_two_answers_ = false;
  std::uint32_t output_generation_;
  protocol::LogIndex first_void_index_{};
  protocol::PerReplica<Copy> copies_;
  std::optional<OutputDay> day_;
  OutputSource source_;
};

}  // namespace slotlog::client
