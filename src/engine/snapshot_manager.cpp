#include "engine/snapshot_manager.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>

#include "base/whole_file.h"
#include "config/layout.h"
#include "engine/snapshot_schedule.h"
#include "engine_store/archive_source.h"
#include "engine_store/replica_reserve.h"

namespace slotlog::engine {
namespace {

using namespace protocol;

constexpr Duration kTickInterval = std::chrono::milliseconds(10);
// After kIdleDelay without an entry or other work. Whatever must not wait this long wakes the
// thread.
constexpr Duration kIdleTickInterval = std::chrono::milliseconds(250);
constexpr Duration kIdleDelay = std::chrono::milliseconds(500);
constexpr Duration kDiskRetryDelay = std::chrono::seconds(1);
constexpr Duration kSubmissionTimeout = std::chrono::milliseconds(200);
// How long both peers may lack the certified state that a diverged engine needs.
constexpr Duration kAbsentStateTimeout = std::chrono::seconds(5);
// How long a starting engine waits for both peers before it replays certified entries instead.
constexpr Duration kConnectTimeout = std::chrono::seconds(5);
// After a restore, the feed has this long to resume before a growing lag counts.
constexpr Duration kResumeTimeout = std::chrono::seconds(1);
constexpr Duration kLastSegmentTimeout = std::chrono::seconds(5);
// The time that an archiving replica has to link the snapshot of a close.
constexpr Duration kLinkTimeout = std::chrono::seconds(1);
constexpr std::size_t kFirstBufferBytes = 16 * kMebibyte;
constexpr std::uint64_t kMaxReplayedIntervals = 4;
// A starting engine that would replay more entries asks for a snapshot.
constexpr std::uint64_t kMaxStartReplayCount = 1'000'000;

EngineStore open_store(Context& context) {
  return {context.directory, context.config, std::bind_front(&Context::report_event, &context)};
}

}  // namespace

SnapshotManager::SnapshotManager(Context& context)
    : context_(&context),
      store_(open_store(context)),
      connect_deadline_(MonotonicTime::clock::now() + kConnectTimeout),
      thread_("engine-snapshot", poller_, link::IdleMode::kSleep, kTickInterval,
              std::bind_front(&SnapshotManager::run_pass, this)) {}

EngineStatus SnapshotManager::get_status() const {
  const std::lock_guard lock(status_mutex_);
  return status_;
}

void SnapshotManager::push_state(SavedState state) {
  saved_states_.push_value(std::move(state));
  poller_.wake();
}

void SnapshotManager::add_peer_link(std::unique_ptr<link::Link> link) {
  peers_.add_link(std::move(link));
  poller_.wake();
}

void SnapshotManager::store_last_segment(SavedState state) {
  if (thread_.has_failed() || !context_->is_state_confirmed.load() ||
      state.restore_number != context_->restore_number.load())
    return;
  push_state(std::move(state));
  static_cast<void>(last_segment_signal_.try_acquire_for(kLastSegmentTimeout));
}

const EngineLedger& SnapshotManager::get_ledger() const {
  static constexpr EngineLedger kEmptyLedger;
  return ledger_link_.get_answer() ? ledger_link_.get_answer()->ledger : kEmptyLedger;
}

std::size_t SnapshotManager::run_pass(MonotonicTime now) {
  std::size_t work_count = peers_.poll_links(now, read_buffer_);
  ledger_link_.poll_link(now, read_buffer_);
  const bool is_tick = now >= tick_time_;
  if (is_tick) tick_time_ = now + kTickInterval;
  try {
    if (now >= retry_time_ && std::exchange(has_missing_path_, false))
      store_.create_missing_directories();
    if (is_tick && now >= retry_time_) run_tick(now);
    if (now >= retry_time_) importer_.poll_merge();
    if (now >= retry_time_) work_count += mirror_.poll_mirror(get_ledger(), now);
  } catch (const std::system_error& error) {
    const std::string text = fmt::format("cannot maintain snapshots: {}", error.what());
    context_->set_disk_error(text);
    context_->report_event(text);
    retry_time_ = now + kDiskRetryDelay;
    has_missing_path_ = error.code() == std::errc::no_such_file_or_directory;
  }
  const std::uint64_t index = context_->applied_index.load();
  if (std::exchange(observed_index_, index) != index || now < retry_time_ || has_pending_work()) {
    idle_time_ = now + kIdleDelay;
  }
  thread_.set_max_sleep(now < idle_time_ ? kTickInterval : kIdleTickInterval);
  if (!is_tick) return work_count;
  // These need no disk space.
  peers_.maintain_links(now);
  submit_next_record();
  publish_status();
  compare_with_peers();
  return work_count;
}

bool SnapshotManager::has_pending_work() const {
  return !ledger_link_.is_current() || !context_->is_state_confirmed.load() ||
         !context_->has_complete_store.load() || !context_->is_declaration_durable() ||
         context_->progress.get_caught_up_time() == MonotonicTime{} || is_restoring_.load() ||
         context_->is_stalled.load() || context_->needs_snapshot.load() ||
         saved_states_.get_size() > 0 || saved_state_ || !own_digests_.empty() || divergence_ ||
         scrubber_.is_scanning() || peers_.has_pending_work();
}

void SnapshotManager::run_tick(MonotonicTime now) {
  const std::uint64_t version = store_.get_version();
  if (ledger_link_.is_current()) {
    discard_void_state();
    context_->set_ledger(get_ledger());
  }
  if (context_->restore_number.load() == 0) restore_at_start_up();
  if (context_->restore_number.load() == 0) return;
  compare_with_certificates(now);
  // It precedes the steps that write, because it frees disk space.
  apply_retention(now);
  store_saved_state(now);
  request_snapshot(now);
  if (ledger_link_.is_current()) importer_.poll_import(get_ledger());
  mark_damaged_segments();
  if (ledger_link_.is_current()) planner_.poll_plan(get_ledger(), now);
  scrubber_.poll_scrub(now);
  // The mirror's latest poll preceded this tick.
  if (has_archive() && version == store_.get_version() && ledger_link_.is_current() &&
      mirror_.is_exhausted() && importer_.is_settled() && !planner_.is_pending()) {
    store_.mark_settled(context_->last_incomplete_index.load());
  }
  store_.save_manifest();
}

// A stored snapshot is preferred to a replay, which another program might do differently. Only the
// ledger can show that an uncertified one may be wrong.
void SnapshotManager::restore_at_start_up() {
  if (!std::filesystem::exists(config::get_retain_from_path(context_->config, context_->replica))) {
    write_retain_from_index(1);
  }
  const std::vector<StoredSnapshot>& snapshots = store_.get_manifest().snapshots;
  if (!std::ranges::all_of(snapshots, &StoredSnapshot::is_certified)) {
    if (!ledger_link_.get_answer()) return;
    confirm_stored_snapshots();
    bool is_usable = get_value(get_ledger().certificates[0].digest.index) <=
                     store_.get_manifest().certified_index;
    std::map<std::uint64_t, EngineDigest> digests;
    for (const StoredSnapshot& snapshot : snapshots) {
      if (snapshot.get_index() <= store_.get_certified_snapshot().get_index()) continue;
      digests[snapshot.get_index()] = snapshot.digest;
      is_usable &= !snapshot.is_certified() &&
                   std::ranges::none_of(list_peers(context_->replica), [&](ReplicaId peer) {
                     return is_disputed(snapshot.digest, peer);
                   });
    }
    if (is_usable && !digests.empty() && restore_snapshot(snapshots.back())) {
      own_digests_ = std::move(digests);
      confirmed_index_ = store_.get_manifest().certified_index;
      return;
    }
  }
  restore_certified_state();
}

void SnapshotManager::confirm_stored_snapshots() {
  for (const EngineCertificate& certificate : boost::adaptors::reverse(get_ledger().certificates)) {
    const StoredSnapshot* own = store_.find_snapshot(get_value(certificate.digest.index));
    if (own != nullptr && own->is_complete && own->digest == certificate.digest) {
      store_.confirm_snapshot(certificate);
    }
  }
}

// An acceptance makes void whatever is uncertified. The BuildCheck sees a ledger only after this,
// so an engine never declares an acceptance while it has such files. One that has passed its check
// under an earlier acceptance stops at the entry of this one.
void SnapshotManager::discard_void_state() {
  const EngineLedger& ledger = get_ledger();
  if (context_->get_declaration() ||
      ledger.engines[context_->replica].declaration.acceptance_index >= ledger.acceptance_index) {
    return;
  }
  confirm_stored_snapshots();
  store_.remove_uncertified_files();
  store_.save_manifest();
  if (!own_digests_.empty()) restore_certified_state();
}

void SnapshotManager::restore_certified_state() {
  while (store_.get_certified_snapshot().get_index() != 0) {
    if (restore_snapshot(store_.get_certified_snapshot())) return;
  }
  offer_buffer({}, kFirstBufferBytes);
  planner_.handle_restore(0, 0);
  passed_index_ = confirmed_index_ = 0;
  own_digests_.clear();
  divergence_.reset();
  is_restoring_.store(true);
  restores_.push_value({++context_->restore_number});
}

bool SnapshotManager::is_disputed(const EngineDigest& digest, ReplicaId peer) const {
  return std::ranges::any_of(get_ledger().engines[peer].digests, [&](const EngineDigest& logged) {
    return logged.index == digest.index && logged != digest;
  });
}

void SnapshotManager::store_saved_state(MonotonicTime now) {
  const std::uint64_t restore_number = context_->restore_number.load();
  if (!saved_state_) saved_state_ = saved_states_.pop_value();
  if (!finished_segment_) finished_segment_ = context_->finished_segments.pop_value();
  if (saved_state_ && saved_state_->restore_number != restore_number) saved_state_.reset();
  if (finished_segment_ && finished_segment_->restore_number != restore_number) {
    std::filesystem::remove(finished_segment_->segment.path);
    finished_segment_.reset();
  }
  if (!saved_state_ || !finished_segment_ || divergence_) return;
  if (is_submitting_digest_ && now < submission_deadline_) return;

  ByteVector& bytes = saved_state_->bytes;
  if (bytes.empty()) {
    saved_state_.reset();
    if (!finished_segment_->segment.index.tables.empty()) {
      store_.add_computed_segment(finished_segment_->segment);
    }
    return last_segment_signal_.release();
  }
  check_reserve_for_snapshot(context_->directory, store_.get_disk_reserve_bytes(), bytes.size());
  const EngineDigest digest{LogIndex{saved_state_->index}, compute_object_digest(bytes),
                            finished_segment_->output};
  store_.add_computed_segment(finished_segment_->segment);
  store_.add_snapshot(digest, bytes);
  store_.save_manifest();
  passed_index_ = saved_state_->index;
  own_digests_[passed_index_] = digest;
  state_version_ = read_snapshot_summary(bytes).state_version;
  submission_deadline_ = MonotonicTime::clock::now() + kSubmissionTimeout;
  offer_buffer(std::move(bytes), digest.snapshot.size);
  saved_state_.reset();
  finished_segment_.reset();
  compare_with_certificates(now);
}

// A digest covers all output so far, so a certificate also decides for the earlier snapshots.
void SnapshotManager::compare_with_certificates(MonotonicTime now) {
  for (const EngineCertificate& certificate : boost::adaptors::reverse(get_ledger().certificates)) {
    const std::uint64_t index = get_value(certificate.digest.index);
    if (divergence_ || index <= confirmed_index_ || index > passed_index_) continue;
    const auto own = own_digests_.find(index);
    if (own == own_digests_.end() || own->second != certificate.digest) {
      const bool is_known = own != own_digests_.end();
      divergence_ = {index, is_known, is_known && own->second.output == certificate.digest.output,
                     is_known && own->second.snapshot == certificate.digest.snapshot,
                     now + kAbsentStateTimeout};
      context_->is_state_confirmed.store(false);
      return;
    }
    store_.confirm_snapshot(certificate);
    confirmed_index_ = index;
    own_digests_.erase(own_digests_.begin(), std::next(own));
  }
  if (!required_index_ && ledger_link_.is_current()) {
    required_index_ = get_value(get_ledger().certificates[0].digest.index);
  }
  if (!divergence_ && required_index_ && confirmed_index_ >= *required_index_) {
    context_->is_state_confirmed.store(true);
  }
}

// The replica takes one record at a time.
void SnapshotManager::submit_next_record() {
  is_submitting_digest_ = false;
  const std::optional<EngineDeclaration> declaration = context_->get_declaration();
  if (!declaration || ledger_link_.submit_record(*declaration)) return;
  const EngineLedger& ledger = get_ledger();
  if (ledger_link_.is_current() && ledger.engines[context_->replica].declaration_index <=
                                       ledger_link_.get_answer()->durable_index) {
    context_->set_durable_declaration(*declaration);
  }
  const std::optional<EngineImport>& imported = importer_.get_record();
  // A migrated engine's chain of output is comparable only from the first import on.
  const bool awaits_import = ledger.import_index == LogIndex{} && !importer_.is_complete();
  if (!awaits_import && context_->is_state_confirmed.load()) {
    for (const StoredSnapshot& snapshot : store_.get_manifest().snapshots) {
      const auto own = own_digests_.find(snapshot.get_index());
      is_submitting_digest_ = own != own_digests_.end() && own->second == snapshot.digest &&
                              ledger_link_.submit_record(snapshot.digest);
      if (is_submitting_digest_) return;
    }
  }
  if (imported && ledger_link_.submit_record(*imported)) return;
  if (snapshot_request_ && context_->progress.get_caught_up_time() == MonotonicTime{}) {
    ledger_link_.submit_record(*snapshot_request_);
  }
}

void SnapshotManager::request_snapshot(MonotonicTime now) {
  if (is_restoring_.load()) {
    if (context_->restore_number.load() > 1) restore_end_time_ = now;
    return;
  }
  const EngineCertificate& newest = get_ledger().certificates[0];
  const std::uint64_t newest_index = get_value(newest.digest.index);
  const std::uint64_t applied_index = std::max(passed_index_, context_->applied_index.load());
  const std::uint64_t min_index = divergence_ ? divergence_->index : applied_index + 1;
  if (const StoredSnapshot stored = store_.get_certified_snapshot();
      stored.get_index() >= min_index && restore_snapshot(stored)) {
    return;
  }
  const bool should_skip =
      should_skip_entries(newest_index - std::min(newest_index, applied_index), now) ||
      poll_requested_snapshot(applied_index);
  if (poll_start_snapshot(now) || divergence_ || should_skip || context_->is_stalled.load() ||
      context_->needs_snapshot.load()) {
    mirror_.expect_snapshot(get_ledger(), min_index);
  } else if (newest_index == confirmed_index_ && newest_index != 0) {
    // This engine was so far ahead that it has deleted its own copy.
    mirror_.expect_snapshot(get_ledger(), newest_index);
  } else if (const auto& snapshots = store_.get_manifest().snapshots;
             !snapshots.empty() && !snapshots.back().is_complete &&
             snapshots.back().get_index() > store_.get_manifest().certified_index) {
    store_.remove_snapshot(snapshots.back().get_index());
  }
  if (!divergence_) return;
  if (!peers_.get_client().is_absent(FileKind::kSnapshot, newest.digest.snapshot)) {
    divergence_->deadline = now + kAbsentStateTimeout;
  } else if (now >= divergence_->deadline) {
    throw InputError(
        fmt::format("this program's state or output at index {} contradicts the certified one, "
                    "which no engine stores: restore the engine's files, or run the program that "
                    "computed them",
                    divergence_->index));
  }
}

// Returns whether to fetch it. If no peer has the imported output, only a replay can supply that.
bool SnapshotManager::poll_start_snapshot(MonotonicTime now) {
  if (!required_index_ || !context_->awaits_start_snapshot.load()) return false;
  const ObjectClient& client = peers_.get_client();
  const auto is_unavailable = [&](FileKind kind, const ObjectDigest& object) {
    return client.is_absent(kind, object) ||
           (now >= connect_deadline_ &&
            (client.has_failed(kind, object) || client.is_overdue(kind, object) ||
             !client.has_reachable_source()));
  };
  const EngineLedger& ledger = get_ledger();
  const bool needs_import = LogIndex{passed_index_} < ledger.import_index;
  const bool has_list = !needs_import || mirror_.poll_list(ledger.imported_output) != nullptr;
  if (passed_index_ >= *required_index_ ||
      is_unavailable(FileKind::kSnapshot, ledger.certificates[0].digest.snapshot) ||
      (needs_import && is_unavailable(FileKind::kList, ledger.imported_output))) {
    context_->awaits_start_snapshot.store(false);
    return false;
  }
  return has_list;
}

// Returns whether to fetch the newest snapshot. The engine replays until that is certified.
bool SnapshotManager::poll_requested_snapshot(std::uint64_t applied_index) {
  if (!ledger_link_.is_current() || context_->progress.get_caught_up_time() != MonotonicTime{}) {
    return false;
  }
  const LogIndex end = ledger_link_.get_answer()->durable_index;
  const LogIndex newest_index = get_ledger().certificates[0].digest.index;
  if (!snapshot_request_ &&
      get_value(end) > std::max(applied_index, get_value(newest_index)) + kMaxStartReplayCount) {
    snapshot_request_ = {end};
  }
  return snapshot_request_ && LogIndex{applied_index} < snapshot_request_->index &&
         snapshot_request_->index <= newest_index;
}

// The entries that commit during a restore do not count, or a slow one would cause the next.
bool SnapshotManager::should_skip_entries(std::uint64_t lag, MonotonicTime now) {
  min_lag_ = now < restore_end_time_ + kResumeTimeout ? lag : std::min(min_lag_, lag);
  return (lag - min_lag_) / get_snapshot_intervals(get_ledger()).entry_count >=
         kMaxReplayedIntervals;
}

// Returns false if the snapshot was damaged. It takes a copy, because that changes the manifest.
bool SnapshotManager::restore_snapshot(StoredSnapshot snapshot) {
  std::optional<ByteVector> bytes = store_.load_snapshot(snapshot.get_index());
  if (!bytes) return false;
  const auto [index, version, message_count] = read_snapshot_summary(*bytes);
  planner_.handle_restore(index, message_count);
  if (divergence_ && divergence_->has_own_digest) report_divergence(version);
  if (context_->restore_number.load() == 0) {
    state_version_ = version;
    offer_buffer({}, std::max(kFirstBufferBytes, bytes->size()));
  }
  passed_index_ = confirmed_index_ = snapshot.get_index();
  own_digests_.clear();
  divergence_.reset();
  // A status that shows this restore must also show its cause.
  publish_counts();
  is_restoring_.store(true);
  restores_.push_value({++context_->restore_number, std::move(*bytes), snapshot.digest.output});
  return true;
}

void SnapshotManager::report_divergence(std::uint32_t certified_version) {
  if (divergence_->has_equal_state) return;  // Only its chain started at another index.
  if (divergence_->has_equal_output && certified_version != state_version_) {
    return context_->report_event(
        fmt::format("the accepted snapshot {} has state version {}, not {}", divergence_->index,
                    certified_version, state_version_));
  }
  const std::string text = fmt::format(
      "the state or output at index {} differs from the other two engines'", divergence_->index);
  if (++divergence_count_ > 1) {
    publish_status();
    throw InputError(fmt::format(
        "{}, although this engine took their state after its previous divergence: run the same "
        "deterministic program on all three",
        text));
  }
  context_->report_event(text);
}

// Page faults would otherwise be most of the time that saving the state takes.
void SnapshotManager::offer_buffer(ByteVector buffer, std::size_t snapshot_size) {
  if (spare_buffers_.get_size() != 0) return;
  buffer.resize(snapshot_size + snapshot_size / 4);
  spare_buffers_.push_value(std::move(buffer));
}

void SnapshotManager::mark_damaged_segments() {
  while (const auto first_index = context_->damaged_segments.pop_value()) {
    damaged_segments_.insert(*first_index);
  }
  for (; !damaged_segments_.empty() && *damaged_segments_.begin() <= passed_index_;
       damaged_segments_.erase(damaged_segments_.begin())) {
    store_.set_segment_complete(*damaged_segments_.begin(), false);
  }
}

void SnapshotManager::apply_retention(MonotonicTime now) {
  const std::uint64_t trim_limit =
      has_archive() ? read_output_trim_limit(context_->directory) : UINT64_MAX;
  const bool is_by_day = context_->options.output_retention_bytes == kRetainOutputByDay;
  const std::uint64_t max_bytes =
      is_by_day ? kEarlierDaysOutputBytes : context_->options.output_retention_bytes;
  const std::uint64_t first_kept_index =
      is_by_day ? context_->previous_day_first_index.load() : UINT64_MAX;
  store_.trim_output(max_bytes, first_kept_index, trim_limit);
  const OutputLimit limit{max_bytes,
                          std::min(std::max<std::uint64_t>(first_kept_index, 1) - 1, trim_limit)};
  store_.trim_missing_output(limit);
  planner_.set_output_limit(limit);
  planner_.update_deficit();
  // A replica that is recovering understates its durable index.
  std::optional<LogIndex> durable_index;
  if (ledger_link_.is_current()) durable_index = ledger_link_.get_answer()->durable_index;
  if (now >= link_deadline_) {
    link_deadline_ = now + kLinkTimeout;
    linked_index_ = std::exchange(linking_index_, store_.get_certified_snapshot().get_index());
  }
  const std::uint64_t index =
      store_.trim_snapshots(durable_index, has_archive() ? linked_index_ : UINT64_MAX);
  store_.save_manifest();
  if (durable_index && index != retain_from_index_) write_retain_from_index(index);
}

void SnapshotManager::write_retain_from_index(std::uint64_t index) {
  const std::string text = fmt::format("{}\n", index);
  replace_file_durably(config::get_retain_from_path(context_->config, context_->replica),
                       std::as_bytes(std::span(text)));
  retain_from_index_ = index;
}

// Three engines that all differ get no certificate, and so find no divergence from one.
void SnapshotManager::compare_with_peers() {
  std::uint8_t peer_count = 0;
  std::uint8_t differing_count = 0;
  for (const ObjectClient::Source& peer : peers_.get_client().get_sources()) {
    if (!peers_.get_client().is_reachable(peer)) continue;
    ++peer_count;
    if (peers_.compare_marks(peer) || (divergence_ && divergence_->has_own_digest) ||
        std::ranges::any_of(
            own_digests_, [&](const auto& own) { return is_disputed(own.second, peer.engine); })) {
      ++differing_count;
    }
  }
  context_->progress.set_peers(peer_count, differing_count);
}

std::string SnapshotManager::describe_unshared_output() const {
  const std::uint64_t last_index = last_unshared_index_.load();
  if (last_index == 0) return {};
  return fmt::format(
      "no other engine has some output of the entries {} to {}, so firms cannot read it. Give "
      "another replica the log from index 1 with `slotlog restore`; or, to give that output up, "
      "move "
      "those entries' .output files out of {}",
      first_unshared_index_.load(), last_index,
      get_file_path(context_->directory, FileKind::kOutput, 0).parent_path().string());
}

void SnapshotManager::publish_status() {
  const SegmentList& unshared = importer_.get_unshared_segments();
  if (!unshared.empty()) first_unshared_index_.store(unshared.front().first_index);
  last_unshared_index_.store(unshared.empty() ? 0 : unshared.back().last_index);
  context_->has_complete_store.store(mirror_.is_complete() && importer_.is_complete() &&
                                     unshared.empty() && damaged_segments_.empty() &&
                                     !planner_.is_pending());
  context_->fetched_segment_count.store(mirror_.get_fetched_segment_count() +
                                        planner_.get_segment_count());
  const Manifest& manifest = store_.get_manifest();
  if (std::exchange(published_version_, store_.get_version()) != store_.get_version()) {
    std::uint64_t snapshot_bytes = 0;
    std::uint64_t output_bytes = 0;
    for (const StoredSnapshot& snapshot : manifest.snapshots) {
      if (snapshot.is_complete) snapshot_bytes += snapshot.digest.snapshot.size;
    }
    for (const auto& [name, is_complete] : manifest.segments) {
      if (is_complete) output_bytes += name.output_size;
    }
    context_->stored_snapshot_bytes.store(snapshot_bytes);
    context_->stored_output_bytes.store(output_bytes);
  }
  const StoredSnapshot certified = store_.get_certified_snapshot();
  publish_counts();
  const std::lock_guard lock(status_mutex_);
  status_.accepted_snapshot_index = certified.get_index();
  status_.accepted_snapshot_digest = certified.digest.snapshot.digest;
}

void SnapshotManager::publish_counts() {
  const std::lock_guard lock(status_mutex_);
  status_.fetched_snapshot_count = mirror_.get_fetched_snapshot_count();
  status_.damaged_snapshot_count = store_.get_damaged_snapshot_count();
  status_.divergence_count = divergence_count_;
}

}  // namespace slotlog::engine
