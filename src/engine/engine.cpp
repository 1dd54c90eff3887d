#include "slotlog/engine.h"

#include <fmt/format.h>

#include <thread>

#include "base/deadline.h"
#include "base/node_file.h"
#include "engine/legacy_search.h"
#include "engine/output_recomputer.h"
#include "engine/snapshot_schedule.h"
#include "engine/status_reporter.h"
#include "engine/timer_driver.h"
#include "migrate/engine_directory.h"
#include "migrate/owner_file.h"

namespace slotlog {
namespace {

using namespace engine;
using Clock = std::chrono::steady_clock;

// How often a waiting engine looks for a Restore, and a blocked one for room.
constexpr Duration kRestorePollInterval = std::chrono::milliseconds(20);
constexpr Duration kBlockedPollInterval = std::chrono::microseconds(200);

File lock_directory(const Context& context) {
  migrate::check_owner_file(context.directory, context.get_directory_owner());
  create_directories_durably(context.directory);
  File file(context.directory / "lock", O_RDWR | O_CREAT);
  lock_node_file(file, fmt::format("the engine of replica-{}", context.options.replica));
  migrate::migrate_engine_directory(context.directory, context.config,
                                    std::bind_front(&Context::report_event, &context));
  migrate::convert_owner_file(context.directory, context.get_directory_owner());
  return file;
}

}  // namespace

class Engine::Implementation final : private StateListener {
 public:
  Implementation(const EngineOptions& options, StateMachine& state_machine)
      : context_(options, state_machine.list_public_streams()),
        lock_(lock_directory(context_)),
        snapshots_(context_),
        output_(context_, snapshots_.get_output(),
                std::bind_front(&SnapshotManager::add_peer_link, &snapshots_)),
        state_(state_machine, *this,
               {context_.config.settings.partition, context_.config.settings.hash_partition_count}),
        recomputer_(context_, state_machine, state_) {
    storage::record_directory_owner(context_.directory, context_.get_directory_owner());
  }
  Implementation(const Implementation&) = delete;
  Implementation& operator=(const Implementation&) = delete;

  // The next build's check, and an offline replay, name a difference by the stored messages.
  ~Implementation() {
    const std::optional<std::uint64_t> index = check_.get_served_index();
    if (!index || *index > state_.get_index() || !held_commands_.empty()) return;
    output_.push_command(SegmentEnd{*index});
    snapshots_.store_last_segment({*index, restore_.number, {}});
  }

  void run_until(MonotonicTime deadline) try {
    MonotonicTime now = Clock::now();
    do {
      snapshots_.rethrow_failure();
      output_.rethrow_failure();
      if (std::optional<Restore> restore = snapshots_.take_restore()) {
        restore_ = std::move(*restore);
        if (restore_.snapshot.empty() && restore_.number > 1) {
          restore_.snapshot = recomputer_.get_initial_snapshot();
        }
        restore_state();
        snapshots_.finish_restore();
      }
      if (!run_step(std::min(deadline - now, kRestorePollInterval))) {
        std::this_thread::sleep_for(kBlockedPollInterval);
      }
      now = Clock::now();
      reporter_.report_progress(now, describe_wait_reason());
    } while (now < deadline);
  } catch (const std::exception& error) {
    reporter_.report_failure(error.what());
    throw;
  }

  [[nodiscard]] EngineStatus get_status() const {
    EngineStatus status = snapshots_.get_status();
    status.applied_index = state_.get_index();
    status.applied_timestamp_ns = applied_timestamp_ns_;
    status.committed_index = feed_.get_highest_reported_index();
    status.restored_snapshot_index = restored_index_;
    status.max_snapshot_pause = max_snapshot_pause_;
    return status;
  }

  [[nodiscard]] StateDigest compute_state_digest() const {
    ByteVector snapshot;
    state_.save_snapshot(snapshot);
    return crypto::compute_digest({snapshot});
  }

