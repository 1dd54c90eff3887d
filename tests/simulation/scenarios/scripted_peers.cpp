#include "simulation/scenarios/scripted_peers.h"

#include "consensus/shared/lane_messages.h"
#include "memnode/registers.h"

namespace slotlog::simulation {

Authenticator ScriptedPeers::get_authenticator(ReplicaId signer) {
  static const std::array keyrings{KeyedHashKeyring(make_address(kLiar)),
                                   KeyedHashKeyring(make_address(kTested)),
                                   KeyedHashKeyring(make_address(kOtherPeer))};
  return {kClusterId, keyrings.at(get_value(signer))};
}

PositionCertificate ScriptedPeers::make_certificate(const RankedPosition& subject) {
  PositionCertificate certificate{subject};
  for (const ReplicaId id : kReplicaIds) {
    if (!is_member(subject.view, id)) continue;
    certificate.signatures[id] = get_authenticator(id).sign_position(subject);
  }
  return certificate;
}

void ScriptedPeers::start_replica() {
  consensus::Environment& environment = *this;
  consensus::LaneEnvironment& lane_environment = *this;
  const StoredState state = store_.load_state();
  parameters_.settings.start_nonce = {std::byte{1}};
  core_.emplace(parameters_.settings, authenticator_, store_, state, environment);
  lane_.emplace(parameters_.settings, LaneId{}, authenticator_, store_.get_block_store(LaneId{}),
                state.table, lane_environment);
  run_passes();
}

void ScriptedPeers::run_passes() {
  for (int count = 0; count < 10; ++count) {
    now_ += std::chrono::microseconds(100);
    lane_->set_time(now_);
    for (const ByteVector& input : std::exchange(lane_inputs_, {}))
      lane_->handle_core_message(input);
    lane_->finish_pass();
    core_->set_time(now_, WallTime(now_.time_since_epoch()));
    for (const ByteVector& report : std::exchange(lane_reports_, {})) {
      core_->handle_lane_report(LaneId{}, report);
    }
    for (const MemnodeRequest& request : std::exchange(requests_, {})) answer_request(request);
    core_->finish_pass();
  }
}

void ScriptedPeers::receive_message(ReplicaId source, const PeerMessage& message) {
  receive_core_message(source, message);
  run_passes();
}

void ScriptedPeers::receive_core_message(ReplicaId source, const PeerMessage& message) {
  ByteVector buffer;
  core_->handle_peer_message(source, encode_message<PeerMessage>(message, buffer));
}

void ScriptedPeers::receive_lane_message(ReplicaId source, const PeerMessage& message) {
  ByteVector buffer;
  lane_->handle_peer_message(source, encode_message<PeerMessage>(message, buffer));
}

void ScriptedPeers::show_seal(View view) {
  SealCertificate seal{view};
  for (const ReplicaId id : kReplicaIds) {
    if (is_member(view, id)) seal.signatures[id] = get_authenticator(id).sign_view_request(view);
  }
  receive_message(kLiar, seal);
}

void ScriptedPeers::propose_start(View view, const Position& start,
                                  const PositionCertificate& base) {
  show_seal(view);
  start_batch_number_ = start.batch_number;
  receive_message(kLiar, ViewState{.view = view, .certificate = base, .unread_node = MemnodeId{2}});
  const RankedPosition subject{view, start};
  receive_message(kLiar, Certify{subject, get_authenticator(kLiar).sign_position(subject)});
}

ScriptedPeers::Batch ScriptedPeers::make_batch(const LogTip& parent, std::uint64_t timestamp_ns) {
  static constexpr std::array<std::byte, kSessionNonceSize> kPayload{};
  const std::uint64_t sequence = parent.position.batch_number;
  const Order order{make_session_id(SessionSlot{0}, 1), sequence,
                    sequence == 0 ? EntryType::kSessionOpen : EntryType::kOrder, kPayload};
  const Digest digest = compute_order_digest(order);
  lane_->handle_order(order, digest);

  static constexpr std::array<BlockOrderCount, 1> kOneBlock{1};
  Batch batch{.parent = parent.position,
              .record = make_batch_record(parent, timestamp_ns, {&order, 1}, kOneBlock),
              .descriptor = {order.session, sequence, digest}};
  ByteSpan record = batch.record;
  const BatchRecord decoded = read_batch_record(record).value();
  batch.tip = get_tip(decoded.header);
  batch.block_digest = compute_block_digest(decoded.get_orders());
  return batch;
}

void ScriptedPeers::propose_batch(View view, const Batch& batch, std::uint64_t attempt) {
  const std::uint64_t number = batch.parent.batch_number - start_batch_number_;
  ByteVector slots;
  append_value(slots, kDescribedEntry);
  ByteVector descriptors;
  append_value(descriptors, batch.descriptor);
  receive_lane_message(kLiar, ProposeBlock{view, number, slots, descriptors, 0, attempt});
  ByteVector ranges;
  append_value(ranges, BlockRange{number, 1});
  receive_message(kLiar, Propose{view, batch.parent, batch.tip.timestamp_ns, ranges,
                                 batch.block_digest, attempt});
}

void ScriptedPeers::send_to_lane(LaneId /*lane*/, ByteSpan message) {
  lane_inputs_.emplace_back(message.begin(), message.end());
}

void ScriptedPeers::send_to_core(ByteSpan report) {
  lane_reports_.emplace_back(report.begin(), report.end());
}

void ScriptedPeers::send_to_replica(ReplicaId /*replica*/, ByteSpan message) {
  sent_messages_.emplace_back(message.begin(), message.end());
}

void ScriptedPeers::send_to_memnode(MemnodeId node, ByteSpan message) {
  if (node == MemnodeId{0}) requests_.push_back(decode_message<MemnodeRequest>(message).value());
}

// The liar sends no vote to the memory nodes, so nothing is ever matched.
void ScriptedPeers::answer_request(const MemnodeRequest& request) {
  if (std::holds_alternative<MatchVote>(request)) return;
  if (const auto* write = std::get_if<RegisterWrite>(&request); write && applies_writes_) {
    memnode::merge_register(registers_[kTested], write->value);
  }
  if (const auto* claim = std::get_if<RegisterClaim>(&request);
      claim && claim->counter > claim_.counter) {
    claim_ = {claim->counter, claim->id.nonce};
  }
  const RequestId id = std::visit([](const auto& held) { return held.id; }, request);
  ByteVector buffer;
  const ByteSpan answer = encode_message<MemnodeResponse>(
      RegisterAnswer{.id = id, .registers = registers_, .claim = claim_}, buffer);
  for (const MemnodeId node : {MemnodeId{0}, MemnodeId{1}}) {
    core_->handle_memnode_message(node, answer);
  }
}

}  // namespace slotlog::simulation
