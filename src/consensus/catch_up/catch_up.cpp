#include "consensus/catch_up/catch_up.h"

namespace slotlog::consensus {
namespace {

// The primary may be this many times slower than the secondary.
constexpr int kMaxSlowdown = 2;
// Bounds the pause that the primary can earn in advance, and its debt.
constexpr Duration kMaxPause = 2 * PeerFetch::kMaxQueryDelay;
// A session with a quarter of these fills PendingOrders' standby window.
constexpr std::uint64_t kMaxNearEntryCount = 16384;
// A fetch cannot get closer than one round trip, so each of these adds that count again.
constexpr Duration kRoundTripPerNearCount = std::chrono::milliseconds(4);
constexpr std::uint64_t kMeasuredBatchCount = 512;

}  // namespace

CatchUp::CatchUp(Context& context, Ledger& ledger, const FailureDetector& detector)
    : context_(context),
      ledger_(ledger),
      detector_(detector),
      fetches_{PeerFetch(context, ledger, detector, context.peers[0], required_),
               PeerFetch(context, ledger, detector, context.peers[1], required_)} {}

// In a pair view the other member has the data, and neither peer may delay the view change for
// longer than the round has lasted. A long round outlasts many views, and both peers' responses
// would share this replica's link.
void CatchUp::reset_view() {
  required_.reset();
  if (context_.phase != Phase::kViewChange) return;
  const MonotonicTime now = context_.get_time();
  const MonotonicTime earliest_time = now + context_.delay_threshold;
  resume_time_ =
      std::min(resume_time_, earliest_time + (round_ ? now - round_->start_time : Duration{}));
  if (resume_time_ <= earliest_time && !is_member(context_.get_view(), get_primary().get_peer())) {
    primary_index_ ^= 1U;
  }
}

void CatchUp::advance_fetch() {
  update_batch_size();
  if (get_primary().has_staged_batches() || get_secondary().has_staged_batches()) store_batches();
  const std::optional<Position> target = choose_target();
  advance_round(target);
  get_primary().advance_requests(target);
  get_secondary().advance_requests(target && !is_secondary_paused() ? target : std::nullopt);
}

const Position& CatchUp::get_reported_position() const {
  return std::ranges::min(ledger_.get_highest_report(context_.peers[0]),
                          ledger_.get_highest_report(context_.peers[1]), {},
                          &Position::batch_number);
}

void CatchUp::update_batch_size() {
  const LogTip& tip = ledger_.get_tip();
  const std::uint64_t batch_count = tip.position.batch_number - measured_tip_.position.batch_number;
  if (batch_count < kMeasuredBatchCount) return;
  batch_entry_count_ =
      (get_value(tip.next_index) - get_value(measured_tip_.next_index)) / batch_count;
  measured_tip_ = tip;
}

bool CatchUp::is_far_behind() const {
  const std::uint64_t max_entry_count =
      kMaxNearEntryCount * (1 + detector_.get_round_trip() / kRoundTripPerNearCount);
  return get_reported_position().batch_number >
         ledger_.get_committed().batch_number + max_entry_count / batch_entry_count_;
}

bool CatchUp::has_reached(const Position& position) const {
  return position.batch_number <= ledger_.get_committed().batch_number ||
         ledger_.get_tree().contains(position);
}

bool CatchUp::is_secondary_paused() {
  // This replica's own store limits the rate.
  if (get_primary().can_store_batch()) return true;
  return get_primary().is_serving() && !context_.clock.is_due(resume_time_);
}

void CatchUp::store_batches() {
  const std::uint64_t committed = ledger_.get_committed().batch_number;
  if (const std::size_t byte_count = get_primary().store_batches(); byte_count != 0) {
    extend_pause(byte_count);
    get_secondary().follow_ledger();
  } else if (const std::size_t secondary_byte_count = get_secondary().store_batches();
             secondary_byte_count != 0 && !is_secondary_paused()) {
    primary_index_ ^= 1U;
    resume_time_ = context_.get_time();
    // Two equally fast peers would otherwise take turns, and neither would earn a pause.
    extend_pause(secondary_byte_count);
  }
  // The fetch itself made this progress, so the next request need not wait.
  if (stalled_number_ == committed) stalled_number_ = ledger_.get_committed().batch_number;
}

void CatchUp::extend_pause(std::size_t trusted_byte_count) {
  const Duration earned = kMaxSlowdown * get_secondary().estimate_duration(trusted_byte_count);
  const MonotonicTime now = context_.get_time();
  resume_time_ = std::clamp(resume_time_ + earned, now - kMaxPause, now + kMaxPause);
}

std::optional<Position> CatchUp::choose_target() {
  const std::uint64_t committed = ledger_.get_committed().batch_number;
  if (required_ && has_reached(*required_)) required_.reset();
  const Position& reported = get_reported_position();
  if (!required_ && reported.batch_number <= committed) {
    start_time_.reset();
    return std::nullopt;
  }
  // A replica that follows the proposals is only briefly behind the reports.
  if (!start_time_ || committed != stalled_number_) {
    stalled_number_ = committed;
    const bool is_urgent = context_.phase == Phase::kViewChange;
    start_time_ = context_.get_time() + (is_urgent ? Duration{} : context_.timeout / 16);
  }
  if (!context_.clock.is_due(*start_time_)) return std::nullopt;
  return required_ && required_->batch_number >= reported.batch_number ? *required_ : reported;
}

// Rounds shorten as the replica catches up. So does the pause that carries over, because clients
// may wait for the acknowledgments of a replica that is almost current.
void CatchUp::advance_round(const std::optional<Position>& target) {
  const MonotonicTime now = context_.get_time();
  if (round_ && has_reached(round_->target)) {
    last_round_duration_ = now - round_->start_time;
    round_.reset();
    for (PeerFetch& fetch : fetches_) fetch.finish_round();
  }
  if (round_ || !target) return;
  round_ = Round{*target, now};
  const MonotonicTime earliest_time = now + context_.delay_threshold;
  resume_time_ = std::clamp(resume_time_, earliest_time, earliest_time + last_round_duration_);
}

FetchProgress CatchUp::get_progress() const {
  FetchProgress progress{.committed_byte_count = ledger_.get_log_size()};
  for (const PeerFetch& fetch : fetches_) progress.peers[fetch.get_peer()] = fetch.get_progress();
  return progress;
}

}  // namespace slotlog::consensus
