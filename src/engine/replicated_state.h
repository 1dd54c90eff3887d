#pragma once

#include <deque>

#include "engine/output_service.h"
#include "protocol/registry.h"
#include "slotlog/engine.h"

namespace slotlog::engine {

struct SnapshotSummary {
  std::uint64_t index = 0;
  std::uint32_t state_version = 0;
  // Of all output so far.
  std::uint64_t message_count = 0;
};

// Throws std::runtime_error for an unknown format.
[[nodiscard]] SnapshotSummary read_snapshot_summary(ByteSpan snapshot);

[[nodiscard]] bool is_day_close(const Entry& entry);

// The checksum of all output, after one more message.
[[nodiscard]] std::uint64_t extend_output_checksum(std::uint64_t checksum, OutputId output_id,
                                                   const protocol::OutputRecord& record);

class StateListener {
 public:
  // It precedes the output of the entry that changed `registry`.
  virtual void handle_registry(const protocol::Registry& registry) = 0;
  virtual void handle_command(OutputCommand command) = 0;

 protected:
  ~StateListener() = default;
};

// The state machine together with what the engine derives from the same entries: the firms' keys,
// each output's message count, the ends of the days and a checksum of all output. A snapshot is its
// encoding.
class ReplicatedState final : private OutputWriter {
 public:
  // The references must outlive this object. Throws InputError for an invalid stream name.
  ReplicatedState(StateMachine& state_machine, StateListener& listener,
                  const PartitionSettings& partition_settings)
      : state_machine_(&state_machine),
        listener_(&listener),
        partition_settings_(partition_settings),
        public_streams_(state_machine.list_public_streams()) {
    update_routing_map();
  }

  // Clears Entry::is_legacy above `last_legacy_index`. Throws InputError if the state machine lacks
  // the entry's rules version.
  void apply_entry(const Entry& entry, protocol::LogIndex last_legacy_index);
  // Passes the messages of the entries so far to the listener.
  void flush_output();

  // Replaces the contents of `snapshot`.
  void save_snapshot(ByteVector& snapshot) const;
  // `snapshot` is empty for the initial state. The other arguments are those of its Restore.
  void restore_snapshot(ByteSpan snapshot, std::uint64_t restore_number,
                        const ObjectDigest& output);
  // Undoes another use of the state machine. `bytes` are from its save_state() before that.
  void reload_machine(ByteSpan bytes) {
    state_machine_->restore_state(bytes);
    rules_version_.reset();
  }

  [[nodiscard]] std::uint64_t get_index() const { return index_; }
  // Of the latest entry that this process applied; 0 after a restore.
  [[nodiscard]] std::uint64_t get_timestamp_ns() const { return timestamp_ns_; }
  // The state machine's timer before that entry, if it is an EntryKind::kTick.
  [[nodiscard]] std::optional<std::uint64_t> get_timer_before_tick() const {
    return timer_before_tick_;
  }
  [[nodiscard]] protocol::OutputMark get_mark() const {
    return {protocol::LogIndex{index_}, output_checksum_};
  }
  [[nodiscard]] const MessageCounts& get_message_counts() const { return message_counts_; }
  [[nodiscard]] const DayHistory& get_days() const { return days_; }
  [[nodiscard]] const StateMachine& get_state_machine() const { return *state_machine_; }
  // Both are as of get_index().
  [[nodiscard]] const protocol::Registry& get_registry() const { return registry_; }
  [[nodiscard]] const protocol::EngineLedger& get_ledger() const {
    return registry_.get_engine_ledger();
  }
  // One for each of the last few seconds of log time that have entries, and one for get_index().
  [[nodiscard]] std::vector<protocol::OutputMark> list_marks() const;

 private:
  void send_message(std::uint32_t firm, ByteSpan payload) override;
  void send_session_message(const SessionIdentity& session, ByteSpan payload) override;
  void publish_message(std::string_view stream, ByteSpan payload) override;
  [[nodiscard]] bool owns_key(std::string_view routing_key) const override {
    return routing_map_.find_partition(routing_key) == partition_settings_.partition;
  }
  void update_routing_map();
  void append_message(OutputId output_id, ByteSpan payload);
  void apply_command(const Entry& entry);
  void select_rules();
  void restore_machine(std::uint32_t version, ByteSpan state);

  StateMachine* state_machine_;
  StateListener* listener_;
  PartitionSettings partition_settings_;
  // Of `registry_`.
  RoutingMap routing_map_;
  PublicStreams public_streams_;
  std::uint64_t index_ = 0;
  std::uint64_t timestamp_ns_ = 0;
  std::optional<std::uint64_t> timer_before_tick_;
  // As last passed to the state machine; nothing after a restore.
  std::optional<std::uint32_t> rules_version_;
  protocol::Registry registry_;
  DayHistory days_;
  MessageCounts message_counts_;
  // Makes engines whose states are equal but whose output differed disagree on the next snapshot.
  std::uint64_t output_checksum_ = 0;
  std::deque<protocol::OutputMark> marks_;
  std::uint64_t next_mark_time_ns_ = 0;
  // The messages that have not been flushed are its first `batch_size_` bytes.
  ByteVector batch_;
  std::size_t batch_size_ = 0;
};

}  // namespace slotlog::engine
