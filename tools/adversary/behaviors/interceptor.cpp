#include "adversary/behaviors/interceptor.h"

#include <algorithm>

#include "base/errors.h"
#include "consensus/shared/lane_messages.h"

namespace slotlog::adversary {
namespace {

using namespace protocol;

// The others concern only the core's messages.
std::vector<BehaviorType> list_lane_behavior_types() {
  std::vector<BehaviorType> types;
  for (const auto& group : {list_block_behaviors(), list_order_behaviors(), list_client_behaviors(),
                            list_message_behaviors(), list_delay_behaviors(),
                            list_retraction_behaviors(), list_batch_behaviors()}) {
    types.insert(types.end(), group.begin(), group.end());
  }
  return types;
}

std::vector<BehaviorType> list_behavior_types() {
  std::vector<BehaviorType> types = list_lane_behavior_types();
  for (const auto& group : {list_vote_behaviors(), list_view_behaviors(), list_register_behaviors(),
                            list_catch_up_behaviors()}) {
    types.insert(types.end(), group.begin(), group.end());
  }
  return types;
}

}  // namespace

std::vector<std::string> list_behavior_names() {
  std::vector<std::string> names;
  for (const BehaviorType& type : list_behavior_types()) names.emplace_back(type.name);
  return names;
}

Interceptor::Interceptor(Options options, ReplicaId id, const Authenticator& authenticator,
                         Outputs& outputs)
    : context_{std::move(options), id, authenticator, outputs} {
  const std::vector<BehaviorType> types =
      outputs.is_lane() ? list_lane_behavior_types() : list_behavior_types();
  for (const std::string& name : context_.options.behaviors) {
    const auto type = std::ranges::find(types, name, &BehaviorType::name);
    if (type != types.end()) {
      behaviors_.push_back(type->create(context_));
      needs_echoes_ |= type->needs_echoes && outputs.is_lane();
    } else if (!outputs.is_lane()) {
      throw InputError("unknown behavior '" + name + "'");
    }
  }
}

template <class Filter, class... Arguments>
bool Interceptor::apply_filters(Filter filter, Arguments&... arguments) {
  if (!is_active_) return true;
  const bool is_passed = std::ranges::all_of(behaviors_, [&](const auto& behavior) {
    return std::invoke(filter, behavior, arguments...) == Verdict::kPass;
  });
  if (!is_passed) context_.record_injection();
  return is_passed;
}

template <class Variant, class Filter, class Id>
std::optional<ByteSpan> Interceptor::filter_message(Filter filter, Id node, ByteSpan message,
                                                    ByteVector& buffer) {
  auto decoded = is_active_ ? decode_message<Variant>(message) : std::nullopt;
  if (!decoded) return message;
  if (!apply_filters(filter, node, *decoded)) return std::nullopt;
  const ByteSpan result = encode_message<Variant>(*decoded, buffer);
  if (!std::ranges::equal(result, message)) context_.record_injection();
  return result;
}

void Interceptor::begin_pass(MonotonicTime now, const consensus::Status& status) {
  context_.now = now;
  context_.status = status;
  if (context_.committed_tips.empty() || context_.committed_tips.back() != status.committed) {
    context_.committed_tips.push_back(status.committed);
  }
}

bool Interceptor::splits_batch(const consensus::ReceivedBatch& batch) {
  return !apply_filters(&Behavior::filter_batch, batch);
}

bool Interceptor::filter_order(const Order& order, const Digest& digest) {
  context_.latest_session = order.session;
  context_.latest_sequence = order.sequence;
  return apply_filters(&Behavior::filter_order, order, digest);
}

bool Interceptor::filter_signed_orders(const SignedOrders& orders) {
  return apply_filters(&Behavior::filter_signed_orders, orders);
}

std::optional<ByteSpan> Interceptor::filter_peer_message(ReplicaId source, ByteSpan message) {
  return filter_message<PeerMessage>(&Behavior::filter_peer_input, source, message, input_buffer_);
}

std::optional<ByteSpan> Interceptor::filter_memnode_message(MemnodeId source, ByteSpan message) {
  const auto response = decode_message<MemnodeResponse>(message);
  if (const auto* answer = response ? std::get_if<RegisterAnswer>(&*response) : nullptr) {
    context_.register_epochs[source] = answer->registers[context_.id].epoch;
  }
  return filter_message<MemnodeResponse>(&Behavior::filter_memnode_input, source, message,
                                         input_buffer_);
}

void Interceptor::finish_pass() {
  if (!is_active_) return;
  const bool is_attack_due = context_.now >= next_attack_time_;
  if (is_attack_due) next_attack_time_ = context_.now + context_.options.attack_interval;
  for (const auto& behavior : behaviors_) {
    if (is_attack_due) behavior->run_attack();
    behavior->finish_pass();
  }
}

// This only prepares for a behavior, so it is no injection.
std::optional<ByteSpan> Interceptor::end_direct_firms() {
  if (!is_active_ || !needs_echoes_ || context_.now < next_attack_time_) return std::nullopt;
  const View view = context_.status.view;
  const ByteSpan report =
      encode_message<PeerMessage>(LateOrders{view, UINT64_MAX, FirmId{UINT32_MAX}}, input_buffer_);
  if (get_leader(view) == context_.id) return report;
  context_.outputs.write_to_replica(get_leader(view), report);
  return std::nullopt;
}

MonotonicTime Interceptor::get_next_deadline() const {
  if (!is_active_) return MonotonicTime::max();
  MonotonicTime deadline = context_.released_orders.empty() ? next_attack_time_ : context_.now;
  for (const auto& behavior : behaviors_) {
    deadline = std::min(deadline, behavior->get_next_deadline());
  }
  return deadline;
}

void Interceptor::send_to_replica(ReplicaId replica, ByteSpan message) {
  if (const auto result = filter_message<PeerMessage>(&Behavior::filter_peer_output, replica,
                                                      message, output_buffer_)) {
    context_.outputs.write_to_replica(replica, *result);
  }
}

void Interceptor::send_to_memnode(MemnodeId node, ByteSpan message) {
  const auto request = decode_message<MemnodeRequest>(message);
  if (const auto* write = request ? std::get_if<RegisterWrite>(&*request) : nullptr) {
    context_.intended_register = write->value;
    context_.intended_claim = {write->value.epoch, write->id.nonce};
  } else if (const auto* claim = request ? std::get_if<RegisterClaim>(&*request) : nullptr) {
    context_.intended_claim = {claim->counter, claim->id.nonce};
  }
  if (const auto result = filter_message<MemnodeRequest>(&Behavior::filter_memnode_output, node,
                                                         message, output_buffer_)) {
    context_.outputs.write_to_memnode(node, *result);
  }
}

void Interceptor::send_acknowledgment(const Acknowledgment& acknowledgment) {
  Acknowledgment result = acknowledgment;
  if (!apply_filters(&Behavior::filter_acknowledgment, result)) return;
  if (result != acknowledgment) context_.record_injection();
  context_.outputs.write_acknowledgment(result);
}

void Interceptor::send_prepared_acknowledgment(const PreparedAcknowledgment& acknowledgment) {
  PreparedAcknowledgment result = acknowledgment;
  if (!apply_filters(&Behavior::filter_acknowledgment, result.order) ||
      !filter_committed_through(result.committed)) {
    return;
  }
  if (result.order != acknowledgment.order) context_.record_injection();
  context_.outputs.write_prepared_acknowledgment(result);
}

// The behaviors see the batch's number as a sequence. A changed digest names the next batch.
bool Interceptor::filter_batch_acknowledgment(BatchAcknowledgment& acknowledgment) {
  const Acknowledgment original{.sequence = acknowledgment.number,
                                .index = acknowledgment.first_index};
  Acknowledgment result = original;
  if (!apply_filters(&Behavior::filter_acknowledgment, result) ||
      (acknowledgment.is_only_prepared && !filter_committed_through(acknowledgment.committed))) {
    return false;
  }
  if (result != original) context_.record_injection();
  acknowledgment.number = result.sequence + (result.digest == original.digest ? 0 : 1);
  acknowledgment.first_index = result.index;
  return true;
}

bool Interceptor::filter_committed_through(CommittedThrough& committed) {
  const CommittedThrough original = committed;
  const bool is_passed = apply_filters(&Behavior::filter_committed_through, committed);
  if (committed != original) context_.record_injection();
  return is_passed;
}

bool Interceptor::filter_lane_report(ByteSpan report) {
  return report.front() != kMessageType<consensus::LaneReport, consensus::BlockReport> ||
         apply_filters(&Behavior::filter_block_report);
}

bool Interceptor::filter_session_state(SessionState& state) {
  return apply_filters(&Behavior::filter_session_state, state);
}

}  // namespace slotlog::adversary
