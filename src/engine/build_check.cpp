#include "engine/build_check.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/hex.h"
#include "engine/declaration.h"
#include "engine/legacy_search.h"
#include "migrate/engine_directory.h"

namespace slotlog::engine {

using namespace protocol;

namespace {

// The last entry that the latest failover copied from another site; 0 without a failover.
std::uint64_t get_last_copied_index(const config::ClusterConfig& config) {
  const std::size_t count =
      std::min(config.predecessor_generations.size(), config.generation_first_indexes.size());
  return count == 0 ? 0 : config.generation_first_indexes[count - 1] - 1;
}

}  // namespace

BuildCheck::BuildCheck(Context& context, const ReplicatedState& state, const LogFeed& feed)
    : context_(&context),
      state_(&state),
      feed_(&feed),
      declaration_(
          make_declaration(context.options, context.config.settings, state.get_state_machine())),
      mark_(context.config, context.replica),
      served_index_(mark_.get_mark() ? get_value(mark_.get_mark()->index) : UINT64_MAX) {
  set_last_legacy_index(migrate::read_last_legacy_index(context.directory));
}

void BuildCheck::restart_check() {
  has_skipped_snapshot_ = false;
  if (has_passed()) return;
  phase_ = Phase::kStarting;
  wait_reason_.clear();
  restored_index_ = last_record_index_ = state_->get_index();
  checksum_ = state_->get_mark().checksum;
  comparison_.reset();
  if (names_difference_)
    comparison_.emplace(list_directory_files(context_->directory), state_->get_message_counts());
}

BuildCheck::Action BuildCheck::advance_check(std::uint64_t restore_number) {
  if (has_passed()) [[likely]] {
    update_mark();
    return Action::kApplyEntries;
  }
  const std::optional<EngineLedger> ledger = context_->get_ledger();
  // That ledger may have made the restored state void.
  if (!ledger || restore_number != context_->restore_number.load()) return Action::kWait;
  // Another build may have answered the entries below a certificate, by rules that this one lacks.
  if (LogIndex{restored_index_} < ledger->certificates[0].digest.index &&
      context_->awaits_start_snapshot.load()) {
    return Action::kWait;
  }
  const EngineLedger::Engine& logged = ledger->engines[context_->replica];
  // The other site's engines may have answered a copied entry before they logged a build, or under
  // a release that logged none.
  if (logged.declaration_index == LogIndex{} &&
      restored_index_ >= get_last_copied_index(context_->config)) {
    if (ledger->accepted_build_hash == declaration_.build_hash || check_stored_output()) {
      mark_.store_mark(OutputMark{});
      pass_check(*ledger);
    }
  } else if (ledger->accepted_build_hash == declaration_.build_hash &&
             ledger->acceptance_index != logged.declaration.acceptance_index) {
    mark_.store_mark(std::nullopt);
    pass_check(*ledger);
  } else if (!mark_.get_mark()) {
    check_without_mark(*ledger);
  } else if (check_mark(*ledger)) {
    return Action::kRestoreAgain;
  }
  if (has_passed() && has_skipped_snapshot_) return Action::kRestoreAgain;
  return phase_ == Phase::kWaiting ? Action::kWait : Action::kApplyEntries;
}

// An earlier release left no mark and logged no build, but stored its output at a clean stop.
bool BuildCheck::check_stored_output() {
  if (!comparison_) {
    const ListedFiles files = list_directory_files(context_->directory);
    last_stored_index_ = files.segments.empty() ? 0 : files.segments.back().index.name.last_index;
    if (last_stored_index_ <= restored_index_) return true;
    comparison_.emplace(files, state_->get_message_counts());
  }
  if (state_->get_index() < last_stored_index_ && !comparison_->has_difference()) {
    phase_ = Phase::kComparingStoredOutput;
    return false;
  }
  const auto difference = comparison_->find_first_difference(state_->get_index());
  if (difference) throw_contradiction(describe_difference(*difference));
  return true;
}

void BuildCheck::throw_contradiction(std::string_view difference) const {
  throw InputError(
      fmt::format("this program contradicts the output that the engine has served: {}. {}",
                  difference, describe_remedies()));
}

// A delivered message came from two engines. So if both others have checked this build, it is
// right.
void BuildCheck::check_without_mark(const EngineLedger& ledger) {
  const auto has_build = [&](ReplicaId engine) {
    return ledger.engines[engine].declaration.build_hash == declaration_.build_hash;
  };
  // The previous process read no entry that committed after this one started.
  if (const auto progress = feed_->get_progress(); progress && progress->caught_up_time_ns != 0) {
    served_index_ = std::min(served_index_, get_value(progress->committed_index));
  }
  const std::uint64_t last_silent_index =
      ledger.engines[context_->replica].declaration.answers_records ? restored_index_
                                                                    : last_record_index_;
  if (has_build(context_->replica) ||
      std::ranges::all_of(list_peers(context_->replica), has_build) ||
      last_silent_index >= served_index_) {
    return pass_check(ledger);
  }
  if (ledger.engines[context_->replica].declaration_index == LogIndex{}) {
    return wait_for_snapshot(fmt::format(
        "the log was copied from another site and names no build of this engine, so nothing shows "
        "what firms received after index {}; waiting. If two engines run, run `slotlog snapshot "
        "DIR`; or make that output void with `slotlog accept-build DIR {}`",
        restored_index_, encode_hex(declaration_.build_hash)));
  }
  wait_for_snapshot(
      fmt::format("this build is new, and nothing shows what the previous one served after index "
                  "{}; waiting. {}",
                  restored_index_, describe_remedies()));
}

bool BuildCheck::check_mark(const EngineLedger& ledger) {
  if (restored_index_ >= served_index_ || checksum_ == mark_.get_mark()->checksum) {
    pass_check(ledger);
    return false;
  }
  if (state_->get_index() < served_index_ && !(comparison_ && comparison_->has_difference())) {
    phase_ = Phase::kComparing;
    return false;
  }
  const std::string range = fmt::format("the entries {} to {}", restored_index_ + 1, served_index_);
  if (const LogIndex index = ledger.certificates[0].digest.index;
      index > LogIndex{restored_index_}) {
    wait_for_snapshot(
        fmt::format("this program does not reproduce the output of {}; waiting for snapshot {}",
                    range, get_value(index)));
    return false;
  }
  if (!std::exchange(names_difference_, true)) return true;
  const auto difference = comparison_->find_first_difference(state_->get_index());
  throw_contradiction(difference ? describe_difference(*difference)
                                 : "a message differs for one of " + range);
}

std::string BuildCheck::describe_remedies() const {
  return fmt::format(
      "Start the previous program; or, if two engines run, run `slotlog snapshot DIR`; or make "
      "that "
      "output void with `slotlog accept-build DIR {}`",
      encode_hex(declaration_.build_hash));
}

void BuildCheck::wait_for_snapshot(std::string reason) {
  phase_ = Phase::kWaiting;
  context_->applied_index.store(restored_index_);
  context_->needs_snapshot.store(true);
  wait_reason_ = std::move(reason);
}

void BuildCheck::pass_check(const EngineLedger& ledger) {
  phase_ = Phase::kDeclaring;
  context_->needs_snapshot.store(false);
  wait_reason_.clear();
  comparison_.reset();
  declaration_.acceptance_index = ledger.acceptance_index;
  declaration_.answers_records |= ledger.engines[context_->replica].declaration.answers_records;
  set_last_legacy_index(get_last_legacy_index() ? get_last_legacy_index()
                                                : find_declared_legacy_index(ledger));
}

std::optional<LogIndex> BuildCheck::get_last_legacy_index() const {
  return declaration_.get_last_legacy_index();
}

void BuildCheck::set_last_legacy_index(std::optional<LogIndex> index) {
  declaration_.has_last_legacy_index = index.has_value();
  declaration_.last_legacy_index = index.value_or(LogIndex{});
  if (has_passed()) context_->set_declaration(declaration_);
}

void BuildCheck::scan_entries(std::span<const Entry> entries) {
  for (const Entry& entry : entries) {
    if (entry.engine_record.empty() || entry.index != last_record_index_ + 1) return;
    ++last_record_index_;
  }
}

bool BuildCheck::permit_record_output() {
  if (!std::exchange(declaration_.answers_records, true) && has_passed()) {
    context_->set_declaration(declaration_);
  }
  return phase_ != Phase::kServing || context_->is_declaration_durable();
}

void BuildCheck::check_acceptance(const EngineLedger& ledger) const {
  if (!has_passed() || ledger.acceptance_index <= declaration_.acceptance_index) return;
  throw std::runtime_error(
      fmt::format("an operator accepted a build at index {}: restart the engine with that build",
                  get_value(ledger.acceptance_index)));
}

// A recovery must not remove the declaration of a build that has served.
bool BuildCheck::start_serving() {
  if (phase_ != Phase::kDeclaring) return phase_ == Phase::kServing;
  if (!context_->is_declaration_durable() || !context_->is_state_confirmed.load()) return false;
  phase_ = Phase::kServing;
  served_index_ = state_->get_index();
  mark_.store_mark(state_->get_mark());
  // The engine may have diverged already, and may stop before its next step.
  update_mark();
  return true;
}

void BuildCheck::handle_output(const OutputBatch& batch) {
  if (has_passed()) [[likely]] {
    return update_mark();
  }
  const std::uint64_t served_checksum = mark_.get_mark().value_or(OutputMark{}).checksum;
  batch.visit_records([&](OutputId output_id, const OutputRecord& record) {
    if (phase_ != Phase::kComparingStoredOutput && checksum_ == served_checksum) return;
    checksum_ = extend_output_checksum(checksum_, output_id, record);
    if (comparison_) comparison_->compare_message(output_id, record);
  });
}

// A diverged engine's output is probably not what the firms received. After a restore, the mark
// stays until the replay has passed it.
void BuildCheck::update_mark() {
  if (phase_ != Phase::kServing) return;
  const std::optional<OutputMark>& stored = mark_.get_mark();
  const OutputMark mark = state_->get_mark();
  if (context_->progress.is_diverged()) [[unlikely]] {
    if (stored) mark_.store_mark(std::nullopt);
  } else if (get_value(mark.index) >= served_index_ &&
             (!stored || stored->checksum != mark.checksum)) {
    mark_.store_mark(mark);
  }
  served_index_ = std::max(served_index_, get_value(mark.index));
}

std::optional<std::uint64_t> BuildCheck::get_served_index() const {
  if (phase_ != Phase::kServing || !mark_.get_mark()) return std::nullopt;
  return served_index_;
}

}  // namespace slotlog::engine
