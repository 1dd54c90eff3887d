#pragma once

#include "engine/log_feed.h"
#include "engine/output_comparison.h"
#include "engine/replicated_state.h"
#include "engine/served_mark.h"

namespace slotlog::engine {

// Keeps an engine from serving output that contradicts what it served before its start. It replays
// up to the ServedMark, then has its build logged, and only then serves.
class BuildCheck {
 public:
  enum class Action : std::uint8_t {
    kApplyEntries,
    // The caller keeps polling the feed, and applies nothing.
    kWait,
    // The caller repeats its latest restore.
    kRestoreAgain,
  };

  // The references must outlive this object.
  BuildCheck(Context& context, const ReplicatedState& state, const LogFeed& feed);

  // Call after each restore.
  void restart_check();
  // Call between steps, with the number of the caller's latest Restore. Throws InputError if the
  // replay contradicts the served output.
  [[nodiscard]] Action advance_check(std::uint64_t restore_number);
  // Call before `batch`, the state's latest output, can reach a firm.
  void handle_output(const OutputBatch& batch);
  // Takes the entries that the feed delivers during Action::kWait.
  void scan_entries(std::span<const Entry> entries);
  // Only engine records follow the latest snapshot, and they have output. Returns whether that may
  // reach a firm, which needs EngineDeclaration::answers_records in the log.
  bool permit_record_output();
  // Throws std::runtime_error if the state's `ledger` has a later AdminAction::kAcceptBuild than
  // the one under which the engine started.
  void check_acceptance(const protocol::EngineLedger& ledger) const;

  [[nodiscard]] bool has_passed() const { return phase_ >= Phase::kDeclaring; }
  // The next advance_check() must come before any later entry.
  [[nodiscard]] std::uint64_t get_last_index() const {
    if (phase_ == Phase::kComparingStoredOutput) return last_stored_index_;
    return phase_ == Phase::kComparing ? served_index_ : UINT64_MAX;
  }
  // A snapshot would outlive a failed check, so one that is due before has_passed() is skipped.
  void skip_snapshot() { has_skipped_snapshot_ = true; }
  // The state has caught up with the cluster. Returns whether the engine may serve.
  bool start_serving();
  // The index of the latest output that firms may have; nothing unless this process serves.
  [[nodiscard]] std::optional<std::uint64_t> get_served_index() const;
  // What the operator can do about Action::kWait; empty if nothing.
  [[nodiscard]] const std::string& get_wait_reason() const { return wait_reason_; }

  // The declaration carries it. Nothing while it is unknown.
  [[nodiscard]] std::optional<protocol::LogIndex> get_last_legacy_index() const;
  void set_last_legacy_index(std::optional<protocol::LogIndex> index);

 private:
  enum class Phase : std::uint8_t {
    kStarting,
    kWaiting,
    kComparing,
    kComparingStoredOutput,
    kDeclaring,
    kServing
  };

  // Returns whether the replay has reproduced all stored output.
  bool check_stored_output();
  [[noreturn]] void throw_contradiction(std::string_view difference) const;
  void check_without_mark(const protocol::EngineLedger& ledger);
  // Returns whether to replay again, to find the message that differs.
  bool check_mark(const protocol::EngineLedger& ledger);
  void pass_check(const protocol::EngineLedger& ledger);
  void wait_for_snapshot(std::string reason);
  void update_mark();
  [[nodiscard]] std::string describe_remedies() const;

  Context* context_;
  const ReplicatedState* state_;
  const LogFeed* feed_;
  protocol::EngineDeclaration declaration_;
  ServedMark mark_;
  Phase phase_ = Phase::kStarting;
  std::uint64_t restored_index_ = 0;
  // No process of this engine has served the output of a later entry. UINT64_MAX while unknown.
  std::uint64_t served_index_;
  // Only engine records are between `restored_index_` and this index.
  std::uint64_t last_record_index_ = 0;
  // The end of the stored output at the start of check_stored_output().
  std::uint64_t last_stored_index_ = 0;
  // Of the replay's output. It stays once it equals the mark's.
  std::uint64_t checksum_ = 0;
  bool has_skipped_snapshot_ = false;
  // With a mark, only the second replay of a failing check reads the stored output.
  bool names_difference_ = false;
  std::optional<OutputComparison> comparison_;
  std::string wait_reason_;
};

}  // namespace slotlog::engine
