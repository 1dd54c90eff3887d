#include "simulation/campaign/fault_injector.h"

namespace slotlog::simulation {

using namespace std::chrono_literals;

FaultInjector::FaultInjector(Cluster& cluster, const RunPlan& plan)
    : cluster_(cluster), plan_(plan), random_(cluster.world.random) {
  using Self = FaultInjector;
  for (const Fault fault :
       {&Self::cut_one_direction, &Self::cut_replica_pair,   &Self::isolate_replica,
        &Self::split_memnodes,    &Self::cut_client,         &Self::delay_link,
        &Self::drop_message_type, &Self::pause_node,         &Self::kill_node,
        &Self::kill_node_in_pass, &Self::kill_node_in_start, &Self::shut_down_node,
        &Self::kill_all_nodes,    &Self::restart_client,     &Self::close_session,
        &Self::stall_disk,        &Self::step_clock,         &Self::cut_replica_power,
        &Self::wipe_disk,         &Self::restore_old_disk,   &Self::tear_disk,
        &Self::erase_memnode,     &Self::cut_all_power,      &Self::roll_back_liar,
        &Self::pause_client,      &Self::issue_command,      &Self::reset_link,
        &Self::send_foreign_claim}) {
    const std::uint64_t weight = random_.draw_element(std::array{0, 0, 0, 1, 1, 4});
    enabled_faults_.insert(enabled_faults_.end(), weight, fault);
  }
  enabled_faults_.insert(enabled_faults_.end(), 2, &Self::take_backup);
  if (plan_.has_twin) enabled_faults_.insert(enabled_faults_.end(), 6, &Self::separate_twins);
  for (auto& backups : backups_) backups.emplace_back();
  if (plan_.liar) cluster_.replicas[get_value(*plan_.liar)].set_behaviors(plan_.behaviors);
}

void FaultInjector::start_faults() {
  is_active_ = true;
  cluster_.world.network.set_conditions(plan_.faulty_links);
  schedule_next_fault();
  if (!plan_.liar) return;
  cluster_.world.scheduler.schedule_event(random_.draw_duration({}, plan_.fault_phase_duration / 3),
                                          [this] { activate_liar(); });
}

void FaultInjector::stop_faults() {
  cluster_.world.trace.print_line("faults stop");
  is_active_ = false;
  cluster_.world.network.heal_links();
  cluster_.world.network.set_conditions(plan_.healthy_links);
  const auto release_process = [](Process& process) {
    process.cancel_pending_kill();
    process.resume_process();
  };
  for (CorrectClient& client : cluster_.clients) release_process(client);
  for (MemnodeProcess& node : cluster_.memnodes) release_process(node);
  for (ReplicaProcess& replica : cluster_.replicas) {
    release_process(replica);
    replica.set_disk_stalled(false);
    replica.set_clock_offset({});
  }
  cluster_.start_processes();
}

// Faults come in bursts, so that one often occurs in the view change that another has caused.
void FaultInjector::schedule_next_fault() {
  const Duration limit = random_.draw_chance(30) ? 2ms : 2 * plan_.mean_fault_interval;
  cluster_.world.scheduler.schedule_event(random_.draw_duration({}, limit), [this] {
    if (!is_active_) return;
    const std::uint64_t batch_count = cluster_.world.checker.get_batch_count();
    const bool has_progress = std::exchange(last_batch_count_, batch_count) != batch_count;
    if (has_progress || !plan_.waits_for_progress || random_.draw_chance(20)) {
      ++fault_count_;
      (this->*random_.draw_element(enabled_faults_))();
    }
    schedule_next_fault();
  });
}

void FaultInjector::schedule_repair(std::function<void()> action) {
  const Duration limit = random_.draw_chance(30) ? 1ms : plan_.max_fault_duration;
  cluster_.world.scheduler.schedule_event(random_.draw_duration({}, limit),
                                          [this, action = std::move(action)] {
                                            if (is_active_) action();
                                          });
}

void FaultInjector::schedule_restart(Process& process) {
  schedule_repair([&process] {
    process.cancel_pending_kill();
    process.start_process();
  });
}

ReplicaProcess& FaultInjector::draw_replica() {
  return cluster_.replicas[random_.draw_below(cluster_.replicas.size())];
}

MemnodeProcess& FaultInjector::draw_memnode() {
  return cluster_.memnodes[random_.draw_below(cluster_.memnodes.size())];
}

Process& FaultInjector::draw_node() {
  if (random_.draw_chance(65)) return draw_replica();
  return draw_memnode();
}

void FaultInjector::activate_liar() {
  const protocol::ReplicaId id = plan_.liar.value_or(protocol::ReplicaId{});
  ReplicaProcess& liar = cluster_.replicas[get_value(id)];
  liar.start_misbehaving();
  if (!plan_.has_twin) return;
  ReplicaProcess& twin = cluster_.add_twin(id);
  twin.stop_and_get_image() = liar.get_image();
  twin.set_behaviors(plan_.behaviors);
  twin.start_misbehaving();
  twin.start_process();
  separate_twins();
}

}  // namespace slotlog::simulation
