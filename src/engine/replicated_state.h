#pragma once

#include <deque>

#include "engine/output_service.h"
#include "protocol/registry.h"
#include "slotlog/engine.h"

namespace slotlog::engine {

// Throws std::runtime_error for an unknown format.
[[nodiscard]] std::uint32_t read_state_version(ByteSpan snapshot);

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
  // `snapshot` is empty for the initial state. The other arguments are those of its Restore.
  void restore_snapshot(ByteSpan snapshot, std::uint64_t restore_number,
                        const ObjectDigest& output);

  [[nodiscard]] std::uint64_t get_index() const { return index_; }
  // Of the latest entry that this process applied; 0 after a restore.
  [[nodiscard]] std::uint64_t get_timestamp_ns() const { return timestamp_ns_; }
  [[nodiscard]] const StateMachine& get_state_machine() const { return *state_machine_; }
  // As of get_index().
  [[nodiscard]] const protocol::EngineLedger& get_ledger() const {
    return registry_.get_engine_ledger();
  }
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
