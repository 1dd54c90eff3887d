#include "consensus/time/wall_clocks.h"

namespace slotlog::consensus {
namespace {

// A peer's clock is unknown after this long without a heartbeat.
constexpr Duration kHeartbeatLifetime = std::chrono::seconds(1);
// Keeps the arithmetic on a faulty peer's time from overflowing.
constexpr std::uint64_t kMaxPeerTimeNs = Duration::max().count() / 4 * 3;

}  // namespace

void WallClocks::set_system_time(WallTime system_time) {
  const Duration since_epoch = std::max<Duration>(system_time.time_since_epoch(), {});
  system_offset_ = since_epoch - timer_.get_real_time().time_since_epoch();
  const auto confirms_step = [this](const Peer& peer) { return agrees_with(peer, system_offset_); };
  if (follow_time_ && system_offset_ > highest_offset_ + settings_.max_clock_skew &&
      timer_.get_time() < *follow_time_ + kStepDelay &&
      std::ranges::none_of(peers_.values, confirms_step)) {
    return;
  }
  offset_ = system_offset_;
  highest_offset_ = follow_time_ ? std::max(highest_offset_, offset_) : offset_;
  follow_time_ = timer_.get_time();
}

void WallClocks::set_suspended_time(Duration suspended_time) {
  const Duration increase = suspended_time - suspended_time_.value_or(suspended_time);
  if (increase < Duration{}) return;
  suspended_time_ = suspended_time;
  offset_ += increase;
  highest_offset_ += increase;
}

void WallClocks::confirm_step(std::uint64_t wall_time_ns) {
  const Duration wall_time(std::min(wall_time_ns, kMaxPeerTimeNs));
  if (std::chrono::abs(add_offset(system_offset_) - wall_time) > kStepDelay) return;
  offset_ = system_offset_;
  highest_offset_ = std::max(highest_offset_, offset_);
}

void WallClocks::handle_heartbeat(protocol::ReplicaId source, const protocol::Heartbeat& state) {
  Peer& peer = peers_[source];
  const bool was_current = is_current(peer);
  peer.offset = Duration(std::min(state.wall_time_ns, kMaxPeerTimeNs)) - add_offset({});
  peer.heartbeat_time = timer_.get_time();
  peer.is_recovering = state.is_recovering;
  if (!was_current || agrees_with(peer, offset_)) peer.agreement_time = peer.heartbeat_time;
}

bool WallClocks::is_current(const Peer& peer) const {
  return timer_.get_time() < peer.heartbeat_time + kHeartbeatLifetime;
}

bool WallClocks::agrees_with(const Peer& peer, Duration offset) const {
  return is_current(peer) && std::chrono::abs(peer.offset - offset) <= settings_.max_clock_skew;
}

bool WallClocks::is_confirmed_by(protocol::ReplicaId peer) const {
  return !peers_[peer].is_recovering && agrees_with(peers_[peer], offset_);
}

bool WallClocks::is_skewed(protocol::ReplicaId peer) const {
  const Peer& state = peers_[peer];
  return is_current(state) && state.heartbeat_time - state.agreement_time >= kSkewDelay;
}

ClockStatus WallClocks::get_status() const {
  ClockStatus status{.system_time = add_offset(system_offset_),
                     .deferred_step = system_offset_ - offset_};
  for (const protocol::ReplicaId peer : protocol::kReplicaIds) {
    if (is_current(peers_[peer])) status.peer_offsets[peer] = peers_[peer].offset - offset_;
    status.is_peer_skewed[peer] = is_skewed(peer);
  }
  return status;
}

}  // namespace slotlog::consensus
