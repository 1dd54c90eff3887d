#pragma once

#include <deque>

#include "engine/output_service.h"
#include "protocol/registry.h"
#include "slotlog/engine.h"

namespace slotlog::engine {

struct SnapshotSummary {
  std::uint64_t index = 0;
  std::uint64_t output_checksum = 0;
  std::uint32_t state_version = 0;
  // Indexed by firm.
  std::vector<std::uint64_t> message_counts;
};

// Throws std::runtime_error for an unknown format.
[[nodiscard]] SnapshotSummary read_snapshot_summary(ByteSpan snapshot);

[[nodiscard]] bool is_day_close(const Entry& entry);

// The state machine together with what the engine derives from the same entries: the firms' keys,
// each firm's message count, the ends of the days and a checksum of all output. A snapshot is its
// encoding.
class ReplicatedState final : private OutputWriter {
 public:
  // The references must outlive this object.
  ReplicatedState(Context& context, StateMachine& state_machine, OutputService& output)
      : context_(&context), state_machine_(&state_machine), output_(&output) {}

  void apply_entry(const Entry& entry);
  // Passes the messages of the entries so far to the output service.
  void flush_output();

  // Replaces the contents of `snapshot`.
  void save_snapshot(ByteVector& snapshot) const;
  // Stored output above `valid_output_index` is deleted.
  void restore_snapshot(ByteSpan snapshot, std::uint64_t valid_output_index);

  [[nodiscard]] std::uint64_t get_index() const { return index_; }
  // Of the latest entry that this process applied; 0 after a restore.
  [[nodiscard]] std::uint64_t get_timestamp_ns() const { return timestamp_ns_; }
  [[nodiscard]] const StateMachine& get_state_machine() const { return *state_machine_; }
  // One for each of the last few seconds of log time that have entries, and one for get_index().
  [[nodiscard]] std::vector<protocol::OutputMark> list_marks() const;

 private:
  void send_message(std::uint32_t firm, ByteSpan payload) override;
  void apply_command(const Entry& entry);
  void restore_machine(std::uint32_t version, ByteSpan state);

  Context* context_;
  StateMachine* state_machine_;
  OutputService* output_;
  std::uint64_t index_ = 0;
  std::uint64_t timestamp_ns_ = 0;
  protocol::Registry registry_;
  DayHistory days_;
  // Indexed by firm.
  std::vector<std::uint64_t> message_counts_;
  // Makes engines whose states are equal but whose output differed disagree on the next snapshot.
  std::uint64_t output_checksum_ = 0;
  std::deque<protocol::OutputMark> marks_;
  std::uint64_t next_mark_time_ns_ = 0;
  // The messages that have not been flushed are its first `batch_size_` bytes.
  ByteVector batch_;
  std::size_t batch_size_ = 0;
};

}  // namespace slotlog::engine
