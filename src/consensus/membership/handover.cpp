#include "consensus/membership/handover.h"

namespace slotlog::consensus {
namespace {

constexpr Duration kAttemptTimeout = std::chrono::seconds(1);

}  // namespace

void Handover::begin_handover(ReplicaId leader) {
  const View view = context_.get_view();
  if (context_.phase != Phase::kActive || !is_full_view(view) || get_leader(view) == leader) return;
  attempt_ = {leader, view, context_.get_time() + kAttemptTimeout};
}

void Handover::request_view() {
  const auto [leader, old_view, expiry_time] = *attempt_;
  if (context_.get_view() != old_view || context_.get_time() >= expiry_time) {
    return attempt_.reset();
  }
  if (leader != context_.get_id()) return requests_.follow_full_request(leader);
  if (!registers_.confirm_quorum()) return;
  const std::optional<View> requested = requests_.get_requested_view();
  const bool is_repeat = requested && is_full_view(*requested) && get_leader(*requested) == leader;
  requests_.request_view(is_repeat ? *requested
                                   : find_next_full_view(requests_.get_floor(), leader));
}

}  // namespace slotlog::consensus