 private:
  [[nodiscard]] std::string describe_wait_reason() const {
    if (is_searching_legacy_index_ && context_.needs_snapshot.load()) {
      return describe_missing_legacy_index(context_.directory);
    }
    const std::string& reason = check_.get_wait_reason();
    return reason.empty() ? snapshots_.describe_unshared_output() : reason;
  }

  void handle_registry(const protocol::Registry& registry) override {
    check_.check_acceptance(registry.get_engine_ledger());
    context_.publish_registry(registry);
  }

  void handle_command(OutputCommand command) override {
    const auto* batch = std::get_if<OutputBatch>(&command);
    if (batch != nullptr) {
      check_.handle_output(*batch);
    } else {
      context_.previous_day_first_index.store(state_.get_days().get_previous_day_first_index());
    }
    if (!held_commands_.empty() ||
        (batch != nullptr && follows_snapshot_ && !check_.permit_record_output())) [[unlikely]] {
      return held_commands_.push_back(std::move(command));
    }
    output_.push_command(std::move(command));
  }

  // Returns false while commands remain held.
  bool release_commands() {
    if (held_commands_.empty()) return true;
    if (!check_.permit_record_output()) return false;
    for (OutputCommand& command : std::exchange(held_commands_, {})) {
      output_.push_command(std::move(command));
    }
    return true;
  }

  void restore_state() {
    state_.restore_snapshot(restore_.snapshot, restore_.number, restore_.output);
    if (state_.get_index() != 0) {
      context_.report_event(fmt::format("restored snapshot {}", state_.get_index()));
    }
    schedule_.restart_schedule(state_.get_index(), state_.get_ledger());
    is_snapshot_due_ = false;
    follows_snapshot_ = true;
    restored_index_ = state_.get_index();
    context_.applied_index.store(restored_index_);
    check_.restart_check();
    rewind_feed();
  }

  void rewind_feed() {
    feed_.seek_past_index(state_.get_index());
    entries_ = {};
    is_searching_legacy_index_ = false;
    context_.needs_snapshot.store(false);
  }

  // Returns whether entries may be applied. Otherwise it has read the feed, whose link carries the
  // engine's reports.
  bool prepare_step(Duration timeout) {
    const BuildCheck::Action action = check_.advance_check(restore_.number);
    if (action == BuildCheck::Action::kRestoreAgain) {
      restore_state();
      return false;
    }
    if (action == BuildCheck::Action::kWait) {
      entries_ = {};
      check_.scan_entries(feed_.wait_for_entries(timeout));
      return false;
    }
    if (is_searching_legacy_index_) {
      check_.set_last_legacy_index(search_legacy_index(context_, feed_, timeout));
      if (!check_.get_last_legacy_index()) return false;
      rewind_feed();
    }
    if (feed_.get_next_index() != state_.get_index() + entries_.size() + 1) rewind_feed();
    if (check_.has_passed()) {
      if (!restore_.snapshot.empty()) restore_.snapshot = ByteVector();
    } else if (restore_.snapshot.empty()) {
      state_.save_snapshot(restore_.snapshot);  // The check may need the initial state again.
    }
    return true;
  }

  // Returns false if it could neither apply nor wait for entries.
  bool run_step(Duration timeout) {
    if (restore_.number == 0 || !output_.has_room() || !release_commands()) return false;
    if (!prepare_step(timeout)) return true;
    if (!take_due_snapshot()) return false;
    if (recomputer_.has_work() && is_up_to_date()) [[unlikely]] {
      recomputer_.poll_replay(check_.get_last_legacy_index());
    }
    if (entries_.empty()) {
      entries_ = feed_.wait_for_entries(std::min(timeout, timer_.check_timer()),
                                        [this] { return output_.run_leased_pass(); });
    }
    const bool has_entries = !entries_.empty();
    const MonotonicTime start_time = Clock::now();
    apply_entries();
    if (has_entries) output_.finish_step(start_time);
    return entries_.empty();
  }

