#include "memnode/rejoin.h"

#include <algorithm>

#include "memnode/registers.h"
#include "protocol/codec.h"

namespace slotlog::memnode {
namespace {

using namespace protocol;

constexpr Duration kResendInterval = std::chrono::milliseconds(10);

}  // namespace

Rejoin::Rejoin(MemnodeId id, const StartNonce& start_nonce, const Authenticator& authenticator)
    : id_(id), authenticator_(&authenticator), request_{{start_nonce}} {
  start_round(Epoch{});
}

void Rejoin::handle_answer(MemnodeId source, const JoinAnswer& answer) {
  if (answer.id != request_.id || has_answered_[source]) return;
  has_answered_[source] = true;
  merge_state(merged_, answer.state, *authenticator_);
  source_epochs_[source] = answer.state.node_epochs[source];
  // An outdated state lacks the writes that its node has answered in a later epoch.
  for (const MemnodeId node : kMemnodeIds) {
    if (node != id_ && source_epochs_[node] < merged_.node_epochs[node])
      has_answered_[node] = false;
  }
  const Epoch recorded_epoch = get_recorded_epoch();
  if (is_round_complete() && (request_.epoch == Epoch{} || recorded_epoch > request_.epoch)) {
    start_round(Epoch{get_value(recorded_epoch) + 1});
  }
}

void Rejoin::send_requests(MonotonicTime now, Environment& environment) {
  if (now < next_send_time_) return;
  next_send_time_ = now + kResendInterval;
  ByteVector buffer;
  for (const MemnodeId node : kMemnodeIds) {
    if (has_answered_[node]) continue;
    environment.send_to_node(node, encode_message<NodeMessage>(request_, buffer));
  }
}

std::optional<NodeState> Rejoin::get_result() const {
  return is_round_complete() ? std::optional(merged_) : std::nullopt;
}

void Rejoin::start_round(Epoch epoch) {
  ++request_.id.counter;
  request_.epoch = epoch;
  has_answered_ = {};
  has_answered_[id_] = true;
  next_send_time_ = {};
}

bool Rejoin::is_round_complete() const {
  return std::ranges::all_of(has_answered_.values, std::identity{});
}

}  // namespace slotlog::memnode
