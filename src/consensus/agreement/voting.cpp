#include "consensus/agreement/voting.h"
#include "base/assertion.h"
#include "consensus/shared/pipeline_spacing.h"

namespace slotlog::consensus {
namespace {

// A follower may learn of commits later than the leader.
constexpr std::size_t kMaxFollowerDepth = 2 * kPipelineDepth;
static_assert(kMaxFollowerDepth < PositionRing::kCapacity);

constexpr std::size_t kMaxProposalsPerPass = 4;

}  // namespace

void Voting::reset_view() {
  voted_log_.clear();
  for (Peer& peer : peers_.values) {
    peer.voted.clear();
    peer.prepared.clear();
    peer.retracted.reset();
  }
  context_.attempt = 0;
  retract_.reset();
  needs_retraction_ = false;
  cuts_.clear();
  prepared_end_ = synced_prepared_end_ = 0;
  unsynced_prepares_.clear();
  has_unsent_vote_ = false;
}

void Voting::start_view(const Position& start) {
  start_ = start;
  start_attempt(start);
  // A follower whose store is full cannot match a later vote until `start` commits.
  if (uses_matching() && context_.is_leader()) registers_.send_vote(context_.vote_record.voted);
}

void Voting::start_attempt(const Position& start) {
  for (Peer& peer : peers_.values) peer.stall_time = context_.get_time();
  if (!ledger_.has_uncommitted_command(start)) ledger_.rebase_lanes(start);
  record_vote(*ledger_.get_tree().find_tip(start));
  has_unsent_vote_ = true;
  if (context_.sync_queue != nullptr) start_group_number_ = context_.sync_queue->get_group_number();
}

bool Voting::is_from_member(ReplicaId source, View view) const {
  return view == context_.get_view() && context_.is_sealed_member() && is_member(view, source);
}

bool Voting::uses_matching() const {
  return !is_full_view(context_.get_view()) && context_.settings.pair_path == PairPath::kUnsigned;
}

std::uint64_t Voting::count_uncommitted() const {
  const std::uint64_t floor = std::max(ledger_.get_committed().batch_number, start_.batch_number);
  return tip_.position.batch_number - std::min(floor, tip_.position.batch_number);
}

// A safety rule: CatchUp commits what is depth_limit_bytes below a voted batch. The leader
// stops earlier, because a follower may learn of commits later.
bool Voting::has_reached_byte_limit() const {
  const Settings& settings = context_.settings;
  const std::size_t limit = std::min(settings.depth_limit_bytes, settings.max_uncommitted_bytes);
  return ledger_.get_tree().count_bytes(tip_.position) >=
         (context_.is_leader() ? limit / 4 : limit);
}

void Voting::record_vote(const LogTip& tip) {
  tip_ = tip;
  ledger_.get_tree().pin_path(tip.position);
  context_.vote_record.voted = {context_.get_view(), tip.position};
  context_.store.save_vote_record(context_.vote_record);
  voted_log_.put_position(tip.position);
  for (const ReplicaId id : context_.peers) {
    peers_[id].voted.add_own_vote(tip.position);
    peers_[id].prepared.add_own_vote(tip.position);
  }
}

void Voting::resume_after_command() {
  if (lanes_.find_tip() != nullptr || ledger_.get_committed() != tip_.position) return;
  ledger_.rebase_lanes(tip_.position);
}

void Voting::propose_batches(Duration commit_latency) {
  if (!context_.is_leader() || is_retracting()) return;
  // A proposal waits for no sync, and must not overtake the messages that start its attempt.
  if (context_.sync_gate && context_.sync_gate->get_released_number() < start_group_number_) return;
  for (std::size_t count = 0; lanes_.has_uncut_blocks(); ++count) {
    if (count == kMaxProposalsPerPass) return context_.clock.request_pass();
    const std::uint64_t depth = count_uncommitted();
    const Duration spacing = get_pipeline_spacing(depth, commit_latency);
    if (depth >= kPipelineDepth || has_reached_byte_limit() ||
        !context_.clock.is_due(std::max(last_proposal_time_ + spacing, store_retry_time_)) ||
        !propose_batch()) {
      return;
    }
  }
}

bool Voting::propose_batch() {
  if (!ledger_.get_tree().contains(tip_.position)) return false;
  const Propose cut = lanes_.choose_cut(context_.log_clock.choose_timestamp());
  const LaneBlocks::CutState state = lanes_.collect_blocks(cut);
  SLOTLOG_ASSERT(state == LaneBlocks::CutState::kComplete && cut.parent == tip_.position);
  if (!append_cut(cut)) return false;
  context_.send_to_members(cut);
  // On a disk the followers sync while the leader does, so its vote follows separately.
  if (context_.sync_queue != nullptr && is_full_view(cut.view)) {
    context_.send_to_members(make_vote());
  }
  if (uses_matching()) {
    registers_.send_vote(context_.vote_record.voted);
    last_match_vote_time_ = context_.get_time();
  }
  if (!is_full_view(cut.view)) context_.send_message(get_non_member(cut.view), cut);
  has_unsent_vote_ = false;
  last_proposal_time_ = context_.get_time();
  const std::uint64_t committed = ledger_.get_committed().batch_number;
  while (!cuts_.empty() && cuts_.front().get_batch_number() <= committed) cuts_.pop_front();
  cuts_.emplace_back(cut);
  return true;
}

bool Voting::append_cut(const Propose& cut) {
  const std::optional<LogTip> tip = ledger_.append_cut(cut);
  if (tip) {
    record_vote(*tip);
    if (lanes_.get_cut().is_ended) lanes_.suspend_lanes();
  } else {
    store_retry_time_ = context_.get_time() + context_.timeout / 8;
    context_.clock.request_pass_at(store_retry_time_);
  }
  return tip.has_value();
}

void Voting::handle_proposal(ReplicaId source, const Propose& cut) {
  if (context_.phase != Phase::kActive || cut.view != context_.get_view()) return;
  if (source != get_leader(cut.view)) return context_.report_invalid(source);
  if (cut.attempt != context_.attempt || is_retracting()) return;
  // Otherwise the proposal is a repeat or follows a lost one, or this replica is behind.
  if (cut.parent.batch_number != tip_.position.batch_number + cuts_.size() ||
      count_uncommitted() + cuts_.size() >= kMaxFollowerDepth) {
    return;
  }
  // A cut that is repeated after a long stall is as old as that stall. Without memory nodes no
  // other view can replace it.
  if (context_.log_clock.is_lagging(source, cut.timestamp_ns) &&
      (!is_full_view(cut.view) || registers_.has_answering_quorum())) {
    return context_.raise_suspicion(source, "its timestamp is far behind two replicas' clocks");
  }
  if (!cuts_.empty() || !vote_for_cut(cut)) cuts_.emplace_back(cut);
}

void Voting::vote_for_waiting_cuts() {
  if (context_.is_leader() || is_retracting()) return;
  while (!cuts_.empty()) {
    const std::uint64_t batch_number = cuts_.front().get_batch_number();
    if (!vote_for_cut(cuts_.front().get_cut())) return;
    if (tip_.position.batch_number != batch_number) return cuts_.clear();
    cuts_.pop_front();
  }
}

bool Voting::vote_for_cut(const Propose& cut) {
  if (has_reached_byte_limit() || lanes_.find_tip() == nullptr ||
      !ledger_.get_tree().contains(tip_.position) || !context_.clock.is_due(store_retry_time_)) {
    return false;
  }
  const ReplicaId leader = get_leader(cut.view);
  // The lanes run, so every command before this cut has committed.
  if (!context_.log_clock.accept_timestamp(cut.timestamp_ns)) {
    context_.raise_suspicion(leader, "its timestamp is far ahead of this replica's clock");
    return true;
  }
  const LaneBlocks::CutState state = lanes_.collect_blocks(cut);
  if (state == LaneBlocks::CutState::kInvalid || cut.timestamp_ns < tip_.timestamp_ns) {
    // A liar can make two correct replicas start a later attempt at different positions.
    if (context_.attempt == 0) context_.report_invalid(leader);
    return true;
  }
  needs_retraction_ |= state == LaneBlocks::CutState::kDifferent;
  if (state != LaneBlocks::CutState::kComplete || !append_cut(cut)) return false;
  if (context_.sync_queue == nullptr) peers_[leader].voted.add_assertion(tip_.position, voted_log_);
  has_unsent_vote_ = true;
  return true;
}

void Voting::handle_vote(ReplicaId source, const Vote& vote) {
  if (!is_from_member(source, vote.subject.view) || vote.attempt != context_.attempt) return;
  peers_[source].has_voted = true;
  peers_[source].voted.add_assertion(vote.subject.position, voted_log_);
}

void Voting::handle_prepared(ReplicaId source, const Prepared& prepared) {
  if (!is_from_member(source, prepared.subject.view)) return;
  peers_[source].voted.add_assertion(prepared.subject.position, voted_log_);
  peers_[source].prepared.add_assertion(prepared.subject.position, voted_log_);
}

void Voting::send_positions() {
  const bool is_waiting = tip_.position.batch_number > ledger_.get_committed().batch_number;
  if (uses_matching() &&
      (has_unsent_vote_ ||
       (is_waiting && context_.clock.is_due(last_match_vote_time_ + context_.timeout / 4)))) {
    registers_.send_vote(context_.vote_record.voted);
    last_match_vote_time_ = context_.get_time();
  }
  if (std::exchange(has_unsent_vote_, false)) {
    context_.send_to_members(make_vote());
  }
  if (is_full_view(context_.get_view())) {
    prepare_voted();
    if (context_.settings.acknowledges_early) lanes_.prepare_cuts(find_durable_prepared_end());
  }
  if (!context_.is_leader()) return;
  for (const ReplicaId peer : context_.peers) {
    if (is_member(context_.get_view(), peer)) resend_proposals(peer);
  }
}

void Voting::prepare_voted() {
  const Peer& first = peers_[context_.peers[0]];
  const Peer& second = peers_[context_.peers[1]];
  const std::uint64_t voted_end = std::min(first.voted.get_end(), second.voted.get_end());
  if (voted_end > prepared_end_ && !is_retracting()) {
    const Position* position = voted_log_.find_position(voted_end - 1);
    if (position == nullptr) return;
    prepared_end_ = voted_end;
    context_.vote_record.prepared = {context_.get_view(), *position};
    context_.store.save_vote_record(context_.vote_record);
    context_.send_to_peers(Prepared{context_.vote_record.prepared});
    if (context_.sync_queue != nullptr) {
      unsynced_prepares_.push_back({context_.sync_queue->get_group_number(), prepared_end_});
    }
  }
}

std::uint64_t Voting::find_durable_prepared_end() {
  if (context_.sync_queue == nullptr) return prepared_end_;
  const std::uint64_t synced_number = context_.sync_queue->get_synced_number();
  for (; !unsynced_prepares_.empty() && unsynced_prepares_.front().group_number <= synced_number;
       unsynced_prepares_.pop_front()) {
    synced_prepared_end_ = unsynced_prepares_.front().prepared_end;
  }
  return synced_prepared_end_;
}

void Voting::commit_prepared() {
  const std::uint64_t committed_end =
      std::min({find_durable_prepared_end(), peers_[context_.peers[0]].prepared.get_end(),
                peers_[context_.peers[1]].prepared.get_end()});
  if (committed_end <= ledger_.get_committed().batch_number + 1) return;
  if (const Position* position = voted_log_.find_position(committed_end - 1)) {
    ledger_.commit_position(*position);
  }
}

void Voting::repeat_positions(ReplicaId peer) {
  if (!is_member(context_.get_view(), peer)) return;
  context_.send_message(peer, make_vote());
  if (prepared_end_ > 0) context_.send_message(peer, Prepared{context_.vote_record.prepared});
  if (uses_matching()) registers_.send_vote(context_.vote_record.voted);
}

void Voting::resend_proposals(ReplicaId peer_id) {
  Peer& peer = peers_[peer_id];
  const std::uint64_t voted_end = peer.voted.get_end();
  if (voted_end > tip_.position.batch_number || voted_end != peer.stalled_end) {
    peer.stalled_end = voted_end;
    peer.stall_time = context_.get_time();
    return;
  }
  if (!context_.clock.fire_timer(peer.stall_time, context_.timeout / 3) ||
      context_.environment.has_send_backlog(peer_id)) {
    return;
  }
  const std::uint64_t first =
      std::max({voted_end, start_.batch_number + 1, ledger_.get_committed().batch_number + 1});
  // The follower drops every cut after a gap, so it gets back in step only if these reach the tip.
  for (const StoredCut& cut : cuts_) {
    if (cut.get_batch_number() >= first) context_.send_message(peer_id, cut.get_cut());
  }
}

std::optional<ReplicaId> Voting::find_late_member(std::uint64_t batch_number) const {
  if (!is_full_view(context_.get_view())) return context_.get_partner();
  if (is_retracting()) {
    const auto [first, second] = context_.peers;
    if (peers_[first].retracted.has_value() == peers_[second].retracted.has_value()) return {};
    return peers_[first].retracted ? second : first;
  }
  for (const auto tracker : {&Peer::voted, &Peer::prepared}) {
    const auto is_late = [&](ReplicaId peer) {
      return (peers_[peer].*tracker).get_end() <= batch_number;
    };
    const auto [first, second] = context_.peers;
    if (is_late(first) != is_late(second)) return is_late(first) ? first : second;
    if (is_late(first)) break;
  }
  return std::nullopt;
}

}  // namespace slotlog::consensus
