#include "simulation/scenarios/scenario.h"

#include <cstdlib>

#include "adversary/behaviors/message_fields.h"
#include "simulation/model/violation.h"

namespace slotlog::simulation {

bool is_acknowledgment(const Envelope& envelope) {
  return envelope.bytes[0] == kMessageType<ClientResponse, Acknowledgment> ||
         envelope.bytes[0] == kMessageType<ClientResponse, BatchAcknowledgment> ||
         envelope.bytes[0] == kMessageType<ClientResponse, PreparedAcknowledgment> ||
         envelope.bytes[0] == kMessageType<ClientResponse, CommittedThrough>;
}

std::string format_pair_path(const testing::TestParamInfo<consensus::PairPath>& info) {
  return info.param == consensus::PairPath::kSigned ? "Signed" : "Unsigned";
}

Scenario::Scenario() {
  parameters_.is_traced = std::getenv("SLOTLOG_TRACE") != nullptr;
  if (const char* seed = std::getenv("SLOTLOG_SEED")) parameters_.seed = std::stoull(seed);
  parameters_.settings.pair_path = GetParam();
}

void Scenario::start_cluster() {
  cluster_ = std::make_unique<Cluster>(parameters_);
  run_to_full_view();
}

void Scenario::start_cluster(ReplicaId liar, std::vector<std::string> behaviors) {
  cluster_ = std::make_unique<Cluster>(parameters_);
  get_replica(liar).set_behaviors(std::move(behaviors));
  run_to_full_view();
}

// Replica 2 starts late, so that the first pair, and with it the leader, is predictable.
void Scenario::run_to_full_view() {
  for (FaultyClient& client : cluster_->faulty_clients) client.set_random(false);
  cluster_->start_processes();
  get_replica(kOtherFollower).pause_process();
  commit_orders(1);
  get_replica(kOtherFollower).resume_process();
  wait_for_full_view();
  commit_orders(5);
  wait_for_replication();
  ASSERT_EQ(get_leader(get_status(kLeader).view), kLeader);
}

void Scenario::wait_until(std::string_view description, const std::function<bool()>& condition) {
  if (!cluster_->run_until(condition, 10s)) {
    throw Violation("timeout while waiting until {}\n{}", description, cluster_->describe_state());
  }
}

void Scenario::wait_for_full_view() {
  wait_until("all replicas are in a full view", [&] { return cluster_->is_in_full_view(); });
}

void Scenario::commit_orders(std::uint64_t count) {
  cluster_->set_remaining_orders(count);
  wait_until("every order commits", [&] { return cluster_->are_clients_finished(); });
}

void Scenario::wait_for_replication() {
  const std::uint64_t batch_count = cluster_->world.checker.get_batch_count();
  wait_until("every correct replica has the log",
             [&] { return cluster_->has_replicated(batch_count); });
}

consensus::Status Scenario::get_status(ReplicaId id) {
  const auto status = get_replica(id).get_status();
  if (!status) throw Violation("replica {} is not running", get_value(id));
  return *status;
}

void Scenario::pause_replica(ReplicaId id, Duration duration) {
  get_replica(id).pause_process();
  cluster_->run_for(duration);
  get_replica(id).resume_process();
}

void Scenario::deliver_later(const Envelope& envelope, Duration delay) {
  cluster_->world.scheduler.schedule_event(
      delay, [this, envelope] { get_network().deliver_message(envelope); });
}

SessionId Scenario::open_faulty_session(FaultyClient& client) {
  const SessionId session =
      make_session_id(make_session_slot(FirmId{client.get_address().index}, 0), 1);
  const std::array<std::byte, kSessionNonceSize> nonce{};
  for (const ReplicaId id : kReplicaIds) {
    client.send_unsigned_order(id, {session, 0, EntryType::kSessionOpen, nonce});
  }
  cluster_->run_for(1ms);
  return session;
}

void Scenario::send_as(ReplicaId source, ReplicaId destination, const PeerMessage& message,
                       LaneId lane) {
  ByteVector bytes;
  encode_message<PeerMessage>(message, bytes);
  get_network().deliver_message(
      {make_address(source), make_address(destination), bytes,
       adversary::is_lane_message(message) ? std::optional(lane) : std::nullopt});
}

void Scenario::commit_command(const AdminCommand& command) {
  cluster_->administrator.queue_command(command);
  wait_until("the command commits", [&] { return cluster_->administrator.is_finished(); });
}

void Scenario::record_block_numbers() {
  drop_messages<ProposeBlock>([this](const Envelope& envelope, const ProposeBlock& block) {
    std::uint64_t& next_number =
        next_block_numbers_[{block.view, block.command_count, envelope.lane.value()}];
    next_number = std::max(next_number, block.number + 1);
    return false;
  });
}

void Scenario::send_block(ReplicaId destination, const Order& order, LaneId lane) {
  const View view = get_status(destination).view;
  ByteVector slots;
  append_value(slots, kDescribedEntry);
  ByteVector descriptors;
  append_value(descriptors,
               OrderDescriptor{order.session, order.sequence, compute_order_digest(order)});
  const std::uint64_t command_count = cluster_->world.events.get_registry().get_command_count();
  const std::uint64_t number = next_block_numbers_[{view, command_count, lane}];
  send_as(get_leader(view), destination,
          ProposeBlock{view, number, slots, descriptors, command_count}, lane);
}

}  // namespace slotlog::simulation
