// The faults of FaultInjector that stop or slow a process and keep its stored state.
#include "simulation/campaign/fault_injector.h"

namespace slotlog::simulation {

using namespace std::chrono_literals;

void FaultInjector::pause_node() {
  Process& process = draw_node();
  process.pause_process();
  schedule_repair([&process] { process.resume_process(); });
}

void FaultInjector::kill_node() {
  Process& process = draw_node();
  process.kill_process();
  schedule_restart(process);
  // Peers see the links of a dead process close, but not those of a dead machine.
  if (!process.get_address().is_replica() || random_.draw_chance(30)) return;
  for (ReplicaProcess& peer : cluster_.replicas) {
    peer.close_link(process.get_address().get_replica_id());
  }
}

void FaultInjector::kill_node_in_pass() {
  Process& process = draw_node();
  process.kill_after_effects(random_.draw_below(30));
  schedule_restart(process);
}

// The backup, taken part of the way through a start, mixes two epochs.
void FaultInjector::kill_node_in_start() {
  ReplicaProcess& replica = draw_replica();
  random_.draw_chance(50) ? replica.shut_down() : replica.kill_process();
  replica.kill_after_effects(random_.draw_below(25));
  replica.start_process();
  schedule_repair([this, &replica] {
    backups_[replica.get_address().index].push_back(replica.get_image());
    schedule_restart(replica);
  });
}

// Another process of the replica ends before it raises an epoch.
void FaultInjector::send_foreign_claim() {
  using namespace protocol;
  const Address source = draw_replica().get_address();
  const Epoch counter{get_value(cluster_.replicas[source.index].get_image().disk.epoch) +
                      random_.draw_between(1, 3)};
  ByteVector claim;
  encode_message<MemnodeRequest>(RegisterClaim{{random_.draw_bytes<StartNonce>()}, counter}, claim);
  for (const MemnodeProcess& node : cluster_.memnodes) {
    if (random_.draw_chance(60))
      cluster_.world.network.send_message(source, node.get_address(), claim);
  }
}

void FaultInjector::shut_down_node() {
  if (random_.draw_chance(30)) {
    MemnodeProcess& node = draw_memnode();
    node.shut_down();
    schedule_restart(node);
    return;
  }
  ReplicaProcess& replica = draw_replica();
  replica.shut_down();
  backups_[replica.get_address().index].push_back(replica.get_image());
  schedule_restart(replica);
}

void FaultInjector::kill_all_nodes() {
  if (random_.draw_chance(70)) return;
  const auto restart_process = [this](Process& process) {
    process.kill_process();
    schedule_restart(process);
  };
  for (Process& process : cluster_.replicas) restart_process(process);
  for (Process& process : cluster_.memnodes) restart_process(process);
}

void FaultInjector::restart_client() {
  CorrectClient& client = cluster_.clients[random_.draw_below(cluster_.clients.size())];
  client.kill_process();
  schedule_restart(client);
}

void FaultInjector::close_session() {
  cluster_.clients[random_.draw_below(cluster_.clients.size())].close_session();
}

void FaultInjector::pause_client() {
  CorrectClient& client = cluster_.clients[random_.draw_below(cluster_.clients.size())];
  client.pause_process();
  schedule_repair([&client] { client.resume_process(); });
}

// Each restriction is followed by the command that lifts it.
void FaultInjector::issue_command() {
  using enum AdminAction;
  Operator& administrator = cluster_.administrator;
  if (cluster_.engines.is_finished()) {
    cluster_.engines.queue_records(
        random_.draw_chance(50)
            ? protocol::EngineRecord(cluster_.engines.make_digest())
            : protocol::EngineDeclaration{.answers_halted_orders = random_.draw_chance(70)});
  }
  if (!administrator.is_finished()) return;
  if (random_.draw_chance(10)) {
    administrator.queue_command(
        protocol::make_correction_command(random_.draw_element(std::array{1U, 3600U}), 0));
    return administrator.queue_command(protocol::make_correction_command(0, 0));
  }
  const AdminAction action = random_.draw_element(std::array{
      kSuspendFirm, kSetRateLimit, kRotateFirmKey, kRotateOperatorKey, kHandOver, kHalt});
  const std::size_t subject_count = action == kHandOver ? protocol::kReplicaCount
                                    : action == kRotateOperatorKey || action == kHalt
                                        ? 1
                                        : plan_.parameters.get_firm_count();
  const auto subject = static_cast<std::uint32_t>(random_.draw_below(subject_count));
  administrator.queue_command(
      {action, subject, /*rate_limit=*/20, random_.draw_bytes<crypto::PublicKey>()});
  if (action == kSuspendFirm) administrator.queue_command({kResumeFirm, subject});
  if (action == kHalt || action == kRotateOperatorKey) {
    CorrectClient& client = cluster_.clients[random_.draw_below(cluster_.clients.size())];
    client.enable_day_sessions();
    client.close_session();
    administrator.queue_command({kCloseDay});
  }
  if (action == kHalt) administrator.queue_command({kResume});
  if (action == kSetRateLimit) administrator.queue_command({kSetRateLimit, subject});
}

void FaultInjector::stall_disk() {
  ReplicaProcess& replica = draw_replica();
  cluster_.world.trace.print_line("{} has a stalled disk", format_address(replica.get_address()));
  replica.set_disk_stalled(true);
  schedule_repair(
      [this, &replica] { schedule_repair([&replica] { replica.set_disk_stalled(false); }); });
}

void FaultInjector::step_clock() {
  ReplicaProcess& replica = draw_replica();
  const Duration offset = random_.draw_element(std::array<Duration, 4>{1h, -1h, 700ms, -700ms});
  cluster_.world.trace.print_line("{} has a clock offset of {} ms",
                                  format_address(replica.get_address()), offset / 1ms);
  replica.set_clock_offset(offset);
  schedule_repair([&replica] { replica.set_clock_offset({}); });
}

}  // namespace slotlog::simulation
