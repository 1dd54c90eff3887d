#include "memnode/memory_node.h"

#include <algorithm>

#include "memnode/registers.h"
#include "protocol/codec.h"
#include "protocol/view.h"

namespace slotlog::memnode {

using namespace protocol;

MemoryNode::MemoryNode(MemnodeId id, const StartNonce& start_nonce,
                       const std::optional<NodeState>& stored_state,
                       const Authenticator& authenticator, Environment& environment)
    : id_(id),
      start_nonce_(start_nonce),
      authenticator_(&authenticator),
      environment_(&environment),
      state_(stored_state.value_or(NodeState{})),
      is_ready_(stored_state.has_value()),
      encode_buffer_(1 + get_encoded_size(RegisterAnswer{})) {
  if (!stored_state) rejoin_.emplace(id, start_nonce, authenticator);
}

bool MemoryNode::needs_node_links() const {
  return has_queried_nodes_ ||
         std::ranges::any_of(kMemnodeIds, [this](MemnodeId node) { return is_waiting_for(node); });
}

void MemoryNode::start_epoch_check() {
  if (!rejoin_) rejoin_.emplace(id_, start_nonce_, *authenticator_);
}

bool MemoryNode::is_waiting_for(MemnodeId node) const {
  return rejoin_ && node != id_ && !(is_ready_ && rejoin_->has_read_from(node));
}

bool MemoryNode::can_accept_message(ReplicaId source) const {
  return replicas_[source].pending_answers.size() < kMaxPendingAnswers;
}

void MemoryNode::handle_replica_message(ReplicaId source, ByteSpan message, MonotonicTime now) {
  if (!is_ready() || !can_accept_message(source)) return;
  const auto handler = [&](const auto& request) { handle_request(source, request, now); };
  if (!dispatch_message<MemnodeRequest>(message, handler)) {
    ++replicas_[source].counters.malformed_messages;
  }
}

void MemoryNode::handle_request(ReplicaId source, const MatchVote& vote, MonotonicTime /*now*/) {
  ReplicaContext& voter = replicas_[source];
  const View view = vote.subject.view;
  if (is_full_view(view) || !is_member(view, source)) {
    ++voter.counters.malformed_messages;
    return;
  }
  if (vote.epoch != state_.registers[source].epoch) {
    ++voter.counters.refused_requests;
    voter.pending_answers.push_back({vote.id});
    return;
  }
  if (!voter.votes.record_vote(vote.subject)) {
    ++voter.counters.refused_requests;
    return;
  }
  ++voter.counters.votes;
  if (vote.id.nonce != voter.latest_vote_id.nonce ||
      vote.id.counter > voter.latest_vote_id.counter) {
    voter.latest_vote_id = vote.id;
  }
  ReplicaContext& partner = replicas_[get_third_replica(source, get_non_member(view))];
  if (get_rank(vote.subject) <= get_rank(state_.matched)) {
    voter.needs_match_answer = true;
  } else if (partner.votes.has_vote(vote.subject)) {
    state_.matched = vote.subject;
    has_unsaved_state_ = true;
    voter.needs_match_answer = true;
    partner.needs_match_answer = true;
  }
}

void MemoryNode::handle_request(ReplicaId source, const RegisterRead& read, MonotonicTime /*now*/) {
  ++replicas_[source].counters.register_requests;
  replicas_[source].pending_answers.push_back({read.id});
}

void MemoryNode::handle_request(ReplicaId source, const RegisterClaim& claim, MonotonicTime now) {
  ReplicaContext& context = replicas_[source];
  ++context.counters.register_requests;
  const std::int64_t now_ns =
      std::max<Duration>(environment_->get_wall_time().time_since_epoch(), {}).count();
  const auto age_ns =
      static_cast<std::int64_t>(std::min<std::uint64_t>(claim.process_age_ns, now_ns));
  store_claim(source, {claim.counter, claim.id.nonce}, now_ns - age_ns, now);
  // The rates of the two clocks may differ by 0.1%. A start in the future means that this node's
  // clock has stepped back.
  const RegisterOwner& owner = state_.owners[source];
  const bool has_younger_owner = owner.key == context.link_key && owner.start_time_ns <= now_ns &&
                                 now_ns - owner.start_time_ns < age_ns - age_ns / 1000;
  context.pending_answers.push_back({claim.id, has_younger_owner});
}

void MemoryNode::handle_request(ReplicaId source, const RegisterWrite& write, MonotonicTime now) {
  ReplicaContext& context = replicas_[source];
  ++context.counters.register_requests;
  if (write.required_change_count > state_.change_count) {
    ++context.counters.refused_requests;
    return;
  }
  Register& stored = state_.registers[source];
  const Register previous = stored;
  const Epoch epoch = write.value.epoch;
  store_claim(source, {epoch, write.id.nonce}, /*start_time_ns=*/0, now);
  if (epoch > stored.epoch && epoch == state_.claims[source].counter) {
    stored.epoch = epoch;
    const bool is_claimant = write.id.nonce == state_.claims[source].nonce;
    state_.owners[source] = is_claimant ? context.claimant : RegisterOwner{};
    context.votes.clear_votes();
    clear_invalid_fields(stored, *authenticator_);
  }
  if (epoch == stored.epoch) {
    merge_register(stored, write.value);
  } else {
    ++context.counters.refused_requests;
  }
  has_unsaved_state_ = has_unsaved_state_ || stored != previous;
  context.pending_answers.push_back({write.id});
}

void MemoryNode::store_claim(ReplicaId source, const Claim& claim, std::int64_t start_time_ns,
                             MonotonicTime now) {
  ReplicaContext& context = replicas_[source];
  Claim& stored = state_.claims[source];
  if (claim.counter <= stored.counter) return;
  if (!context.raise_limiter.try_charge(now, kRaiseInterval, kRaiseBurst * kRaiseInterval)) {
    ++context.counters.refused_requests;
    return;
  }
  const Epoch limit{get_value(std::max(stored.counter, context.other_nodes_counter)) +
                    kMaxEpochRaise};
  stored = {std::min(claim.counter, limit), claim.nonce};
  context.claimant = {context.link_key, start_time_ns};
  has_unsaved_state_ = true;
  if (claim.counter > limit) query_other_nodes();
}

// A liar may have raised its counter far on one node only, and its successor must exceed it.
// The request only reads, and its counter is none of a Rejoin's.
void MemoryNode::query_other_nodes() {
  has_queried_nodes_ = true;
  ByteVector buffer;
  const ByteSpan request = encode_message<NodeMessage>(JoinRequest{{start_nonce_}}, buffer);
  for (const MemnodeId node : kMemnodeIds) {
    if (node != id_) environment_->send_to_node(node, request);
  }
}

void MemoryNode::handle_node_message(MemnodeId source, ByteSpan message) {
  // Memory nodes do not lie, and links refuse another wire version, so none is malformed.
  static_cast<void>(dispatch_message<NodeMessage>(
      message, [&](const auto& decoded) { handle_join_message(source, decoded); }));
}

void MemoryNode::handle_join_message(MemnodeId source, const JoinRequest& request) {
  if (!is_ready()) return;
  if (request.epoch > state_.node_epochs[source]) {
    state_.node_epochs[source] = request.epoch;
    has_unsaved_state_ = true;
  }
  pending_joins_[source] = request.id;
}

void MemoryNode::handle_join_message(MemnodeId source, const JoinAnswer& answer) {
  for (const ReplicaId replica : kReplicaIds) {
    Epoch& counter = replicas_[replica].other_nodes_counter;
    counter = std::max(counter, answer.state.claims[replica].counter);
  }
  if (!rejoin_) return;
  rejoin_->handle_answer(source, answer);
  if (is_ready_) {
    is_ready_ = rejoin_->get_recorded_epoch() <= state_.node_epochs[id_];
    const auto has_read = [this](MemnodeId node) { return rejoin_->has_read_from(node); };
    if (is_ready_ && std::ranges::all_of(kMemnodeIds, has_read)) rejoin_.reset();
  } else if (const auto state = rejoin_->get_result()) {
    is_ready_ = true;
    state_ = *state;
    has_unsaved_state_ = true;
    rejoin_.reset();
  }
}

void MemoryNode::finish_pass(MonotonicTime now) {
  if (rejoin_) rejoin_->send_requests(now, *environment_);
  if (!is_ready_) return;
  if (std::exchange(has_unsaved_state_, false)) environment_->save_state(state_);
  for (const ReplicaId replica : kReplicaIds) send_answers(replica);
  for (const MemnodeId node : kMemnodeIds) send_join_answer(node);
}

void MemoryNode::send_answers(ReplicaId replica) {
  ReplicaContext& context = replicas_[replica];
  if (std::exchange(context.needs_match_answer, false)) {
    MatchAnswer answer{context.latest_vote_id, state_.node_epochs, {}, state_.matched};
    for (const ReplicaId owner : kReplicaIds) {
      answer.seal_views[owner] = state_.registers[owner].seal.view;
    }
    environment_->send_to_replica(replica, encode_message<MemnodeResponse>(answer, encode_buffer_));
  }
  for (const auto& [id, has_younger_owner] : context.pending_answers) {
    const RegisterAnswer answer{id,
                                state_.node_epochs,
                                state_.registers,
                                state_.matched,
                                state_.claims[replica],
                                has_younger_owner};
    environment_->send_to_replica(replica, encode_message<MemnodeResponse>(answer, encode_buffer_));
  }
  context.pending_answers.clear();
}

void MemoryNode::send_join_answer(MemnodeId node) {
  if (const auto id = std::exchange(pending_joins_[node], std::nullopt)) {
    environment_->send_to_node(
        node, encode_message<NodeMessage>(JoinAnswer{*id, state_}, encode_buffer_));
  }
}

MonotonicTime MemoryNode::get_next_deadline() const {
  return rejoin_ ? rejoin_->get_next_deadline() : MonotonicTime::max();
}

}  // namespace slotlog::memnode
