#pragma once

#include <array>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "slotlog/errors.h"
#include "slotlog/process_owned.h"
#include "slotlog/subscriber.h"

namespace slotlog {

inline constexpr std::size_t kMaxOutputSize = 4096;

// The default of EngineOptions::output_retention_bytes. It keeps all output of the current and the
// previous trading day, and that of earlier days while the total is below kEarlierDaysOutputBytes.
inline constexpr std::uint64_t kRetainOutputByDay = UINT64_MAX - 1;
inline constexpr std::uint64_t kEarlierDaysOutputBytes = std::uint64_t{16} << 30;

// SHA-256.
using StateDigest = std::array<std::byte, 32>;

// The engine's implementation overrides every method. The defaults serve test doubles.
class OutputWriter {
 public:
  // Appends a message to the firm's output. Throws std::invalid_argument unless `payload` has 1 to
  // kMaxOutputSize bytes and `firm` is below 65,536.
  virtual void send_message(std::uint32_t firm, std::span<const std::byte> payload) = 0;
  // The same for the firm of `session`. It also appends the message to the output of that session
  // number, which has sequences of its own. The generation is ignored.
  virtual void send_session_message(const SessionIdentity& session,
                                    std::span<const std::byte> payload) {
    send_message(session.firm, payload);
  }
  // Appends a message to a public stream. Throws std::invalid_argument unless `stream` is in
  // StateMachine::list_public_streams() and `payload` has 1 to kMaxOutputSize bytes.
  virtual void publish_message(std::string_view /*stream*/,
                               std::span<const std::byte> /*payload*/) {}
  // Whether the market's RoutingMap assigns `routing_key` to this engine's partition. Reject an
  // order for any other key: its sender has an outdated map. The answer changes only at an
  // AdminAction::kCloseDay, which already gets that of the next day.
  [[nodiscard]] virtual bool owns_key(std::string_view /*routing_key*/) const { return true; }

 protected:
  ~OutputWriter() = default;
};

// A closed range.
struct RulesVersions {
  std::uint32_t lowest = 0;
  std::uint32_t highest = 0;
};

// The application. Its state and its output must be a function of the entries alone: it takes the
// time from Entry::timestamp_ns, and uses no clock, randomness, address or hash table order.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  virtual void apply_entry(const Entry& entry, OutputWriter& output) = 0;
  // Appends the state to `bytes`. Equal states must give equal bytes.
  virtual void save_state(std::vector<std::byte>& bytes) const = 0;
  // Replaces the state by one that save_state() wrote, at this engine or on two replicas. It may be
  // an earlier state, after which apply_entry() gets the same entries again.
  virtual void restore_state(std::span<const std::byte> bytes) = 0;

  // The earliest Entry::timestamp_ns at which the state needs an entry, if any. At that time the
  // engine has an EntryKind::kTick logged, unless another entry arrives. Called between entries.
  [[nodiscard]] virtual std::optional<std::uint64_t> get_timer_ns() const { return std::nullopt; }

  // Each snapshot carries this. Raise it when the bytes of save_state() change their meaning.
  [[nodiscard]] virtual std::uint32_t get_state_version() const { return 0; }
  // Replaces restore_state() for a snapshot of a lower `version`. Returns false if it cannot read
  // that version, which ends the engine and leaves the snapshot as it is.
  virtual bool upgrade_state(std::uint32_t /*version*/, std::span<const std::byte> /*bytes*/) {
    return false;
  }

  // The rules versions that this program implements. A log starts with version 0, and `slotlog
  // set-rules` changes it. The engine throws InputError at the first entry of any other version.
  [[nodiscard]] virtual RulesVersions get_rules_versions() const { return {}; }
  // The version for the entries that follow. Called before the first entry after a start or a
  // restore, and before each AdminAction::kSetRules. Snapshots store the version.
  virtual void set_rules_version(std::uint32_t /*version*/) {}

  // Whether apply_entry() answers an EntryKind::kHaltedOrder. Orders commit during a halt only if
  // two engines have declared this. Constant for a program.
  [[nodiscard]] virtual bool answers_halted_orders() const { return false; }

