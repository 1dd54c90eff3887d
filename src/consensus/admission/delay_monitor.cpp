#include "consensus/admission/delay_monitor.h"

namespace slotlog::consensus {
namespace {

// The mean time between two samples of a busy lane.
constexpr Duration kSampleInterval = std::chrono::microseconds(250);
// While the lane commits, a score needs at least this many late samples to reach its limit.
constexpr int kMinLateSamples = 8;
// On a long path the failure timeout is only two to four delay thresholds, which consecutive pauses
// of a correct member fill. These round trips are 16 to 32 thresholds, as the limit is in a rack.
constexpr int kRoundTripsPerLimit = 256;
// A block commits within this many on a long path, which is half of the delay threshold there.
constexpr int kRoundTripsPerCommit = 4;
// A late sample adds this to its firm's score, and a prompt one subtracts 1. The firm should sign
// once the score is at the threshold, and has been above 0 for two failure timeouts.
constexpr unsigned kLateSampleScore = 2;
constexpr unsigned kFirmScoreThreshold = 3 * kLateSampleScore;
constexpr unsigned kMaxFirmScore = 2 * kFirmScoreThreshold;
// If more samples are late, the delay is not aimed at single firms, and signing only adds load.
constexpr double kMaxLateShare = 0.75;
// A session that commits this many orders during a sample waits for its own earlier orders.
constexpr std::uint64_t kMinFlowingCount = 16;

std::uint32_t get_seed(const Settings& settings) {
  std::uint32_t seed = 0;
  std::memcpy(&seed, &settings.start_nonce[settings.start_nonce.size() - sizeof(seed)],
              sizeof(seed));
  return seed;
}

}  // namespace

DelayMonitor::DelayMonitor(LaneContext& context, const PendingOrders& pending,
                           const HeldBatches& batches, const Admission& admission,
                           const FirmGate& gate)
    : context_(context),
      batches_(batches),
      admission_(admission),
      gate_(gate),
      random_(get_seed(context.settings)),
      sample_times_(context.table.get_firm_count()),
      late_runs_(context.table.get_firm_count()),
      scanner_(context, pending, batches) {}

void DelayMonitor::reset_view() {
  reset_scores();
  scanner_.reset_scans();
}

void DelayMonitor::reset_scores() {
  for (Scores* scores : {&unsigned_scores_, &signed_scores_}) {
    scores->samples.clear();
    scores->values = {};
    scores->awaited_member.reset();
    scores->late_samples = {};
  }
  waiting_firm_.reset();
  reset_time_ = context_.get_time();
}

// An open is no sample, because a client may send it before it has reached the third replica.
void DelayMonitor::sample_order(SessionId session, std::uint64_t sequence) {
  if (!context_.has_slot(get_slot(session))) return;
  if (sequence == 0) return firm_samples_.note_open(get_firm(session));
  const MonotonicTime now = context_.get_time();
  rotation_end_time_ = std::max(rotation_end_time_, now) + kSampleInterval;
  constexpr int kStepCount = 1024;
  sample_times_[get_value(get_firm(session))] =
      now + 2 * (rotation_end_time_ - now) * static_cast<int>(random_() % kStepCount) / kStepCount;
  add_sample(session, sequence);
}

void DelayMonitor::add_sample(SessionId session, std::uint64_t sequence) {
  const MonotonicTime now = context_.get_time();
  queue_sample({session, sequence, now + context_.delay_threshold,
                context_.table.get_cursor(get_slot(session)).next_sequence, now});
}

void DelayMonitor::queue_sample(const Sample& sample) {
  std::deque<Sample>& samples = unsigned_scores_.samples;
  samples.insert(std::ranges::upper_bound(samples, sample.due_time, {}, &Sample::due_time), sample);
}

// A firm that awaits an order which was no sample may send no other.
void DelayMonitor::sample_pending_orders() {
  for (auto slot = batches_.find_occupied_slot(0); slot;
       slot = batches_.find_occupied_slot(get_value(*slot) + 1)) {
    const SessionCursor& cursor = context_.table.get_cursor(*slot);
    const SessionId session = make_session_id(*slot, cursor.generation);
    if (batches_.is_held(session, cursor.next_sequence)) add_sample(session, cursor.next_sequence);
  }
}

// Pauses can raise the delay threshold above the clients' resend timeout, and a member that ignores
// unsigned orders must still have late samples. A client that was told to sign does so at once.
// On a long path, the others resend after about one retry timeout, and cover later orders too.
void DelayMonitor::note_client_resend(SessionId session) {
  const Duration min_wait = std::max(context_.settings.min_retry_timeout, context_.timeout / 4);
  for (Sample& sample : unsigned_scores_.samples) {
    if (sample.session == session && !sample.bypassed_member &&
        context_.get_time() >= sample.start_time + min_wait &&
        !admission_.is_voted(session, sample.sequence)) {
      sample.bypassed_member = admission_.find_awaited_member(get_slot(session));
    }
  }
}

// The peers need time to verify the signature, as this replica did. Samples end in order, so the
// allowance has a limit.
void DelayMonitor::note_signed_order(SessionId session, std::uint64_t sequence,
                                     Duration verification_time) {
  const Duration allowance =
      std::max(context_.delay_threshold / 2, std::min(verification_time, context_.failure_timeout));
  if (sequence == 0) return;
  signed_scores_.samples.push_back({session, sequence,
                                    context_.get_time() + context_.delay_threshold + allowance, 0,
                                    context_.get_time()});
}

std::span<const SessionSlot> DelayMonitor::finish_samples(Duration commit_wait) {
  commit_wait_ = commit_wait;
  delayed_slots_.clear();
  // The replicas apply a halt at different times, so each holds orders that another has refused.
  if (context_.is_stalled() || gate_.is_halted()) {
    reset_view();
    return delayed_slots_;
  }
  if (committed_count_ != context_.status.committed_count) {
    committed_count_ = context_.status.committed_count;
    commit_time_ = context_.get_time();
    unsigned_scores_.awaited_member.reset();
  }
  discount_own_pauses();
  // In overload the slowest correct member holds the backlog, but it does not stop the commits.
  if (context_.is_overloaded && !context_.clock.is_due(commit_time_ + context_.delay_threshold)) {
    reset_scores();
  } else {
    if (context_.is_overloaded && unsigned_scores_.samples.empty() &&
        !unsigned_scores_.awaited_member) {
      sample_pending_orders();
    }
    advance_scores(unsigned_scores_);
    advance_scores(signed_scores_);
  }
  scanner_.scan_sessions(context_.is_overloaded || late_share_ > kMaxLateShare, delayed_slots_);
  return delayed_slots_;
}

// Clients sign during a member's pause and not after it, so no prompt sample offsets those late
// ones. A correct member may pause as much as this lane does.
void DelayMonitor::discount_own_pauses() {
  const Duration paused_time = context_.clock.get_paused_time();
  const Duration pause = paused_time - std::exchange(paused_time_, paused_time);
  for (Duration& value : signed_scores_.values.values) value = std::max(value - pause, Duration{});
}

// A firm chooses when its order reaches each member, so it can have every order voted just before
// the sample is due. Without other firms' samples, only a slow block is evidence against a member.
// A liar can add `max_commit_wait` to each order, so pauses raise that only up to a limit.
bool DelayMonitor::is_firm_delay(const Scores& scores) const {
  const Duration max_commit_wait = std::min(
      context_.delay_threshold,
      std::max(context_.settings.get_max_floor(), kRoundTripsPerCommit * context_.round_trip));
  return !scores.is_signed && commit_wait_ < max_commit_wait && firm_samples_.has_single_firm();
}

// Clients stop sending when nothing commits, so a late sample covers the time until a commit.
void DelayMonitor::advance_scores(Scores& scores) {
  if (scores.awaited_member) {
    const MonotonicTime now = context_.get_time();
    if (!is_firm_delay(scores)) {
      add_delay(scores, *scores.awaited_member, now - std::exchange(scores.update_time, now));
    }
    context_.clock.request_pass_at(now + context_.timeout / 4);
  }
  while (!scores.samples.empty() && context_.clock.is_due(scores.samples.front().due_time)) {
    const Sample sample = scores.samples.front();
    scores.samples.pop_front();
    if (scores.is_signed || !defer_sample(sample)) finish_sample(scores, sample);
  }
}

bool DelayMonitor::is_pending(const Sample& sample) const {
  return !context_.table.get_cursor(get_slot(sample.session))
              .is_resolved(sample.session, sample.sequence);
}

// A firm that delays its link only defers its own samples.
bool DelayMonitor::defer_sample(Sample sample) {
  const SessionSlot slot = get_slot(sample.session);
  if (context_.table.get_cursor(slot).is_resolved(sample.session, sample.sequence)) return false;
  sample.due_time = context_.get_transit_deadline(slot, sample.start_time);
  if (sample.due_time <= context_.get_time()) return false;
  queue_sample(sample);
  return true;
}

void DelayMonitor::finish_sample(Scores& scores, const Sample& sample) {
  const SessionSlot slot = get_slot(sample.session);
  const MonotonicTime now = context_.get_time();
  const Duration weight = std::min(now - std::exchange(scores.update_time, now),
                                   context_.failure_timeout / kMinLateSamples);
  const SessionCursor& cursor = context_.table.get_cursor(slot);
  const bool is_waiting = !cursor.is_resolved(sample.session, sample.sequence);
  const bool is_late = is_waiting || sample.bypassed_member;
  const bool is_flowing = cursor.next_sequence >= sample.committed_sequence + kMinFlowingCount;
  if (!scores.is_signed) {
    track_firm(slot, is_late, is_flowing);
    firm_samples_.add_sample(sample.session, sample.sequence, is_late);
  }
  if (!is_late || is_firm_delay(scores)) {
    for (Duration& value : scores.values.values) value = std::max(value - weight, Duration{});
  }
  if (!is_late) {
    if (std::ranges::max(unsigned_scores_.values.values) == Duration{}) waiting_firm_.reset();
    return scores.awaited_member.reset();
  }
  if (context_.phase != Phase::kActive) return;

  std::optional<ReplicaId> member = get_leader(context_.get_view());
  // Slow blocks are evidence against the voters, whatever a firm does.
  const bool has_slow_blocks = commit_wait_ >= context_.delay_threshold &&
                               commit_time_ > sample.start_time && firm_samples_.has_single_firm();
  if (!is_waiting || (!has_slow_blocks && !admission_.is_voted(sample.session, sample.sequence))) {
    member = is_waiting ? admission_.find_awaited_member(slot) : sample.bypassed_member;
    if (!member) return;
    // A firm can withhold its own unsigned orders from a member, so one firm proves nothing.
    const FirmId firm = get_firm(slot);
    if (!scores.is_signed && std::exchange(waiting_firm_, firm).value_or(firm) == firm) return;
  }
  std::optional<Sample>& late_sample = scores.late_samples[*member];
  if (!late_sample || !is_pending(*late_sample)) late_sample = sample;
  // A signed order that does not commit at all has its censorship timer.
  if (!scores.is_signed && is_waiting) scores.awaited_member = member;
  if (!is_firm_delay(scores)) add_delay(scores, *member, weight);
}

// Only the leader knows which follower is late, so in a full view a follower lets it act first.
// A member gets the limit in round trips only while it delays no order for a whole timeout.
Duration DelayMonitor::get_score_limit(const std::optional<Sample>& late_sample) const {
  const bool defers_to_leader = is_full_view(context_.get_view()) && !context_.is_leader();
  const int half_count = defers_to_leader ? 3 : 2;
  const MonotonicTime now = context_.get_time();
  const Duration timeout = context_.failure_timeout * half_count / 2;
  if (now >= commit_time_ + timeout) return timeout;
  const Duration limit = context_.extend_timeout(timeout);
  if (late_sample && now >= late_sample->start_time + timeout && is_pending(*late_sample)) {
    return limit;
  }
  const Duration path_limit =
      std::min(kRoundTripsPerLimit * context_.round_trip, context_.settings.max_timeout);
  return std::max(limit, path_limit * half_count / 2);
}

void DelayMonitor::add_delay(Scores& scores, ReplicaId member, Duration delay) {
  const Duration limit = get_score_limit(scores.late_samples[member]);
  Duration& value = scores.values[member];
  if (value == Duration{}) scores.onset_times[member] = context_.get_time();
  value += delay;
  if (value < limit) return;
  if (scores.is_signed || !firm_samples_.is_late_minority(scores.onset_times[member])) {
    context_.send_to_core(SlowMember{context_.get_view(), member, scores.is_signed, value.count()});
  } else {
    sample_pending_orders();
  }
  // The core may find no replacement just now.
  value = limit - limit / kMinLateSamples;
}

void DelayMonitor::track_firm(SessionSlot slot, bool is_late, bool is_flowing) {
  const FirmId firm = get_firm(slot);
  if (std::exchange(sampled_firm_, firm) != firm) {
    late_share_ += ((is_late && !is_flowing) - late_share_) / 32;
  }
  LateRun& run = late_runs_[get_value(firm)];
  if (late_share_ > kMaxLateShare || run.start_time <= reset_time_) run = {};
  if (!is_late && run.score > 0) --run.score;
  if (!is_late || is_flowing) return;
  if (run.score == 0) run.start_time = context_.get_time();
  run.score = std::min(run.score + kLateSampleScore, kMaxFirmScore);
  if (run.score >= kFirmScoreThreshold &&
      context_.get_time() - run.start_time >=
          2 * context_.extend_timeout(context_.failure_timeout)) {
    delayed_slots_.push_back(slot);
    run = {};
  }
}

}  // namespace slotlog::consensus
