#include "consensus/peers/failure_detector.h"

#include <algorithm>
#include <functional>

namespace slotlog::consensus {
namespace {

constexpr Duration kBusyPeriod = std::chrono::milliseconds(100);
constexpr int kPingsPerTimeout = 4;
constexpr std::size_t kRememberedPings = 256;
// The failure timeout is about this multiple of the retry timeout.
constexpr int kRetriesPerFailure = 8;
constexpr int kPairShapeCount = 3;
constexpr int kMaxPairCount = 16;
// Per Settings::max_timeout. A replica that fetches every batch lags by less than one interval.
constexpr int kCommitSampleCount = 16;

}  // namespace

FailureDetector::FailureDetector(Context& context)
    : context_(context), ping_times_(kRememberedPings) {
  std::memcpy(&ping_offset_, context.settings.start_nonce.data(), sizeof(ping_offset_));
  ping_offset_ /= 8;
  update_timeouts();
}

void FailureDetector::note_activity() {
  if (!is_busy()) busy_start_time_ = context_.get_time();
  busy_end_time_ = context_.get_time() + kBusyPeriod;
}

void FailureDetector::note_pair_view() {
  // A liar can end pairs at once. Those do not show that the timeout is too short.
  if (pair_count_ == 0 || context_.get_time() - pair_time_ >= context_.failure_timeout / 2) {
    pair_count_ = std::min(pair_count_ + 1, kMaxPairCount);
  }
  pair_time_ = context_.get_time();
}

bool FailureDetector::has_recent_commit() const {
  return context_.get_time() < commit_time_ + kBusyPeriod;
}

void FailureDetector::note_commit(std::uint64_t batch_number) {
  note_activity();
  commit_time_ = context_.get_time();
  pair_count_ = 0;
  if (commit_time_ - commit_sample_time_ >=
      std::max(context_.settings.max_timeout / kCommitSampleCount, silence_timeout_)) {
    commit_samples_ = {commit_samples_[1], batch_number};
    commit_sample_time_ = commit_time_;
  }
}

void FailureDetector::update_timeouts() {
  const Settings& settings = context_.settings;
  const Duration retry_floor =
      std::max(settings.min_retry_timeout, settings.min_timeout / kRetriesPerFailure);
  const Duration network_time = 4 * round_trip_;
  const Duration memnode_time = 4 * memnode_round_trip_;
  const Duration pause_time = pauses_.get_allowance();
  const int backoff_factor = 1 << std::max(pair_count_ - kPairShapeCount, 0);

  context_.timeout = std::min(backoff_factor * (retry_floor + network_time + memnode_time / 2),
                              settings.max_timeout / 3);
  const Duration path_time = kRetriesPerFailure * network_time + memnode_time;
  // A long path leaves no room below the highest floor, so pauses add up to 16 round trips there.
  const Duration pause_cap = std::max(settings.get_max_floor(), path_time + 4 * network_time);
  const Duration base_timeout = std::max(settings.min_timeout + path_time,
                                         std::min(pauses_.get_peer_pause() + path_time, pause_cap));
  const Duration uncapped_timeout =
      base_timeout + std::max(pauses_.get_timeout_allowance(), get_peers_pause_allowance());
  silence_timeout_ = std::min(uncapped_timeout, settings.max_timeout);
  // A third of the capped timeout could be less than a view change takes on a slow disk.
  const bool is_trial =
      !is_full_view(context_.get_view()) && pair_count_ > 0 && pair_count_ < kPairShapeCount;
  const Duration trial_timeout = std::max(uncapped_timeout / 3, context_.timeout);
  context_.failure_timeout =
      std::min(is_trial ? trial_timeout : backoff_factor * silence_timeout_, settings.max_timeout);
  context_.are_peer_stores_behind = std::ranges::all_of(context_.peers, [this](ReplicaId peer) {
    return !is_silent(peer) && get_peer_state(peer).is_overloaded;
  });
  context_.is_blocked = is_storage_blocked() || !has_prompt_peer();
  if (context_.is_blocked) context_.blocked_time = context_.get_time();
  // Each message of a commit may wait for a peer's pause. The cap keeps a rack's threshold low.
  const Duration delay_floor =
      std::max(retry_floor / 4, std::min(pauses_.get_peer_pause(), 2 * network_time));
  context_.delay_threshold = delay_floor + 2 * network_time + pause_time / 2;
  if (!is_full_view(context_.get_view())) context_.delay_threshold += memnode_time;
  if (context_.is_signed_pair()) context_.delay_threshold += retry_floor;
}

// A replica that has just started has measured no pause yet. A liar cannot raise the lower report.
Duration FailureDetector::get_peers_pause_allowance() const {
  const auto get_report = [this](ReplicaId peer) {
    return is_silent(peer) ? 0 : get_peer_state(peer).pause_allowance_us;
  };
  return std::chrono::microseconds(
      std::min(get_report(context_.peers[0]), get_report(context_.peers[1])));
}

// A liar can claim a full buffer, so a second replica's store must be behind too.
bool FailureDetector::is_storage_blocked() const {
  if (is_store_full_ || context_.get_sync_wait() > context_.failure_timeout) return true;
  const bool has_full_peer = std::ranges::any_of(context_.peers, [this](ReplicaId peer) {
    return !is_silent(peer) && get_peer_state(peer).is_store_full;
  });
  return has_full_peer && (!context_.store.has_headroom() || context_.are_peer_stores_behind);
}

// A commit takes up to three round trips.
bool FailureDetector::has_prompt_peer() const {
  return std::ranges::any_of(context_.peers, [this](ReplicaId peer) {
    return get_answer_delay(peer) <= silence_timeout_ / 4;
  });
}

Duration FailureDetector::get_answer_delay(ReplicaId peer) const {
  const Peer& measured = peers_[peer];
  const MonotonicTime now = context_.get_time();
  return std::max(measured.latest_round_trip, now - measured.unanswered_ping_time.value_or(now));
}

// With two silent peers, no view can follow, and clients must learn of the outage.
MonotonicTime FailureDetector::get_stall_deadline(MonotonicTime wait_start_time) const {
  const MonotonicTime start_time = std::max(wait_start_time, commit_time_);
  return is_silent(context_.peers[0]) && is_silent(context_.peers[1])
             ? start_time + context_.failure_timeout
             : context_.get_wait_deadline(start_time);
}

std::optional<std::uint64_t> FailureDetector::start_ping() {
  Duration interval = std::min(context_.timeout, silence_timeout_ / 2) / kPingsPerTimeout;
  if (!is_busy()) interval = std::max(interval, context_.settings.idle_ping_interval);
  if (!context_.clock.fire_timer(last_ping_time_, interval)) return std::nullopt;
  if (context_.get_time() >= pair_time_ + 2 * context_.settings.max_timeout) pair_count_ = 0;
  sample_pauses();
  const auto has_backlog = std::bind_front(&Environment::has_send_backlog, &context_.environment);
  if (std::ranges::all_of(context_.peers, has_backlog)) link_backlog_time_ = last_ping_time_;
  context_.are_links_behind = last_ping_time_ < link_backlog_time_ + kBusyPeriod;
  for (Peer& peer : peers_.values) {
    if (!peer.unanswered_ping_time) peer.unanswered_ping_time = last_ping_time_;
  }
  ping_times_.push_back(ping_offset_ + last_ping_time_.time_since_epoch().count());
  return ping_times_.back();
}

void FailureDetector::sample_pauses() {
  std::array<Duration, kMaxLaneCount + 1> paused_times{context_.clock.get_paused_time()};
  std::size_t thread_count = 1;
  for (const LaneStatus& status : context_.lane_statuses) {
    paused_times[thread_count++] = Duration(status.paused_time_ns);
  }
  // The passes of an overloaded thread look like pauses. Those that the floor covers add nothing.
  pauses_.add_sample(context_.clock.get_real_time(), std::span(paused_times).first(thread_count),
                     has_recent_commit(),
                     context_.is_overloaded() ? context_.settings.get_max_floor() / 2 : Duration{});
}

// A liar must not shorten its round trip with a guessed time. It gains nothing from a time before
// the remembered ones, and after a sudden rise of the round trip every pong has such a time.
bool FailureDetector::is_own_ping(std::uint64_t ping_time_ns) const {
  if (ping_times_.full() && ping_time_ns < ping_times_.front()) {
    return std::cmp_less(ping_times_.back() - ping_time_ns, context_.settings.max_timeout.count());
  }
  return std::ranges::binary_search(ping_times_, ping_time_ns);
}

void FailureDetector::handle_pong(ReplicaId source, const Heartbeat& state) {
  Peer& peer = peers_[source];
  if (state.ping_time_ns <= peer.state.ping_time_ns || !is_own_ping(state.ping_time_ns)) return;
  const MonotonicTime now = context_.get_time();
  const MonotonicTime ping_time{Duration(state.ping_time_ns - ping_offset_)};
  peer.latest_round_trip = now - ping_time;
  // One bounded sample per round trip, so that the pings which waited through a pause count once.
  if (ping_time >= peer.sample_time) {
    const Duration sample =
        std::min(peer.latest_round_trip, context_.timeout) + context_.get_sync_time();
    const bool is_first = std::exchange(peer.sample_time, now) == MonotonicTime{};
    peer.smoothed_round_trip += (sample - peer.smoothed_round_trip) / (is_first ? 1 : 8);
  }
  peer.state = state;
  peer.pong_time = now;
  peer.unanswered_ping_time.reset();
  if (first_pong_time_ == MonotonicTime{}) first_pong_time_ = now;
  peer.is_silent = peer.is_disconnected = false;

  // A queue in the network grows faster than the smoothed value, and repeats at the earlier rate
  // would keep it growing. The next prompt pong ends this lower bound.
  const auto estimate_round_trip = [](const Peer& measured) {
    return std::max(measured.smoothed_round_trip, measured.latest_round_trip / 4);
  };
  const Peer& other = peers_[get_third_replica(context_.get_id(), source)];
  const Duration estimate = estimate_round_trip(peer);
  update_round_trip(other.is_silent ? estimate : std::min(estimate, estimate_round_trip(other)));
}

// A wait that began behind a queue must not be judged by the timeout of the drained network.
void FailureDetector::update_round_trip(Duration estimate) {
  const MonotonicTime now = context_.get_time();
  if (estimate < round_trip_ && now < hold_end_time_) return;
  round_trip_ = estimate;
  const Duration hold_time =
      std::min(4 * kRetriesPerFailure * estimate, context_.settings.max_timeout);
  hold_end_time_ = context_.are_links_behind ? now + hold_time : now;
}

void FailureDetector::handle_disconnect(ReplicaId peer) {
  peers_[peer].is_silent = peers_[peer].is_disconnected = true;
  if (!ping_times_.empty()) peers_[peer].state.ping_time_ns = ping_times_.back();
  // The choice of a partner needs the other peer's present state.
  last_ping_time_ = {};
}

void FailureDetector::detect_silence() {
  const Duration allowance = is_busy() ? Duration{} : 2 * context_.settings.idle_ping_interval;
  for (const ReplicaId id : context_.peers) {
    Peer& peer = peers_[id];
    const MonotonicTime start_time = std::max(peer.pong_time, busy_start_time_);
    if (!peer.is_silent && context_.clock.is_due(start_time + silence_timeout_ + allowance)) {
      peer.is_silent = true;
    }
  }
}

}  // namespace slotlog::consensus