  [[nodiscard]] bool is_up_to_date() const {
    return check_.has_passed() && context_.is_state_confirmed.load() &&
           state_.get_index() >= feed_.get_committed_index().value_or(UINT64_MAX);
  }

  // Stops after an entry whose snapshot the snapshot manager has no room for.
  void apply_entries() {
    const std::optional<protocol::LogIndex> last_legacy_index = check_.get_last_legacy_index();
    const std::uint64_t last_index = check_.get_last_index();
    for (; state_.get_index() < last_index && take_due_snapshot() && !entries_.empty();
         entries_ = entries_.subspan(1)) {
      const Entry& entry = entries_.front();
      if (entry.is_legacy && !last_legacy_index) [[unlikely]] {
        rewind_feed();
        is_searching_legacy_index_ = true;
        break;
      }
      follows_snapshot_ &= !entry.engine_record.empty();
      state_.apply_entry(entry, last_legacy_index.value_or(protocol::LogIndex{}));
      applied_timestamp_ns_ = entry.timestamp_ns;
      is_snapshot_due_ = schedule_.needs_snapshot(entry) || is_at_import_index() ||
                         schedule_.add_entry(entry, state_.get_ledger());
    }
    state_.flush_output();
    context_.applied_index.store(state_.get_index(), std::memory_order_release);
  }

  [[nodiscard]] bool is_at_import_index() const {
    return protocol::LogIndex{state_.get_index()} == state_.get_ledger().import_index;
  }

  // Returns false while a snapshot remains due.
  bool take_due_snapshot() {
    if (is_snapshot_due_ && snapshots_.has_room()) [[unlikely]] {
      take_snapshot();
    }
    return !is_snapshot_due_;
  }

  void take_snapshot() {
    is_snapshot_due_ = false;
    schedule_.restart_schedule(state_.get_index(), state_.get_ledger());
    if (!check_.has_passed()) return check_.skip_snapshot();
    state_.flush_output();
    handle_command(SegmentEnd{state_.get_index(), is_at_import_index()});
    follows_snapshot_ = true;
    const MonotonicTime start_time = Clock::now();
    SavedState saved{state_.get_index(), restore_.number, snapshots_.take_buffer()};
    state_.save_snapshot(saved.bytes);
    snapshots_.push_state(std::move(saved));
    max_snapshot_pause_ = std::max(max_snapshot_pause_, Clock::now() - start_time);
  }

  Context context_;
  File lock_;
  SnapshotManager snapshots_;
  OutputService output_;
  ReplicatedState state_;
  OutputRecomputer recomputer_;
  LogFeed feed_{context_};
  TimerDriver timer_{state_, feed_};
  BuildCheck check_{context_, state_, feed_};
  StatusReporter reporter_{context_, state_, snapshots_, feed_, check_};
  // Those that have been read and not yet applied.
  std::span<const Entry> entries_;
  bool is_searching_legacy_index_ = false;
  SnapshotSchedule schedule_;
  bool is_snapshot_due_ = false;
  // The entries since the latest snapshot are all engine records.
  bool follows_snapshot_ = true;
  // They wait for BuildCheck::permit_record_output().
  std::vector<OutputCommand> held_commands_;
  // The latest one. It keeps its snapshot until the check has passed.
  Restore restore_;
  std::uint64_t restored_index_ = 0;
  std::uint64_t applied_timestamp_ns_ = 0;
  Duration max_snapshot_pause_{};
};

Engine::Engine(const EngineOptions& options, StateMachine& state_machine)
    : implementation_(std::make_unique<Implementation>(options, state_machine)) {}
Engine::Engine(Engine&&) noexcept = default;
Engine& Engine::operator=(Engine&&) noexcept = default;
Engine::~Engine() = default;

void Engine::run_for(std::chrono::nanoseconds duration) {
  implementation_->run_until(compute_deadline(Clock::now(), duration));
}

EngineStatus Engine::get_status() const { return implementation_->get_status(); }

StateDigest Engine::compute_state_digest() const { return implementation_->compute_state_digest(); }

}  // namespace slotlog