  // Whether apply_entry() rejects each order whose key fails OutputWriter::owns_key(). A market of
  // several partitions runs no other program. Constant for a program.
  [[nodiscard]] virtual bool checks_routing_keys() const { return false; }

  // The streams that it publishes to, and that the engine serves. A name has 1 to 32 letters,
  // digits, '-', '_' and '.'. Constant for a program.
  [[nodiscard]] virtual std::vector<std::string> list_public_streams() const { return {}; }
};

struct EngineOptions {
  // Holds cluster.toml and the key file engine-N. The engine keeps its files in
  // the subdirectory replica-N/engine.
  std::filesystem::path cluster_directory;
  // The replica beside which the engine runs, 0 to 2.
  std::uint32_t replica = 0;
  // Ignored: an engine reads the log with its own key.
  std::uint32_t subscriber_id = 0;
  // A snapshot follows each log index that is a multiple of this, each close of a day and each
  // `slotlog snapshot`. The engines log their values, and all use the median from there on.
  std::uint64_t snapshot_interval = 10'000'000;
  // With a value other than the default, stored output of any day is deleted, oldest first, while
  // it exceeds this. The output since the snapshot before the latest one is always kept.
  std::uint64_t output_retention_bytes = kRetainOutputByDay;
  // Receives one line of text per notable event, on a thread of its own. May be empty.
  std::function<void(std::string_view)> report_event;
  // A snapshot also follows once the entries since the previous one have this many bytes. The
  // median applies here too. 0 selects the lower of retention_bytes and 8 times
  // checkpoint_interval_bytes, but at least 16 MiB.
  std::uint64_t snapshot_interval_bytes = 0;
  // Whatever determines the rules besides the program's files, such as a table that it loads. It is
  // part of the build hash, so a change is checked like a new build.
  std::string rules_configuration;
};

// Counters start at zero with the process.
struct EngineStatus {
  std::uint64_t applied_index = 0;
  // The agreed timestamp of the latest entry that this process applied.
  std::uint64_t applied_timestamp_ns = 0;
  // The highest committed index that the replica has reported.
  std::uint64_t committed_index = 0;
  // The newest snapshot that the log has certified and that this one stores; 0 without one.
  std::uint64_t accepted_snapshot_index = 0;
  StateDigest accepted_snapshot_digest{};
  // The latest snapshot that replaced the state; 0 if the state was built from index 1.
  std::uint64_t restored_snapshot_index = 0;
  std::uint64_t fetched_snapshot_count = 0;
  std::uint64_t damaged_snapshot_count = 0;
  // How often the other two engines accepted a digest that differs from this one's.
  std::uint64_t divergence_count = 0;
  // The longest that saving the state has delayed the next entry.
  std::chrono::nanoseconds max_snapshot_pause{};
};

// Runs a StateMachine on one replica's log. It restores the newest accepted snapshot, applies the
// entries after it, takes snapshots, and serves the output to the firms' OutputReaders. It never
// slows a commit. One thread uses it at a time, and only that thread calls the StateMachine.
class Engine {
 public:
  // `state_machine` must be in its initial state and outlive the engine. Throws InputError for an
  // invalid option or cluster.toml. Throws std::runtime_error if the replica's engine is running,
  // or if its key file is missing or does not match, as during a rotation.
  Engine(const EngineOptions& options, StateMachine& state_machine);
  Engine(Engine&&) noexcept;
  Engine& operator=(Engine&&) noexcept;
  ~Engine();

  // Applies entries as they commit, and returns after `duration`. Throws SubscriptionError once
  // operator recovery has changed cluster.toml, std::runtime_error once the engine's key is
  // replaced, and whatever the StateMachine throws. After an exception, destroy the engine.
  void run_for(std::chrono::nanoseconds duration);

  [[nodiscard]] EngineStatus get_status() const;
  // The digest that a snapshot at the applied index would have. It covers the state and all output
  // so far, and takes time in proportion to the state's size.
  [[nodiscard]] StateDigest compute_state_digest() const;

 private:
  class Implementation;
  detail::ProcessOwned<Implementation> implementation_;
};

}  // namespace slotlog
