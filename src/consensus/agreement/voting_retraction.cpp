// The part of Voting that ends an attempt of a full view: all three members cut their voted logs
// back to the longest that any has prepared.

#include "consensus/agreement/voting.h"

namespace slotlog::consensus {

const Position& Voting::get_retained_position() const {
  return prepared_end_ > 0 ? context_.vote_record.prepared.position : start_;
}

void Voting::handle_missing_order(const MissingOrder& report) {
  needs_retraction_ |= lanes_.is_current_run(report.run_number);
}

// A correct peer prepares only what this replica has voted for.
void Voting::handle_retract(ReplicaId source, const Retract& retract) {
  if (context_.phase != Phase::kActive || retract.subject.view != context_.get_view()) return;
  if (!is_full_view(context_.get_view())) return context_.report_invalid(source);
  // The sender repeats it until it has this replica's vote.
  if (retract.attempt + 1 == context_.attempt) return context_.send_message(source, make_vote());
  if (retract.attempt != context_.attempt) return;
  const Position& position = retract.subject.position;
  if (position.batch_number > get_retained_position().batch_number &&
      !voted_log_.contains(position)) {
    return context_.report_invalid(source);
  }
  peers_[source].retracted = position;
}

// A correct leader proposes no direct block before both conditions hold. Each retraction restarts
// the stall timer, so a liar must not be able to repeat it at will.
bool Voting::may_retract() {
  return context_.attempt == 0 ||
         (ledger_.get_committed().batch_number > attempt_start_number_ &&
          context_.clock.is_due(attempt_time_ + context_.settings.get_min_direct_backoff() / 2));
}

void Voting::advance_retraction() {
  const Peer& first = peers_[context_.peers[0]];
  const Peer& second = peers_[context_.peers[1]];
  const bool is_needed =
      std::exchange(needs_retraction_, false) || first.retracted || second.retracted;
  if (is_needed && !is_retracting() && may_retract()) {
    retract_ = Retract{{context_.get_view(), get_retained_position()}, context_.attempt};
    retract_time_ = {};
  }
  if (!retract_ || (!is_retracting() && first.has_voted && second.has_voted)) return;
  if (context_.clock.fire_timer(retract_time_, context_.timeout / 4)) {
    context_.send_to_peers(*retract_);
  }
  if (is_retracting() && first.retracted && second.retracted) cut_back_voted_log();
}

void Voting::cut_back_voted_log() {
  Position target = retract_->subject.position;
  for (const ReplicaId peer : context_.peers) {
    const Position position = peers_[peer].retracted.value_or(target);
    if (position.batch_number > target.batch_number) target = position;
  }
  // The tree loses it only if a higher view has committed beyond it.
  if (!ledger_.get_tree().contains(target)) return;
  const std::uint64_t end = target.batch_number + 1;
  for (Peer& peer : peers_.values) {
    peer.prepared.reset_to(std::min(peer.prepared.get_end(), end));
    peer.voted.reset_to(peer.prepared.get_end());
    peer.has_voted = false;
    peer.retracted.reset();
  }
  voted_log_.truncate(end);
  cuts_.clear();
  ++context_.attempt;
  ++context_.retraction_count;
  attempt_time_ = context_.get_time();
  attempt_start_number_ = target.batch_number;
  lanes_.suspend_lanes();
  // A restart must find the batches of the stored vote, so they are freed afterwards.
  start_attempt(target);
  ledger_.get_tree().discard_branches(target, /*keeps_pinned=*/false);
}

}  // namespace slotlog::consensus
