#include "consensus/agreement/commit_bounds.h"

namespace slotlog::consensus {
namespace {

// Far below kEngineStallTimeout, because a confirmation can be twice as old as its bound.
constexpr Duration kMaxPeerBoundAge = std::chrono::milliseconds(250);
// Of a non-member's reads until the memory nodes show a position of its view.
constexpr Duration kStartReadInterval = std::chrono::milliseconds(50);

}  // namespace

// An active member has voted for every commit, unless a later view exists. A correct member of that
// view has stored its seal certificate on two memory nodes.
void CommitBounds::update_memnode_bound() {
  if (context_.phase == Phase::kNonMember && registered_view_ != context_.get_view() &&
      are_peers_working() && context_.clock.fire_timer(start_read_time_, kStartReadInterval)) {
    registers_.send_read();
  }
  const MonotonicTime time = registers_.get_seal_check_time();
  if (time <= seal_check_time_) return;
  seal_check_time_ = time;
  if (context_.phase == Phase::kActive) {
    memnode_bound_ = CommitBound{voting_.get_voted().batch_number, time};
    store_start_certificate();
  } else if (context_.phase == Phase::kNonMember) {
    if (const auto number = find_registered_batch_number()) {
      memnode_bound_ = CommitBound{*number, time};
      registered_view_ = context_.get_view();
    }
  }
}

// The non-member's bound needs a position of this view, and a lying partner can withhold the match
// of an idle pair's start.
void CommitBounds::store_start_certificate() {
  const View view = context_.get_view();
  if (is_full_view(view) || context_.is_signed_pair() ||
      voting_.get_voted() != voting_.get_start()) {
    return;
  }
  const auto has_position = [&](MemnodeId node) {
    const RegisterAnswer* answer = registers_.find_answer(node);
    return answer != nullptr &&
           (answer->matched.view == view ||
            answer->registers[context_.get_id()].certificate.subject.view == view);
  };
  if (std::ranges::count_if(kMemnodeIds, has_position) < 2) registers_.send_write();
}

// A committing pair gets the memory nodes' answers in any case.
bool CommitBounds::needs_memnode_bound() const {
  const auto is_pong_late = [this](ReplicaId peer) {
    return context_.get_time() - detector_.get_ping_time(peer) > kMaxPeerBoundAge;
  };
  return detector_.has_peer_in_later_view() ||
         (is_full_view(context_.get_view()) && std::ranges::any_of(context_.peers, is_pong_late));
}

std::optional<std::uint64_t> CommitBounds::find_registered_batch_number() const {
  std::optional<std::uint64_t> highest;
  const auto is_higher = [&](const RankedPosition& subject) {
    return subject.view == context_.get_view() && subject.position.batch_number > highest;
  };
  for (const MemnodeId node : kMemnodeIds) {
    const RegisterAnswer* answer = registers_.find_answer(node);
    if (answer == nullptr) continue;
    if (is_higher(answer->matched)) highest = answer->matched.position.batch_number;
    for (const Register& stored : answer->registers.values) {
      if (is_higher(stored.certificate.subject) &&
          context_.authenticator.verify_certificate(stored.certificate)) {
        highest = stored.certificate.subject.position.batch_number;
      }
    }
  }
  return highest;
}

bool CommitBounds::are_peers_working() const {
  return std::ranges::all_of(context_.peers, [this](ReplicaId peer) {
    const Heartbeat& state = detector_.get_peer_state(peer);
    return state.is_working && state.view == context_.get_view();
  });
}

// The start covers the earlier views. A client also accepts what all three replicas have prepared.
std::uint64_t CommitBounds::get_min_peer_bound() const {
  if (context_.phase == Phase::kActive) {
    return std::max(voting_.get_start().batch_number,
                    context_.vote_record.prepared.position.batch_number);
  }
  return memnode_bound_ && registered_view_ == context_.get_view() ? memnode_bound_->batch_number
                                                                   : UINT64_MAX;
}

// One of the two peers is correct, and knows of each later view. If it works in this view, it has
// not restarted since the view's start, so no crash has erased a commit that it made in the view.
std::optional<CommitBound> CommitBounds::find_peer_bound() const {
  const auto [first_id, second_id] = context_.peers;
  const Heartbeat& first = detector_.get_peer_state(first_id);
  const Heartbeat& second = detector_.get_peer_state(second_id);
  const MonotonicTime time =
      std::min(detector_.get_ping_time(first_id), detector_.get_ping_time(second_id));
  std::uint64_t batch_number = UINT64_MAX;
  if (are_peers_working()) {
    batch_number = std::max(
        {first.committed.batch_number, second.committed.batch_number, get_min_peer_bound()});
  }
  if (context_.phase == Phase::kActive && !detector_.has_peer_in_later_view()) {
    batch_number = std::min(batch_number, voting_.get_voted().batch_number);
  }
  if (batch_number == UINT64_MAX) return std::nullopt;
  return CommitBound{batch_number, time};
}

void CommitBounds::record_log_progress(ReplicaId source, ByteSpan message) {
  if (message.empty() || message.front() != kMessageType<PeerMessage, LogProgress>) return;
  if (const auto decoded = decode_message<PeerMessage>(message)) {
    log_progress_[source] = std::get<LogProgress>(*decoded);
  }
}

bool CommitBounds::covers_peer_logs(std::uint64_t batch_number) const {
  return std::ranges::all_of(context_.peers, [&](ReplicaId peer) {
    const std::optional<LogProgress>& progress = log_progress_[peer];
    return progress && progress->next_batch_number <= batch_number + 1;
  });
}

}  // namespace slotlog::consensus
