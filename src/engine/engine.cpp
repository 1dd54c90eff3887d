#include "slotlog/engine.h"

#include <fmt/format.h>

#include <thread>

#include "base/deadline.h"
#include "base/node_file.h"
#include "engine/declaration.h"
#include "engine/legacy_search.h"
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

class Engine::Implementation {
 public:
  Implementation(const EngineOptions& options, StateMachine& state_machine)
      : context_(options),
        lock_(lock_directory(context_)),
        snapshots_(context_),
        output_(context_, snapshots_.get_output(),
                std::bind_front(&SnapshotManager::add_peer_link, &snapshots_)),
        state_(context_, state_machine, output_) {
    storage::record_directory_owner(context_.directory, context_.get_directory_owner());
    context_.set_declaration(make_declaration(options, context_.config.settings, state_machine));
    context_.progress.set_last_legacy_index(migrate::read_last_legacy_index(context_.directory));
  }

  void run_until(MonotonicTime deadline) try {
    MonotonicTime now = Clock::now();
    do {
      snapshots_.rethrow_failure();
      output_.rethrow_failure();
      if (const std::optional<Restore> restore = snapshots_.take_restore()) restore_state(*restore);
      if (!run_step(std::min(deadline - now, kRestorePollInterval))) {
        std::this_thread::sleep_for(kBlockedPollInterval);
      }
      now = Clock::now();
      reporter_.report_progress(now);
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
  void restore_state(const Restore& restore) {
    restore_number_ = restore.number;
    state_.restore_snapshot(restore.snapshot, restore.number, restore.output);
    if (!restore.snapshot.empty()) {
      context_.report_event(fmt::format("restored snapshot {}", state_.get_index()));
    }
    schedule_.restart_schedule(state_.get_index(), state_.get_ledger());
    is_snapshot_due_ = false;
    restored_index_ = state_.get_index();
    context_.applied_index.store(restored_index_);
    last_legacy_index_ = context_.progress.get_last_legacy_index();
    legacy_search_.reset();
    rewind_feed();
    snapshots_.finish_restore();
  }

  void rewind_feed() {
    feed_.seek_past_index(state_.get_index());
    entries_ = {};
  }

  void advance_legacy_search(Duration timeout) {
    last_legacy_index_ = legacy_search_->poll_search(timeout);
    if (!last_legacy_index_) return;
    legacy_search_.reset();
    rewind_feed();
  }

  // Returns false if it could neither apply nor wait for entries.
  bool run_step(Duration timeout) {
    if (restore_number_ == 0 || !output_.has_room() || !take_due_snapshot()) return false;
    if (legacy_search_) {
      advance_legacy_search(timeout);
      return true;
    }
    if (entries_.empty())
      entries_ = feed_.wait_for_entries(std::min(timeout, timer_.check_timer()));
    apply_entries();
    return entries_.empty();
  }

  // Stops after an entry whose snapshot the snapshot manager has no room for.
  void apply_entries() {
    for (; take_due_snapshot() && !entries_.empty(); entries_ = entries_.subspan(1)) {
      const Entry& entry = entries_.front();
      if (entry.is_legacy && !last_legacy_index_) [[unlikely]] {
        legacy_search_.emplace(context_, feed_);
        rewind_feed();
        break;
      }
      apply_entry(entry);
      applied_timestamp_ns_ = entry.timestamp_ns;
      is_snapshot_due_ = schedule_.needs_snapshot(entry) || is_at_import_index() ||
                         schedule_.add_entry(entry, state_.get_ledger());
    }
    state_.flush_output();
    context_.applied_index.store(state_.get_index(), std::memory_order_relaxed);
  }

  void apply_entry(const Entry& entry) {
    if (!entry.is_legacy || protocol::LogIndex{entry.index} <= last_legacy_index_) [[likely]] {
      return state_.apply_entry(entry);
    }
    Entry replayed_entry = entry;
    replayed_entry.is_legacy = false;
    state_.apply_entry(replayed_entry);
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
    state_.flush_output();
    output_.push_command(SegmentEnd{state_.get_index(), is_at_import_index()});
    const MonotonicTime start_time = Clock::now();
    SavedState saved{state_.get_index(), restore_number_, snapshots_.take_buffer()};
    state_.save_snapshot(saved.bytes);
    snapshots_.push_state(std::move(saved));
    max_snapshot_pause_ = std::max(max_snapshot_pause_, Clock::now() - start_time);
  }

  Context context_;
  File lock_;
  SnapshotManager snapshots_;
  OutputService output_;
  ReplicatedState state_;
  LogFeed feed_{context_};
  TimerDriver timer_{state_, feed_};
  StatusReporter reporter_{context_, state_, snapshots_, feed_};
  // Those that have been read and not yet applied.
  std::span<const Entry> entries_;
  std::optional<protocol::LogIndex> last_legacy_index_;
  // Set from the first legacy entry until `last_legacy_index_` has a value.
  std::optional<LegacySearch> legacy_search_;
  SnapshotSchedule schedule_;
  bool is_snapshot_due_ = false;
  // Of the latest Restore.
  std::uint64_t restore_number_ = 0;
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
