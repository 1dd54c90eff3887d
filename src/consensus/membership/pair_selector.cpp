#include "consensus/membership/pair_selector.h"

#include <fmt/format.h>

namespace slotlog::consensus {
namespace {

// A view with the same members helps only if the stall outlasts its member's silence.
constexpr int kRenewalTimeouts = 2;
// A pair that lasts this multiple of Settings::max_timeout resets its renewal interval.
constexpr int kRenewalMemoryFactor = 2;

}  // namespace

void PairSelector::enter_view(View view) {
  const View previous = context_.get_view();
  if (context_.is_sealed_member() && !is_full_view(view) && !is_leaving_) {
    failure_times_[is_full_view(previous) ? get_non_member(view) : context_.get_partner()] =
        context_.get_time();
  }
  if (is_full_view(view)) {
    latest_pair_.reset();
  } else if (is_member(view, context_.get_id())) {
    record_pair(get_third_replica(context_.get_id(), get_non_member(view)));
  }
  seal_time_ = context_.get_time();
  is_leaving_ = has_suspect_ = false;
  stall_time_.reset();
  reason_.reset();
  partner_.reset();
  context_.suspicion.reset();
}

void PairSelector::record_pair(ReplicaId partner) {
  const Settings& settings = context_.settings;
  const MonotonicTime now = context_.get_time();
  const bool is_renewal = latest_pair_ && latest_pair_->partner == partner;
  if (is_renewal && now - latest_pair_->seal_time < kRenewalMemoryFactor * settings.max_timeout) {
    renewal_interval_.set_delay(
        std::max(2 * renewal_interval_.get_delay(), settings.get_max_floor()));
  } else {
    renewal_interval_.reset_delay();
  }
  latest_pair_ = {partner, now, is_renewal};
}

// The view continues meanwhile, and commits if its members let it.
bool PairSelector::is_renewal_deferred() {
  return latest_pair_ &&
         !detector_.is_intact(get_third_replica(context_.get_id(), latest_pair_->partner)) &&
         !context_.clock.is_due(latest_pair_->seal_time + renewal_interval_.get_delay());
}

void PairSelector::advance_selection() {
  if (context_.is_recovering) return context_.suspicion.reset();
  if (!is_leaving_) check_reasons();
  context_.suspicion.reset();
  if (!is_leaving_) return;

  if (partner_ && context_.clock.is_due(request_time_ + get_request_timeout())) {
    failure_times_[*partner_] = context_.get_time();
    request_time_ = context_.get_time();
  }
  const std::optional<ReplicaId> partner = choose_partner();
  if (partner != partner_) request_time_ = context_.get_time();
  partner_ = partner;
  if (!partner) return;
  detector_.note_activity();
  if (requests_.request_view(choose_view(*partner))) requests_.forward_departure(*partner);
}

// Each replica may have chosen the next one, so that no two agree. One that suspects nobody then
// accepts the offer that it holds after a retry timeout. It renews a pair only once in that way,
// because a liar could repeat the offer, and the third replica can end the cycle too.
Duration PairSelector::get_request_timeout() const {
  const ReplicaId other = get_third_replica(context_.get_id(), *partner_);
  const bool is_renewed =
      latest_pair_ && latest_pair_->partner == other && latest_pair_->is_renewal;
  const bool has_other_offer = !is_renewed && requests_.find_offer(other) != nullptr;
  return has_other_offer && !has_suspect_ ? context_.timeout : context_.failure_timeout;
}

void PairSelector::check_reasons() {
  const std::optional<Suspicion>& suspicion = context_.suspicion;
  if (!suspicion) stall_time_.reset();
  if (!suspicion && reason_ && reason_->is_stall) reason_.reset();
  if (suspicion && should_leave(*suspicion) && (!reason_ || reason_->is_stall)) reason_ = suspicion;
  if (reason_ && can_start_next_view()) {
    begin_leaving(*reason_);
  } else if (context_.phase == Phase::kDetached) {
    failure_cost_ = {};
    is_leaving_ = true;
  } else if (!is_renewal_deferred() && requests_.has_departure()) {
    begin_leaving(reason_.value_or(Suspicion{std::nullopt, "a member requests another view"}));
  } else if (reason_ && suspicion && suspicion->is_stall && !stall_time_) {
    stall_time_ = context_.get_time();
  }
}

// A working full view commits without memory nodes, but its successor needs two of them.
bool PairSelector::can_start_next_view() {
  return context_.phase != Phase::kActive || !is_full_view(context_.get_view()) ||
         registers_.confirm_quorum();
}

// Without a replacement, a stall is waited out: the view continues at no cost when it ends.
bool PairSelector::should_leave(const Suspicion& suspicion) {
  if (!suspicion.is_stall && is_renewal_deferred()) return false;
  if (!stall_time_ && !reason_ && suspicion.suspect) {
    ++context_.counters[*suspicion.suspect].suspicions;
  }
  const auto is_replacement = [&](ReplicaId peer) {
    const View view = context_.get_view();
    return detector_.can_take_over(peer) &&
           (is_full_view(view) ? peer != suspicion.suspect : !is_member(view, peer));
  };
  if (!suspicion.is_stall || std::ranges::any_of(context_.peers, is_replacement)) return true;
  if (!stall_time_ || !choose_partner()) stall_time_ = context_.get_time();
  return context_.clock.is_due(*stall_time_ + kRenewalTimeouts * context_.failure_timeout) &&
         !is_renewal_deferred();
}

void PairSelector::begin_leaving(const Suspicion& suspicion) {
  is_leaving_ = true;
  has_suspect_ = suspicion.suspect.has_value();
  failure_cost_ = suspicion.duration;
  // A replica that follows another's departure has waited as long as that one.
  if (context_.phase == Phase::kViewChange) {
    failure_cost_ = std::max(failure_cost_, context_.get_time() - seal_time_);
  }
  // Sleeping memory nodes wake up while the requests are signed and verified.
  registers_.send_read();
  std::optional<ReplicaId> failed = suspicion.suspect;
  if (context_.is_sealed_member() && !is_full_view(context_.get_view())) {
    failed = context_.get_partner();
  } else if (context_.is_sealed_member() && !failed) {
    failed = find_accused_peer();
  }
  if (failed) failure_times_[*failed] = context_.get_time();
  const std::string suspect =
      suspicion.suspect ? fmt::format("replica {} is suspect: ", get_value(*suspicion.suspect))
                        : "";
  context_.environment.report_event(fmt::format(
      "leaving view {}: {}{}", get_value(context_.get_view()), suspect, suspicion.reason));
}

// A peer's offer accuses the other one. Earlier failures must not outweigh that: a readmission can
// end each pair with an accused liar before it fails, so the liar would be chosen every time.
std::optional<ReplicaId> PairSelector::find_accused_peer() const {
  const auto [first, second] = context_.peers;
  const bool has_first_offer = requests_.find_offer(first) != nullptr;
  if (has_first_offer == (requests_.find_offer(second) != nullptr)) return std::nullopt;
  return has_first_offer ? second : first;
}

// The replicas' timeouts differ, so a peer that another one found silent may only be overdue here.
// A peer that is far behind must get its turn, because it may catch up only in a view change.
std::optional<ReplicaId> PairSelector::choose_partner() const {
  const auto get_cost = [&](ReplicaId peer) {
    return std::tuple(!detector_.is_intact(peer), detector_.is_overdue(peer), failure_times_[peer],
                      requests_.find_offer(peer) == nullptr, peer != partner_, peer);
  };
  const ReplicaId best = std::ranges::min(context_.peers, {}, get_cost);
  return detector_.is_intact(best) ? std::optional(best) : std::nullopt;
}

// Both peers settle on the higher of their two requests.
View PairSelector::choose_view(ReplicaId partner) {
  if (const std::optional<View> offered = requests_.accept_offer(partner)) return *offered;
  const std::optional<View> requested = requests_.get_requested_view();
  if (requested && !is_full_view(*requested) && is_member(*requested, partner)) return *requested;
  const ReplicaId id = context_.get_id();
  const ReplicaId leader = choose_leader(partner);
  return find_next_view(requests_.get_floor(), leader, leader == id ? partner : id);
}

// A renewed pair swaps its roles, because its follower may refuse that leader's proposals.
ReplicaId PairSelector::choose_leader(ReplicaId partner) const {
  const ReplicaId id = context_.get_id();
  const ReplicaId third = get_third_replica(id, partner);
  const ReplicaId current_leader = get_leader(context_.get_view());
  if (current_leader == third) return std::min(id, partner);
  return is_member(context_.get_view(), third) ? current_leader
                                               : get_third_replica(current_leader, third);
}

}  // namespace slotlog::consensus
